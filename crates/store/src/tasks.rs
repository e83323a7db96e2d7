//! The futures that a store polls. See [`crate::scheduler`].

use std::pin::Pin;
use std::task::{self, Poll, Waker};

use pipevol_protocol::{StoreReply, Tag};
use slab::Slab;

use crate::Result;
use crate::context::{Context, Job};
use crate::scheduler::TaskId;

pub enum Outcome {
    Opened,
    Reply(Tag, StoreReply),
    Committed,
    Finished(Job),
}

type Task = Pin<Box<dyn Future<Output = Result<Outcome>>>>;

#[derive(Default)]
pub struct Tasks {
    tasks: Slab<Task>,
}

impl Tasks {
    pub fn len(&self) -> usize {
        self.tasks.len()
    }

    pub fn spawn_task(
        &mut self,
        context: &Context,
        task: impl Future<Output = Result<Outcome>> + 'static,
    ) {
        let id = TaskId(self.tasks.insert(Box::pin(task)));
        context.scheduler.wake_task(id);
    }

    /// Polls the ready tasks until one ends. Returns `None` when no task is ready.
    pub fn poll_outcome(&mut self, context: &Context) -> Option<Result<Outcome>> {
        loop {
            let id = context.scheduler.select_task()?;
            let Some(task) = self.tasks.get_mut(id.0) else { continue };
            if let Poll::Ready(result) =
                task.as_mut().poll(&mut task::Context::from_waker(Waker::noop()))
            {
                drop(self.tasks.remove(id.0));
                context.scheduler.notify_change();
                return Some(result);
            }
        }
    }
}

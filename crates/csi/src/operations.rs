//! Runs at most one changing call for each volume or snapshot.

use std::collections::HashSet;
use std::sync::Arc;

use parking_lot::Mutex;
use tonic::{Response, Status};

use crate::errors::{CallResult, Reply, create_internal_error, require_field};

#[derive(Clone, Default)]
pub struct Operations {
    busy_keys: Arc<Mutex<HashSet<String>>>,
}

struct Reservation {
    operations: Operations,
    key: String,
}

impl Drop for Reservation {
    fn drop(&mut self) {
        self.operations.busy_keys.lock().remove(&self.key);
    }
}

impl Operations {
    /// `key` is the value of the request's field `field_name`. The work continues after the caller's deadline,
    /// so that a repeated call never runs beside a program that an earlier one has started.
    pub async fn run_exclusively<T: Send + 'static>(
        &self,
        call_name: &'static str,
        (field_name, key): (&str, String),
        work: impl Future<Output = CallResult<T>> + Send + 'static,
    ) -> Reply<T> {
        require_field(field_name, &key)?;
        if !self.busy_keys.lock().insert(key.clone()) {
            return Err(Status::aborted(format!("an earlier call for {key:?} is still running")));
        }
        let reservation = Reservation { operations: self.clone(), key };
        let task = tokio::spawn(async move {
            let (result, key) = (work.await, &reservation.key);
            match &result {
                Ok(_) => tracing::info!(?key, "{call_name} succeeded"),
                Err(error) => {
                    tracing::warn!(?key, code = ?error.code(), error = ?error.message(), "{call_name} failed")
                }
            }
            drop(reservation);
            result
        });
        task.await
            .map_err(|error| create_internal_error(format_args!("finish {call_name}"), error))?
            .map(Response::new)
    }
}

//! The steps in which a controller node passes its clients to its next process.
//!
//! The successor performs an ordinary takeover, and gets no request and no kept write. So every request
//! must be answered, and every write synced, before this process ends. All volumes take each step together,
//! and every step before the last can be cancelled. See journal/handover.md.

use std::fmt;
use std::time::{Duration, Instant};

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum HandoverStep {
    /// Accept no new connection, and sync the backlog while the clients are served.
    Sync,
    /// Sync what was written meanwhile, and commit, which shows that a manager can serve the takeover.
    Commit,
    /// Take no new request, answer the outstanding ones, and sync.
    Pause,
    /// Stop each volume, and collect its listeners and connections.
    Stop,
}

/// Why a volume has not completed the current step.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum HandoverObstacle {
    /// It has not applied the step or an assignment yet, or is stopping.
    Changing,
    NotServing(Option<String>),
    Syncing,
    Committing,
    Draining,
}

impl fmt::Display for HandoverObstacle {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Changing => write!(formatter, "is still closing an export or stopping"),
            Self::NotServing(None) => write!(formatter, "has not completed its takeover"),
            Self::NotServing(Some(reason)) => write!(formatter, "is unavailable: {reason}"),
            Self::Syncing => write!(formatter, "has not synced its writes; check its replicas"),
            Self::Committing => write!(formatter, "cannot commit its record; check the managers"),
            Self::Draining => write!(formatter, "has not completed its requests"),
        }
    }
}

#[derive(Debug, PartialEq, Eq)]
pub enum HandoverAction {
    /// Give the step to every volume. [`HandoverStep::Stop`] is the last action.
    Begin(HandoverStep),
    /// Every volume continues with its clients. This is the last action, and has the cause.
    Cancel(String),
}

#[derive(Default)]
pub struct Handover {
    /// With its start.
    step: Option<(HandoverStep, Instant)>,
}

impl HandoverStep {
    /// Their sum is below the manager's timeout for a restart.
    fn get_timeout(self) -> Duration {
        Duration::from_secs(match self {
            Self::Sync => 15,
            Self::Commit => 10,
            Self::Pause | Self::Stop => 2,
        })
    }
}

impl Handover {
    pub fn get_step(&self) -> Option<HandoverStep> {
        self.step.map(|(step, _)| step)
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        self.step.map(|(step, started_at)| started_at + step.get_timeout())
    }

    /// `obstacle` is that of any volume for the current step, with the volume's name.
    pub fn poll_action(
        &mut self,
        now: Instant,
        obstacle: Option<(&str, &HandoverObstacle)>,
    ) -> Option<HandoverAction> {
        let next_step = match (self.get_step(), obstacle) {
            (None, _) => HandoverStep::Sync,
            (Some(HandoverStep::Stop), _) => return None,
            (Some(step), Some((volume, obstacle))) => {
                return self.poll_timeout().filter(|deadline| *deadline <= now).map(|_| {
                    tracing::debug!("handover is cancelled");
                    let timeout = step.get_timeout();
                    HandoverAction::Cancel(format!("after {timeout:?}, volume {volume} {obstacle}"))
                });
            }
            (Some(HandoverStep::Sync), None) => HandoverStep::Commit,
            (Some(HandoverStep::Commit), None) => HandoverStep::Pause,
            (Some(HandoverStep::Pause), None) => HandoverStep::Stop,
        };
        self.step = Some((next_step, now));
        Some(HandoverAction::Begin(next_step))
    }
}

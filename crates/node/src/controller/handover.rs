//! Replaces the controller's process while its clients stay connected.
//!
//! [`Handover`] has the rules. The process keeps its id, and passes its sockets through `execve`.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::time::{Duration, Instant};

use pipevol_api::NodeAgent;
use pipevol_files::{claim_inheritance, release_inheritance};
use pipevol_frontend::vhost_user::release_inherited_mappings;
use pipevol_io::hold_address_space;
use pipevol_protocol::VolumeId;
use pipevol_supervision::{Handover, HandoverAction, HandoverObstacle, HandoverStep};
use tokio::sync::watch;
use tokio::time::{sleep, sleep_until};

use super::inheritance::Inheritance;
use super::supervisor::Supervisor;

/// The time in which the runtime delivers a stop signal that has already arrived, and that `execve` would lose.
const SIGNAL_DELIVERY_TIME: Duration = Duration::from_micros(100);

/// What a controller needs from the command that runs it.
pub trait ProcessReplacer {
    /// What the previous process gave to [`Self::replace_process`].
    fn take_inheritance(&mut self) -> Option<String>;

    /// Completes once a restart is requested, and the installed executable has passed its check.
    fn wait_for_request(&mut self, agent: &NodeAgent) -> impl Future<Output = ()>;

    /// Tells the requester why this process continues.
    fn refuse_request(&mut self, cause: String);

    /// Returns only if that fails, with the cause.
    fn replace_process(&mut self, inheritance: &str) -> String;
}

/// The volumes that have not completed one step, each with its name.
pub type Obstacles = BTreeMap<VolumeId, (String, HandoverObstacle)>;

#[derive(Clone)]
pub struct StepOrder {
    pub step: HandoverStep,
    pub obstacles: watch::Sender<Obstacles>,
}

/// Follows the assignments, and the requests to restart.
pub async fn serve_volumes(
    supervisor: &mut Supervisor,
    agent: &NodeAgent,
    replacer: &mut impl ProcessReplacer,
) -> Infallible {
    loop {
        supervisor.follow_assignments_during(replacer.wait_for_request(agent)).await;
        tracing::info!("received an order to restart; handing the clients over");
        let cause = match stop_volumes_for_handover(supervisor).await {
            Ok(mut inheritance) => {
                sleep(SIGNAL_DELIVERY_TIME).await;
                inheritance.holder_pid = hold_address_space()
                    .inspect_err(|error| tracing::warn!(%error, "clients wait until this process's memory is freed"))
                    .ok();
                let text = release_inheritance(inheritance);
                let cause = replacer.replace_process(&text);
                release_inherited_mappings();
                supervisor.adopt_volumes(claim_inheritance(&text).expect("this process wrote it"));
                cause
            }
            Err(cause) => cause,
        };
        replacer.refuse_request(cause);
    }
}

/// After an error, which has the cause, every volume continues.
async fn stop_volumes_for_handover(supervisor: &mut Supervisor) -> Result<Inheritance, String> {
    let mut handover = Handover::default();
    let mut obstacles = watch::channel(Obstacles::new()).1;
    loop {
        let first = obstacles.borrow_and_update().values().next().cloned();
        let first = first.as_ref().map(|(name, obstacle)| (name.as_str(), obstacle));
        match handover.poll_action(Instant::now(), first) {
            Some(HandoverAction::Begin(step)) => {
                tracing::info!(?step, "handover begins a step");
                let sender;
                (sender, obstacles) = watch::channel(Obstacles::new());
                supervisor.set_handover_step(Some(StepOrder { step, obstacles: sender }));
                if step == HandoverStep::Stop {
                    return Ok(supervisor.collect_inheritance().await);
                }
            }
            Some(HandoverAction::Cancel(cause)) => {
                supervisor.set_handover_step(None);
                return Err(cause);
            }
            None => {
                let deadline = handover.poll_timeout().expect("a step is running");
                let progress = async {
                    tokio::select! {
                        _ = obstacles.changed() => {}
                        () = sleep_until(deadline.into()) => {}
                    }
                };
                // An assignment waits for this node's disk, which must not prolong the pause.
                match handover.get_step() {
                    Some(HandoverStep::Pause) => progress.await,
                    _ => supervisor.follow_assignments_during(progress).await,
                }
            }
        }
    }
}

//! Evidence for two delays that need no current fault: a silent link, and a queue of earlier requests.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use pipevol_protocol::{DiskId, Epoch, Request, Response, ShardKey, VolumeId};
use pipevol_replication::timing::DEAD_TIMEOUT;

use super::Invocation;
use super::observations::LinkKey;
use crate::environment::Time;

/// With slow disks and small shard limits, a request can wait this long behind others.
const MAX_QUEUE_DELAY: Duration = Duration::from_secs(1);
/// Those others are then answered at least this often.
const MAX_QUEUE_REPLY_INTERVAL: Duration = Duration::from_millis(50);

type StoreLinkKey = (DiskId, ShardKey, Epoch);

/// A power loss closes no connection. A controller that awaits the answer to an open or a ping may send nothing
/// that the rebooted host would reset, and then dials again only after a timeout.
#[derive(Default)]
pub(super) struct SilentLinks {
    /// That timeout, for each link with such an unanswered request.
    redial_timeouts: BTreeMap<StoreLinkKey, Duration>,
    /// For each link that had one at a power loss, when it was dialed again, or is due to be.
    redial_times: BTreeMap<StoreLinkKey, Time>,
}

impl SilentLinks {
    pub fn record_request(&mut self, now: Time, link: LinkKey, request: &Request) {
        let key = (link.disk, link.key, link.epoch);
        match request {
            Request::Open(_) => {
                self.redial_timeouts.insert(key, DEAD_TIMEOUT);
                self.redial_times.entry(key).and_modify(|time| *time = now.min(*time));
            }
            Request::Ping => _ = self.redial_timeouts.insert(key, 2 * DEAD_TIMEOUT),
            _ => {}
        }
    }

    pub fn record_response(&mut self, link: LinkKey, response: &Response) {
        if !matches!(response, Response::Store(_) | Response::Flushed(_)) {
            self.redial_timeouts.remove(&(link.disk, link.key, link.epoch));
        }
    }

    pub fn record_power_loss(&mut self, now: Time, disk: DiskId) {
        let links = self.redial_timeouts.iter().filter(|((other, ..), _)| *other == disk);
        self.redial_times.extend(links.map(|(key, timeout)| (*key, now + *timeout)));
    }

    pub fn get_redial_time(&self, disk: DiskId, key: ShardKey, epoch: Epoch) -> Option<Time> {
        self.redial_times.get(&(disk, key, epoch)).copied()
    }
}

struct Reply {
    answered_at: Time,
    invoked_at: Time,
    is_success: bool,
}

/// The replies of each volume within [`MAX_QUEUE_REPLY_INTERVAL`] of its latest.
#[derive(Default)]
pub(super) struct RecentReplies(BTreeMap<VolumeId, VecDeque<Reply>>);

impl RecentReplies {
    /// Call only for a reply that has passed the checkers.
    pub fn record_reply(&mut self, now: Time, invocation: &Invocation, is_success: bool) {
        let replies = self.0.entry(invocation.volume).or_default();
        let is_old = |reply: &mut Reply| now - reply.answered_at >= MAX_QUEUE_REPLY_INTERVAL;
        while replies.pop_front_if(is_old).is_some() {}
        replies.push_back(Reply {
            answered_at: now,
            invoked_at: invocation.invoked_at,
            is_success,
        });
    }

    /// Whether the volume makes progress, and has only just answered a request that was ahead of `invocation`.
    pub fn is_queued(&self, now: Time, invocation: &Invocation) -> bool {
        let replies = self.0.get(&invocation.volume).into_iter().flatten();
        let mut recent = replies.filter(|reply| now - reply.answered_at < MAX_QUEUE_REPLY_INTERVAL);
        now - invocation.invoked_at < MAX_QUEUE_DELAY
            && recent.clone().any(|reply| reply.is_success)
            && recent.any(|reply| reply.invoked_at <= invocation.invoked_at)
    }
}

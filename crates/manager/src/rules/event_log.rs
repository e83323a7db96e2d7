//! The bounded, persistent history of the cluster.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;
use std::time::Instant;

use pipevol_api::{Event, EventKind, EventQuery, MAX_PAGE_LENGTH, get_project, get_variant_name};

use super::cluster::Cluster;
use super::write_queue::WriteQueue;

/// Audit events and other events are each kept up to this count, so that the events of a large
/// failure cannot displace the audit trail.
const MAX_RETAINED_EVENTS: usize = 10_000;

#[derive(Default)]
pub struct EventLog {
    events: BTreeMap<u64, Event>,
    audit_ids: VecDeque<u64>,
    other_ids: VecDeque<u64>,
    /// The id of each audit event, by request id. An audit event is stored atomically with
    /// its request's effect, so any later leader recognizes a repeated request.
    executed_requests: BTreeMap<String, u64>,
    counts: Vec<(EventKind, u64)>,
}

impl EventLog {
    pub fn new() -> Self {
        Self { counts: EventKind::iter_all().map(|kind| (kind, 0)).collect(), ..Self::default() }
    }

    /// Counts only the appended events.
    pub fn get_counts(&self) -> &[(EventKind, u64)] {
        &self.counts
    }

    /// The Unix time in seconds of the latest stored event of each kind, in any term, or 0.
    pub fn list_latest_times(&self) -> Vec<(EventKind, u64)> {
        let find_time = |kind| {
            let latest = self.events.values().rfind(|event| event.kind == kind);
            (kind, latest.map_or(0, |event| event.time_ms / 1000))
        };
        EventKind::iter_all().map(find_time).collect()
    }

    pub fn get_next_id(&self) -> u64 {
        self.events.last_key_value().map_or(1, |(id, _)| id + 1)
    }

    pub fn find_request(&self, request_id: &str) -> Option<&Event> {
        self.events.get(self.executed_requests.get(request_id)?)
    }

    pub fn count_requests(&self, id_prefix: &str) -> usize {
        let ids =
            self.executed_requests.range::<str, _>((Bound::Included(id_prefix), Bound::Unbounded));
        ids.take_while(|(id, _)| id.starts_with(id_prefix)).count()
    }

    pub fn insert_event(&mut self, event: Event) {
        if let Some(request_id) = &event.request_id {
            self.executed_requests.insert(request_id.clone(), event.id);
        }
        self.get_ids_mut(event.kind).push_back(event.id);
        self.events.insert(event.id, event);
    }

    pub fn append_event(&mut self, event: Event, write_queue: &mut WriteQueue) {
        let ids = self.get_ids_mut(event.kind);
        if ids.len() >= MAX_RETAINED_EVENTS
            && let Some(oldest) = ids.pop_front().and_then(|id| self.events.remove(&id))
        {
            write_queue.delete_record(&oldest);
            if let Some(request_id) = oldest.request_id {
                self.executed_requests.remove(&request_id);
            }
        }
        let Event { volume, node, actor, message, .. } = &event;
        tracing::info!(kind = get_variant_name(&event.kind), volume, node, actor, "{message}");
        match self.counts.iter_mut().find(|(kind, _)| *kind == event.kind) {
            Some((_, count)) => *count += 1,
            None => self.counts.push((event.kind, 1)),
        }
        write_queue.put_record(&event);
        self.insert_event(event);
    }

    pub fn list_events(&self, query: &EventQuery) -> Vec<Event> {
        let limit = query.limit.unwrap_or(MAX_PAGE_LENGTH).min(MAX_PAGE_LENGTH);
        let start = query.after.map_or(Bound::Unbounded, Bound::Excluded);
        let matches = self.events.range((start, Bound::Unbounded)).map(|(_, event)| event);
        let matches = matches.filter(|event| {
            (query.volume.is_none() || query.volume == event.volume)
                && (query.node.is_none() || query.node == event.node)
                && query.project.as_ref().is_none_or(|project| belongs_to_project(event, project))
        });
        if query.after.is_some() {
            return matches.take(limit).cloned().collect();
        }
        let mut newest: Vec<Event> = matches.rev().take(limit).cloned().collect();
        newest.reverse();
        newest
    }

    fn get_ids_mut(&mut self, kind: EventKind) -> &mut VecDeque<u64> {
        if kind == EventKind::Audit { &mut self.audit_ids } else { &mut self.other_ids }
    }
}

/// An administrator's request can name several projects, so a project has only the audit events of its tokens.
fn belongs_to_project(event: &Event, project: &str) -> bool {
    match &event.actor {
        Some(actor) => {
            actor.strip_prefix("token ").and_then(pipevol_api::find_stated_project) == Some(project)
        }
        None => event.volume.as_deref().map(get_project) == Some(project),
    }
}

pub fn record_audit_event(
    cluster: &mut Cluster,
    now: Instant,
    actor: String,
    request_id: Option<String>,
    message: String,
) {
    cluster.write_queue.start_group();
    let event = cluster.build_event(now, EventKind::Audit, None, None, message);
    cluster
        .event_log
        .append_event(Event { actor: Some(actor), request_id, ..event }, &mut cluster.write_queue);
}

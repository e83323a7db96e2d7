//! The bounded, persistent history of the cluster.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;
use std::time::Instant;

use pipevol_api::{Event, EventKind, EventQuery, MAX_PAGE_LENGTH, get_project, get_variant_name};

use super::cluster::Cluster;
use super::write_queue::WriteQueue;

/// A set of events with its own limit, so that neither a large failure nor one project's requests
/// displace the audit events of anybody else.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum RetentionClass {
    Diagnostic,
    ClusterAudit,
    ProjectAudit(String),
    AllProjectsAudit,
}

impl RetentionClass {
    fn list_classes(event: &Event) -> Vec<Self> {
        match (event.kind, find_token_project(event)) {
            (EventKind::Audit, Some(project)) => {
                vec![Self::ProjectAudit(project.into()), Self::AllProjectsAudit]
            }
            (EventKind::Audit, None) => vec![Self::ClusterAudit],
            _ => vec![Self::Diagnostic],
        }
    }

    fn get_max_event_count(&self) -> usize {
        match self {
            Self::Diagnostic | Self::ClusterAudit => 10_000,
            Self::ProjectAudit(_) => 1_000,
            Self::AllProjectsAudit => 30_000,
        }
    }
}

#[derive(Default)]
pub struct EventLog {
    events: BTreeMap<u64, Event>,
    ids_by_class: BTreeMap<RetentionClass, BTreeSet<u64>>,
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
        for class in RetentionClass::list_classes(&event) {
            self.ids_by_class.entry(class).or_default().insert(event.id);
        }
        self.events.insert(event.id, event);
    }

    pub fn append_event(&mut self, event: Event, write_queue: &mut WriteQueue) {
        for class in RetentionClass::list_classes(&event) {
            let ids = self.ids_by_class.get(&class);
            let full_ids = ids.filter(|ids| ids.len() >= class.get_max_event_count());
            if let Some(&oldest_id) = full_ids.and_then(BTreeSet::first) {
                self.remove_event(oldest_id, write_queue);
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

    fn remove_event(&mut self, id: u64, write_queue: &mut WriteQueue) {
        let event = self.events.remove(&id).expect("each id of a class has an event");
        write_queue.delete_record(&event);
        for class in RetentionClass::list_classes(&event) {
            let ids = self.ids_by_class.get_mut(&class).expect("each event's class has its id");
            ids.remove(&id);
            if ids.is_empty() {
                self.ids_by_class.remove(&class);
            }
        }
        if let Some(request_id) = event.request_id {
            self.executed_requests.remove(&request_id);
        }
    }
}

/// The actor of a token for all projects states the project `*`.
fn find_token_project(event: &Event) -> Option<&str> {
    let token_name = event.actor.as_ref()?.strip_prefix("token ")?;
    pipevol_api::find_stated_project(token_name).filter(|project| *project != "*")
}

/// An administrator's request can name several projects, so a project has only the audit events of its tokens.
fn belongs_to_project(event: &Event, project: &str) -> bool {
    match event.actor {
        Some(_) => find_token_project(event) == Some(project),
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

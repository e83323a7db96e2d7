//! Answers the manager's queries for pages of a snapshot diff.

use std::collections::BTreeMap;
use std::io;
use std::time::{Duration, Instant};

use pipevol_api::{
    DiffRequest, EncodedDiffPage, MAX_DIFF_RANGE_COUNT, Query, QueryKind, QueryResult,
};
use pipevol_protocol::{ChangedRange, ExportId, Operation, OperationError, Output, View};
use tokio::task::{AbortHandle, JoinSet};

use super::data_path::DataPath;
use super::local_client::LocalClient;

/// A page ends after this time even if it has few ranges, so that a client can show its progress.
const MAX_PAGE_DURATION: Duration = Duration::from_secs(2);

enum QueryState {
    Running(AbortHandle),
    Finished(QueryResult),
}

/// Dropping it cancels the queries.
#[derive(Default)]
pub struct DiffQueries {
    queries: BTreeMap<u64, QueryState>,
    tasks: JoinSet<(u64, QueryResult)>,
}

impl DiffQueries {
    /// Starts the diffs in `queries` that are new, and cancels the others.
    pub fn apply_queries(&mut self, queries: &[Query], data_path: &mut DataPath) {
        let is_removed = |id: &u64, _: &mut _| queries.iter().all(|query| query.id != *id);
        for (_, state) in self.queries.extract_if(.., is_removed) {
            if let QueryState::Running(task) = state {
                task.abort();
            }
        }
        for &Query { id, kind } in queries {
            let QueryKind::Diff(request) = kind else { continue };
            self.queries.entry(id).or_insert_with(|| {
                let view = View::Snapshot(request.snapshot);
                let client = data_path.connect_local_client(
                    view,
                    ExportId::default(),
                    request.size_bytes,
                    None,
                );
                let task = async move { (id, answer_query(client, request).await) };
                QueryState::Running(self.tasks.spawn(task))
            });
        }
    }

    /// Completes when [`Self::iter_results`] may have changed. Cancel safe.
    pub async fn wait_for_result(&mut self) {
        match self.tasks.join_next().await {
            Some(Ok((id, result))) => {
                self.queries.entry(id).and_modify(|state| *state = QueryState::Finished(result));
            }
            Some(Err(_)) => {}
            None => std::future::pending().await,
        }
    }

    pub fn iter_results(&self) -> impl Iterator<Item = (u64, QueryResult)> {
        self.queries.iter().filter_map(|(id, state)| match state {
            QueryState::Finished(result) => Some((*id, result.clone())),
            QueryState::Running(_) => None,
        })
    }
}

async fn answer_query(client: io::Result<LocalClient>, request: DiffRequest) -> QueryResult {
    let page = match client {
        Ok(client) => list_page(&client, request).await.map_err(|error| error.to_string()),
        Err(error) => Err(error.to_string()),
    };
    page.map_or_else(QueryResult::Failed, QueryResult::Diff)
}

async fn list_page(
    client: &LocalClient,
    DiffRequest { base, mut offset, size_bytes, .. }: DiffRequest,
) -> Result<EncodedDiffPage, OperationError> {
    let (started_at, mut ranges) = (Instant::now(), Vec::<ChangedRange>::new());
    while offset < size_bytes
        && ranges.len() <= MAX_DIFF_RANGE_COUNT
        && started_at.elapsed() < MAX_PAGE_DURATION
    {
        let length = size_bytes - offset;
        let operation = Operation::Diff { offset, length, base, includes_allocation: false };
        let Output::Diff(diff) = client.execute_operation(operation).await? else {
            unreachable!("the result of a diff has another type");
        };
        for range in diff.ranges {
            if !ranges.last_mut().is_some_and(|last| last.try_extend(range)) {
                ranges.push(range);
            }
        }
        offset = diff.end;
    }
    let end_offset = ranges.get(MAX_DIFF_RANGE_COUNT).map_or(offset, |next| next.offset);
    ranges.truncate(MAX_DIFF_RANGE_COUNT);
    Ok(EncodedDiffPage::encode(&ranges, end_offset))
}

//! Requests whose work outlasts one HTTP exchange. A repetition with the same id waits for the same work.

use std::collections::HashMap;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use pipevol_api::{ApiError, ErrorCode, MAX_SERVER_WAIT};
use pipevol_protocol::Checksum;
use serde::Serialize;
use serde_json::Value;
use tokio::sync::watch;

const MAX_REQUEST_COUNT: usize = 1024;
/// How long a result waits for a repetition of its request.
const RESULT_LIFETIME: Duration = Duration::from_secs(30);

type ResultReceiver = watch::Receiver<Option<Result<Arc<Value>, ApiError>>>;

/// The work continues if its client leaves, and ends with the process.
#[derive(Clone, Default)]
pub struct LongRequests(Arc<Mutex<HashMap<(String, u64), ResultReceiver>>>);

impl LongRequests {
    /// Runs `work` unless the request with `request_id` and `arguments` has started it. Without an id, it
    /// waits for the result, and otherwise gives [`ErrorCode::Pending`] after [`MAX_SERVER_WAIT`].
    pub async fn poll_result<T: Serialize>(
        &self,
        request_id: Option<&String>,
        arguments: &Value,
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<Value, ApiError> {
        let id = request_id.cloned().unwrap_or_else(|| rand::random::<u128>().to_string());
        let key = (id, Checksum::compute(arguments.to_string().as_bytes()).0);
        let mut receiver = self.start_work(key.clone(), work)?;
        let max_wait = if request_id.is_some() { MAX_SERVER_WAIT } else { Duration::MAX };
        let result = tokio::time::timeout(max_wait, receiver.wait_for(Option::is_some)).await;
        let result = result.map_err(|_| {
            ErrorCode::Pending.with_message("the manager is working on the backup target")
        })?;
        // A result is delivered once, so that the repetition of a failed request is a new attempt.
        self.0.lock().expect("no panic occurs under it").remove(&key);
        let result = result.ok().and_then(|result| result.clone());
        let value = result.unwrap_or_else(|| {
            Err(ErrorCode::Internal.with_message("the request's task has panicked"))
        })?;
        Ok(Value::clone(&value))
    }

    fn start_work<T: Serialize>(
        &self,
        key: (String, u64),
        work: impl Future<Output = Result<T, ApiError>> + Send + 'static,
    ) -> Result<ResultReceiver, ApiError> {
        let mut requests = self.0.lock().expect("no panic occurs under it");
        if let Some(receiver) = requests.get(&key) {
            return Ok(receiver.clone());
        }
        if requests.len() >= MAX_REQUEST_COUNT {
            return Err(ErrorCode::Unavailable
                .with_message("the manager has too many requests for backup targets"));
        }
        let ((sender, receiver), table) = (watch::channel(None), self.clone());
        requests.insert(key.clone(), receiver.clone());
        tokio::spawn(async move {
            let work = async { work.await.map(|value| Arc::new(serde_json::json!(value))) };
            sender.send_replace(Some(pipevol_backup::spawn_transfer(work).await));
            // This ends once the result is delivered.
            if tokio::time::timeout(RESULT_LIFETIME, sender.closed()).await.is_err() {
                table.0.lock().expect("no panic occurs under it").remove(&key);
            }
        });
        Ok(receiver)
    }
}

//! The requests of one client of a migration's destination, and their link to the volume's owner.
//!
//! The owner treats each link as a connection. It asks whether that is still open before it lets a write
//! replace another connection's, and this side answers from the client's own socket. A link that this side has
//! closed gets no such answer, so the writes on it can no longer replace later ones.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use pipevol_api::ForwardTarget;
use pipevol_protocol::{
    ForwardRequest, ForwardResponse, ForwardedOperation, Operation, OperationError,
    OperationResult, Tag,
};

use super::SocketState;

const REDIAL_INTERVAL: Duration = Duration::from_millis(20);

#[derive(Debug)]
pub struct LinkClosed;

/// At most one link, which a [`super::Pipeline`] drives in each of its turns.
pub trait ForwardLink {
    /// Replaces the link, and sends [`ForwardRequest::Open`]. Requests may follow at once.
    fn open_link(&mut self, target: &ForwardTarget);

    /// Nothing that was received on the link may be returned afterwards.
    fn close_link(&mut self);

    fn send_request(&mut self, request: ForwardRequest);

    /// Sends what it can, and appends what has arrived to `responses`, also before an error. Returns an
    /// instant after their arrival.
    fn exchange_messages(
        &mut self,
        responses: &mut Vec<ForwardResponse>,
    ) -> (Instant, Result<(), LinkClosed>);
}

pub struct HeldRequest<C> {
    pub context: C,
    pub operation: Operation,
    pub submitted_at: Instant,
}

enum LinkState {
    Closed {
        redial_at: Instant,
    },
    Open {
        /// The requests before this one are sent.
        next_tag: Tag,
        /// When the unanswered probe arrived.
        probed_at: Option<Instant>,
        has_sent_close: bool,
    },
}

pub struct Forwarder<C> {
    pub target: ForwardTarget,
    pub io_timeout: Duration,
    link: LinkState,
    /// Each stays until it is answered, so that it can be sent again. Oldest first.
    requests: BTreeMap<Tag, HeldRequest<C>>,
    next_tag: Tag,
    client: Option<SocketState>,
    results: VecDeque<(C, OperationResult)>,
}

impl<C> Forwarder<C> {
    pub fn new(now: Instant, target: ForwardTarget, io_timeout: Duration) -> Self {
        let (requests, client, results) = Default::default();
        let (link, next_tag) = (LinkState::Closed { redial_at: now }, Tag(0));
        Self { target, io_timeout, link, requests, next_tag, client, results }
    }

    pub fn submit_request(&mut self, now: Instant, context: C, operation: Operation) {
        self.requests.insert(self.next_tag, HeldRequest { context, operation, submitted_at: now });
        self.next_tag.0 += 1;
    }

    pub fn handle_socket_state(&mut self, state: SocketState) {
        self.client = Some(state);
    }

    pub fn needs_open_proof(&self) -> bool {
        matches!(self.link, LinkState::Open { probed_at: Some(_), has_sent_close: false, .. })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let send_at = match self.link {
            LinkState::Closed { redial_at } => Some(redial_at),
            LinkState::Open { next_tag, .. } => {
                self.requests.range(next_tag..).next().map(|(_, request)| request.submitted_at)
            }
        };
        let oldest = self.requests.values().next();
        oldest
            .map(|request| request.submitted_at + self.io_timeout)
            .into_iter()
            .chain(send_at)
            .min()
    }

    pub fn poll_result(&mut self) -> Option<(C, OperationResult)> {
        self.results.pop_front()
    }

    /// The unanswered requests, oldest first. [`Self::poll_result`] must have returned `None`.
    pub fn into_requests(self) -> impl Iterator<Item = HeldRequest<C>> {
        self.requests.into_values()
    }

    pub fn advance(&mut self, now: Instant, link: &mut impl ForwardLink) {
        self.expire_requests(now, link);
        if matches!(self.link, LinkState::Closed { redial_at } if redial_at <= now) {
            link.open_link(&self.target);
            self.link =
                LinkState::Open { next_tag: Tag(0), probed_at: None, has_sent_close: false };
        }
        if matches!(self.link, LinkState::Closed { .. }) {
            return;
        }
        self.send_requests(link);
        let mut responses = Vec::new();
        let (now, result) = link.exchange_messages(&mut responses);
        let mut responses = responses.into_iter();
        if responses
            .try_for_each(|response| self.handle_response(now, response))
            .and(result)
            .is_err()
        {
            self.close_link(now, link);
        }
    }

    fn expire_requests(&mut self, now: Instant, link: &mut impl ForwardLink) {
        while let Some(entry) = self.requests.first_entry()
            && entry.get().submitted_at + self.io_timeout <= now
        {
            let HeldRequest { context, operation, .. } = entry.remove();
            self.results.push_back((context, Err(OperationError::TimedOut)));
            if matches!(operation, Operation::Write { .. } | Operation::Zero { .. })
                && matches!(self.link, LinkState::Open { .. })
            {
                tracing::debug!("forwarded write times out, and its link closes");
                self.close_link(now, link);
            }
        }
    }

    fn close_link(&mut self, now: Instant, link: &mut impl ForwardLink) {
        link.close_link();
        self.link = LinkState::Closed { redial_at: now + REDIAL_INTERVAL };
    }

    fn send_requests(&mut self, link: &mut impl ForwardLink) {
        let LinkState::Open { next_tag, probed_at, has_sent_close } = &mut self.link else {
            return;
        };
        if probed_at
            .take_if(|probed_at| self.client.is_some_and(|client| client.open_at > *probed_at))
            .is_some()
        {
            link.send_request(ForwardRequest::ClientOpen);
        }
        if self.client.is_some_and(|client| client.has_hang_up)
            && !std::mem::replace(has_sent_close, true)
        {
            link.send_request(ForwardRequest::ClientClosed);
        }
        for (tag, request) in self.requests.range(std::mem::replace(next_tag, self.next_tag)..) {
            let operation = ForwardedOperation::new(&request.operation);
            link.send_request(ForwardRequest::Execute(
                *tag,
                operation.expect("the head has no diff"),
            ));
        }
    }

    fn handle_response(
        &mut self,
        now: Instant,
        response: ForwardResponse,
    ) -> Result<(), LinkClosed> {
        match (response, &mut self.link) {
            (ForwardResponse::Probe, LinkState::Open { probed_at, .. }) => *probed_at = Some(now),
            (ForwardResponse::Reply(tag, result), _) => {
                // A request that has timed out is no longer here.
                let Some(request) = self.requests.get(&tag) else { return Ok(()) };
                let result = match result {
                    Ok(output) => Ok(output.into_output(&request.operation).ok_or(LinkClosed)?),
                    Err(error) => Err(error),
                };
                self.results
                    .extend(self.requests.remove(&tag).map(|request| (request.context, result)));
            }
            (ForwardResponse::Probe, LinkState::Closed { .. }) => {}
        }
        Ok(())
    }
}

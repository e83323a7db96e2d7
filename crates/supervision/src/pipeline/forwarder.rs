//! The requests of one client of a migration's destination, and their link to the volume's owner.
//!
//! The owner treats each link as a connection. It asks whether that is still open before it lets a write
//! replace another connection's, and this side answers from the client's own socket. A link that this side has
//! closed gets no such answer, so the writes on it can no longer replace later ones.
//!
//! A request without an answer is sent again: on the next link, or to this node's shards once it owns the volume.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::Range;
use std::task::Waker;
use std::time::{Duration, Instant};

use pipevol_api::ForwardTarget;
use pipevol_protocol::{
    ForwardRequest, ForwardResponse, ForwardedOperation, ForwardedWrite, MAX_PAYLOAD_BYTES,
    Operation, OperationError, OperationResult, Tag, WriteGeneration,
};

use super::write_order::{WriteOrder, WriteTicket};
use super::{ClientSettings, SocketState};

const REDIAL_INTERVAL: Duration = Duration::from_millis(20);
/// A connection uses a write generation for at least this long. While both hosts write the same blocks, the
/// source's client would otherwise wait for the manager before nearly every write.
const MIN_GENERATION_DURATION: Duration = Duration::from_millis(250);

#[derive(Debug)]
pub struct LinkClosed;

/// At most one link, which a [`super::Pipeline`] drives in each of its turns.
pub trait ForwardLink {
    /// Replaces the link, and sends [`ForwardRequest::Open`].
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
    /// Present for a write.
    pub ticket: Option<WriteTicket>,
    /// Present once it has been sent, unless the owner is known not to have executed it.
    attempt: Option<ForwardedWrite>,
    was_out_of_range: bool,
}

impl<C> HeldRequest<C> {
    /// Present for a write that may have run on an earlier link.
    pub fn get_repeat(&self) -> Option<ForwardedWrite> {
        self.attempt.filter(|attempt| attempt.is_repeat && self.ticket.is_some())
    }

    fn may_start(&self, is_forwarded: bool) -> bool {
        self.ticket.as_ref().is_none_or(|ticket| ticket.may_start(is_forwarded))
    }
}

enum LinkState {
    Closed {
        redial_at: Instant,
    },
    /// It carries no request, so a refusal leaves no doubt about one.
    Opening,
    Open {
        /// When the unanswered probe arrived.
        probed_at: Option<Instant>,
        has_sent_close: bool,
    },
    /// This node owns the volume.
    Ended,
}

pub struct Forwarder<C> {
    io_timeout: Duration,
    size_bytes: u64,
    /// Until then, the requests that the owner has found out of range wait for it to learn of a resize.
    range_retry_at: Option<Instant>,
    /// Absent once the link has ended.
    target: Option<ForwardTarget>,
    /// That of the latest write, and when its first write was sent.
    generation: Option<(WriteGeneration, Instant)>,
    order: WriteOrder,
    waker: Waker,
    link: LinkState,
    /// Each stays until it is answered, so that it can be sent again. Oldest first.
    requests: BTreeMap<Tag, HeldRequest<C>>,
    /// The requests that the current link has not carried.
    unsent_tags: BTreeSet<Tag>,
    /// Set while one of those may be ready.
    send_at: Option<Instant>,
    next_tag: Tag,
    client: Option<SocketState>,
    results: VecDeque<(C, OperationResult)>,
}

impl<C> Forwarder<C> {
    pub fn new(now: Instant, settings: &ClientSettings, order: WriteOrder, waker: Waker) -> Self {
        let target = settings.forward_target.clone();
        Self {
            io_timeout: settings.io_timeout,
            size_bytes: settings.size_bytes,
            range_retry_at: None,
            link: match target {
                Some(_) => LinkState::Closed { redial_at: now },
                None => LinkState::Ended,
            },
            target,
            generation: None,
            order,
            waker,
            requests: BTreeMap::new(),
            unsent_tags: BTreeSet::new(),
            send_at: None,
            next_tag: Tag(0),
            client: None,
            results: VecDeque::new(),
        }
    }

    /// Without a target, this node owns the volume. Its takeover fences what the link has carried.
    pub fn apply_settings(&mut self, settings: &ClientSettings, link: &mut impl ForwardLink) {
        (self.io_timeout, self.size_bytes) = (settings.io_timeout, settings.size_bytes);
        self.target.clone_from(&settings.forward_target);
        if self.target.is_none() {
            self.close_link(link, LinkState::Ended);
        }
    }

    /// Whether the pipeline may give its later requests directly to its shards.
    pub fn is_finished(&self) -> bool {
        self.target.is_none()
            && self.order.end_forwarding()
            && self.requests.is_empty()
            && self.results.is_empty()
    }

    pub fn submit_request(&mut self, now: Instant, context: C, operation: Operation) {
        let is_write = matches!(operation, Operation::Write { .. } | Operation::Zero { .. });
        let ticket =
            is_write.then(|| self.order.add_write(get_byte_range(&operation), &self.waker));
        let request = HeldRequest {
            context,
            operation,
            submitted_at: now,
            ticket,
            attempt: None,
            was_out_of_range: false,
        };
        self.requests.insert(self.next_tag, request);
        self.unsent_tags.insert(self.next_tag);
        self.next_tag.0 += 1;
        self.send_at.get_or_insert(now);
    }

    pub fn handle_socket_state(&mut self, state: SocketState) {
        self.client = Some(state);
    }

    pub fn needs_open_proof(&self) -> bool {
        matches!(self.link, LinkState::Open { probed_at: Some(_), has_sent_close: false })
    }

    pub fn poll_timeout(&self) -> Option<Instant> {
        let redial_at = match self.link {
            LinkState::Closed { redial_at } => Some(redial_at),
            _ => None,
        };
        let expiry =
            self.requests.values().next().map(|oldest| oldest.submitted_at + self.io_timeout);
        [redial_at, self.send_at, self.range_retry_at, expiry].into_iter().flatten().min()
    }

    pub fn poll_result(&mut self) -> Option<(C, OperationResult)> {
        self.results.pop_front()
    }

    /// Once this node owns the volume, the requests go to `execute_request` instead of `link`.
    pub fn advance(
        &mut self,
        now: Instant,
        link: &mut impl ForwardLink,
        execute_request: impl FnMut(HeldRequest<C>),
    ) {
        self.expire_requests(now, link);
        self.send_at = None;
        self.range_retry_at.take_if(|retry_at| *retry_at <= now);
        let Some(target) = &self.target else {
            self.unsent_tags.clear();
            let ready = self.requests.extract_if(.., |_, request| request.may_start(false));
            return ready.map(|(_, request)| request).for_each(execute_request);
        };
        match self.link {
            LinkState::Closed { redial_at } if now < redial_at => return,
            LinkState::Closed { .. } => {
                link.open_link(target);
                self.link = LinkState::Opening;
            }
            _ => self.send_requests(now, link, target.generation),
        }
        let mut responses = Vec::new();
        let (now, result) = link.exchange_messages(&mut responses);
        let mut responses = responses.into_iter();
        if responses
            .try_for_each(|response| self.handle_response(now, response))
            .and(result)
            .is_err()
        {
            self.close_link(link, LinkState::Closed { redial_at: now + REDIAL_INTERVAL });
        }
    }

    fn expire_requests(&mut self, now: Instant, link: &mut impl ForwardLink) {
        while let Some(entry) = self.requests.first_entry()
            && entry.get().submitted_at + self.io_timeout <= now
        {
            let (tag, HeldRequest { context, ticket, .. }) = entry.remove_entry();
            self.results.push_back((context, Err(OperationError::TimedOut)));
            let is_sent = !self.unsent_tags.remove(&tag);
            if ticket.is_some() && is_sent && matches!(self.link, LinkState::Open { .. }) {
                tracing::debug!("forwarded write times out, and its link closes");
                self.close_link(link, LinkState::Closed { redial_at: now + REDIAL_INTERVAL });
            }
        }
    }

    fn close_link(&mut self, link: &mut impl ForwardLink, next_state: LinkState) {
        link.close_link();
        self.link = next_state;
        self.unsent_tags = self.requests.keys().copied().collect();
        let attempts = self.requests.values_mut().flat_map(|request| &mut request.attempt);
        attempts.for_each(|attempt| attempt.is_repeat = true);
    }

    fn send_requests(
        &mut self,
        now: Instant,
        link: &mut impl ForwardLink,
        latest: WriteGeneration,
    ) {
        let LinkState::Open { probed_at, has_sent_close } = &mut self.link else {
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
        self.generation.take_if(|(generation, started_at)| {
            *generation != latest && *started_at + MIN_GENERATION_DURATION <= now
        });
        self.unsent_tags.retain(|tag| {
            let request = self.requests.get_mut(tag).expect("an unsent request has no answer");
            if !request.may_start(true)
                || (request.was_out_of_range && self.range_retry_at.is_some())
            {
                return true;
            }
            if request.get_repeat().is_some() {
                tracing::debug!("forwarded write is sent again");
            }
            let generation = match request.ticket {
                Some(_) => self.generation.get_or_insert((latest, now)).0,
                None => latest,
            };
            let attempt =
                *request.attempt.get_or_insert(ForwardedWrite { generation, is_repeat: false });
            let operation =
                ForwardedOperation::new(&request.operation).expect("the head has no diff");
            link.send_request(ForwardRequest::Execute(*tag, operation, attempt));
            false
        });
    }

    fn handle_response(
        &mut self,
        now: Instant,
        response: ForwardResponse,
    ) -> Result<(), LinkClosed> {
        match (response, &mut self.link) {
            (ForwardResponse::Probe, LinkState::Open { probed_at, .. }) => *probed_at = Some(now),
            (ForwardResponse::Probe, link) => {
                *link = LinkState::Open { probed_at: Some(now), has_sent_close: false };
                self.send_at = Some(now);
            }
            (ForwardResponse::Reply(tag, _), _) if self.unsent_tags.contains(&tag) => {
                return Err(LinkClosed);
            }
            (ForwardResponse::Reply(tag, result), _) => {
                // A request that has timed out is no longer here.
                let Some(request) = self.requests.get_mut(&tag) else { return Ok(()) };
                let bytes = get_byte_range(&request.operation);
                let has_payload =
                    matches!(request.operation, Operation::Read { .. } | Operation::Write { .. });
                let is_in_range = bytes.end <= self.size_bytes
                    && !(has_payload && bytes.end - bytes.start > MAX_PAYLOAD_BYTES);
                let result = match result {
                    Err(OperationError::OutOfRange) if is_in_range => {
                        tracing::debug!("destination knows of a resize before the source");
                        request.attempt.take_if(|attempt| !attempt.is_repeat);
                        request.was_out_of_range = true;
                        self.range_retry_at.get_or_insert(now + REDIAL_INTERVAL);
                        self.unsent_tags.insert(tag);
                        return Ok(());
                    }
                    Ok(output) => Ok(output.into_output(&request.operation).ok_or(LinkClosed)?),
                    Err(error) => Err(error),
                };
                self.results
                    .extend(self.requests.remove(&tag).map(|request| (request.context, result)));
            }
            (ForwardResponse::Drained, _) => {
                for request in self.requests.values_mut() {
                    request.attempt.take_if(|attempt| !attempt.is_repeat);
                }
                return Err(LinkClosed);
            }
        }
        Ok(())
    }
}

fn get_byte_range(operation: &Operation) -> Range<u64> {
    let (offset, length) = match *operation {
        Operation::Write { offset, ref data, .. } => (offset, data.len() as u64),
        Operation::Read { offset, length }
        | Operation::Zero { offset, length, .. }
        | Operation::BlockStatus { offset, length }
        | Operation::Diff { offset, length, .. } => (offset, length),
        Operation::Flush => (0, 0),
    };
    offset..offset.saturating_add(length)
}

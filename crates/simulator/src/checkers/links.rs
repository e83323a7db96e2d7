//! Over any number of connections, a link executes a prefix of the frames that its peer has sent. It
//! does not wait for a frame that a closed connection has lost, and takes no connection of another link.

use std::collections::{BTreeMap, VecDeque};

use pipevol_replication::channels::{ChannelError, ConnectionId};

use super::{CheckResult, CheckerKind};
use crate::message::{Message, Route};

/// For each direction of each link, the frames that it has yet to execute, and the route of each. A direction
/// is named by the route of its first connection.
#[derive(Default)]
pub(crate) struct LinkChecker(BTreeMap<Route, VecDeque<(Route, Message)>>);

impl LinkChecker {
    pub fn record_sent_frame(&mut self, link: Route, route: Route, frame: Message) {
        self.0.entry(link).or_default().push_back((route, frame));
    }

    /// The receiver has closed the link.
    pub fn forget_frames(&mut self, link: Route) {
        self.0.remove(&link);
    }

    pub fn check_executed_frame(&mut self, link: Route, frame: &Message) -> CheckResult {
        let expected = self.0.get_mut(&link).and_then(VecDeque::pop_front).map(|(_, frame)| frame);
        match (&expected, frame) {
            (Some(Message::Request(expected)), Message::Request(frame)) if expected == frame => {}
            (Some(Message::Response(expected)), Message::Response(frame)) if expected == frame => {}
            // A node refuses a connection for a disk that it lacks, before there is a link.
            (None, Message::Response(frame)) if frame.number == 0 => {}
            _ => return report_violation(format!("executed {frame:?}, expected {expected:?}")),
        }
        Ok(())
    }

    /// Call when the link is open, and has no frame to execute. The receiver has seen the end of `ended_routes`.
    pub fn check_waiting_link(&self, link: Route, ended_routes: &[Route]) -> CheckResult {
        match self.0.get(&link).and_then(VecDeque::front) {
            Some((route, frame)) if ended_routes.contains(route) => {
                report_violation(format!("a link outlives the connection that lost {frame:?}"))
            }
            _ => Ok(()),
        }
    }

    /// Only a closed connection may fail a link of correct peers. Returns whether that is a channel. The receiver has
    /// seen the end of `unjoined_routes` before their `ChannelJoined`, so it finds their lost frames as a gap.
    pub fn check_failure(
        &self,
        link: Route,
        error: ChannelError,
        unjoined_routes: &[Route],
    ) -> CheckResult<bool> {
        let next_route = self.0.get(&link).and_then(VecDeque::front).map(|(route, _)| route);
        match error {
            ChannelError::Closed(connection) => Ok(connection != ConnectionId::FIRST),
            ChannelError::Gap(_)
                if next_route.is_some_and(|route| unjoined_routes.contains(route)) =>
            {
                Ok(true)
            }
            error => report_violation(error.to_string()),
        }
    }

    pub fn check_join(&self, link: Route, channel: Route) -> CheckResult {
        if link == (Route { channel: 0, ..channel }) {
            return Ok(());
        }
        report_violation(format!(
            "a channel of link {} of {} joins link {} of {}",
            channel.connection, channel.to, link.connection, link.to
        ))
    }
}

fn report_violation<T>(message: String) -> CheckResult<T> {
    CheckerKind::Links.report_violation(message)
}

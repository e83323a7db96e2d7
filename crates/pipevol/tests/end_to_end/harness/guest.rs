//! The frontend's scripted guest, on a controller's socket.

#[allow(dead_code, reason = "the frontend's tests use the other items")]
#[path = "../../../../frontend/tests/vhost_user/guest.rs"]
pub mod scripted;

use std::io::{ErrorKind, Write};
use std::os::unix::net::UnixStream;

use pipevol_frontend::vhost_user::MessageReader;

use self::scripted::*;
use super::wait_until;

/// Starts its queue at the available index, as cloud-hypervisor does.
pub struct TestGuest {
    pub guest: Guest,
    pub socket: UnixStream,
}

impl TestGuest {
    pub fn connect(path: &str) -> Self {
        let mut guest = Guest::new(FLUSH_FEATURE | EVENT_INDEX_FEATURE);
        guest.base_ring = AVAILABLE_RING;
        Self { socket: start_device(&mut guest, path), guest }
    }

    pub fn reconnect(&mut self, path: &str) {
        self.socket = start_device(&mut self.guest, path);
    }

    pub fn submit_write(&mut self, head: u16, offset: u64, data: &[u8]) {
        self.submit_request(head, WRITE, offset, data);
    }

    /// Returns once the controller has taken the earlier requests. It uses the last descriptor, for
    /// a request that needs no disk.
    pub fn wait_for_admission(&mut self) {
        self.submit_request(QUEUE_SIZE - 1, u32::MAX, 0, &[]);
        wait_until(
            || self.guest.get_status(QUEUE_SIZE - 1),
            |status| *status == STATUS_UNSUPPORTED,
        );
    }

    /// Returns the sorted heads of at least `count` completed writes, and whether each succeeded.
    pub fn wait_for_completions(&mut self, count: usize) -> Vec<(u16, bool)> {
        let mut heads = Vec::new();
        let collect_heads = || {
            let used = self.guest.take_used().into_iter().map(|(head, _)| head);
            heads.extend(used.filter(|head| *head != QUEUE_SIZE - 1));
            heads.clone()
        };
        wait_until(collect_heads, |heads| heads.len() >= count);
        heads.sort();
        heads.into_iter().map(|head| (head, self.guest.get_status(head) == STATUS_OK)).collect()
    }

    fn submit_request(&mut self, head: u16, kind: u32, offset: u64, data: &[u8]) {
        self.guest.submit_request(head, kind, offset / 512, data, 0);
        self.guest.kick_eventfd.write_all(&1_u64.to_ne_bytes()).unwrap();
    }
}

fn start_device(guest: &mut Guest, path: &str) -> UnixStream {
    let (socket, mut reader) = (UnixStream::connect(path).unwrap(), MessageReader::default());
    guest.configure_device(|message| {
        message.send_to_socket(&socket).unwrap();
        let receive_reply = || match reader.receive_message(&socket) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => None,
            result => Some(result.unwrap()),
        };
        (message.request == u32::from(GET_INFLIGHT_FD))
            .then(|| wait_until(receive_reply, Option::is_some))?
    });
    for message in guest.build_queue_messages() {
        message.send_to_socket(&socket).unwrap();
    }
    socket
}

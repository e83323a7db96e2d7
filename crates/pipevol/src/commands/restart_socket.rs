//! The socket on which `systemctl reload` asks a daemon to restart. Unlike a signal, it has an answer, and
//! cannot kill a process of release 0.5.0.
//!
//! Its abstract name has the daemon's process id. A client sends one byte. The daemon answers
//! [`STATUS_REQUEST`] with that byte, and [`RESTART_REQUEST`] with the cause of a refusal. An `execve` closes
//! the connection without an answer.

use std::io::{self, Read, Write};
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixListener, UnixStream};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use rustix::net::sockopt::socket_peercred;
use rustix::process::{Pid, geteuid, getpid, test_kill_process};
use tokio::sync::mpsc;

const RESTART_REQUEST: u8 = b'R';
const STATUS_REQUEST: u8 = b'S';
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);
/// It exceeds the time that a daemon may take to stop or to refuse.
const RESTART_TIMEOUT: Duration = Duration::from_secs(60);
const RETRY_DELAY: Duration = Duration::from_millis(20);

pub struct LocalRequest(UnixStream);

impl LocalRequest {
    pub fn send_refusal(mut self, cause: &str) {
        // The client may have ended.
        let _ = self.0.write_all(cause.as_bytes());
    }
}

pub struct RestartListener(mpsc::Receiver<(u8, UnixStream)>);

impl RestartListener {
    /// Any local user can take the name first, which must not stop the daemon.
    pub fn bind() -> Self {
        let (sender, receiver) = mpsc::channel(1);
        let result = build_address(getpid()).and_then(|address| {
            let listener = UnixListener::bind_addr(&address)?;
            let thread = std::thread::Builder::new().name("restart-socket".into());
            thread.spawn(move || accept_requests(&listener, &sender))
        });
        if let Err(error) = result {
            tracing::warn!(%error, "cannot listen for `systemctl reload`");
        }
        Self(receiver)
    }

    /// Cancel safe. A status request is answered only here, and so once the daemon has started.
    pub async fn wait_for_request(&mut self) -> LocalRequest {
        while let Some((request, mut socket)) = self.0.recv().await {
            if request == RESTART_REQUEST {
                return LocalRequest(socket);
            }
            let _ = socket.write_all(&[STATUS_REQUEST]);
        }
        std::future::pending().await
    }
}

fn accept_requests(listener: &UnixListener, requests: &mpsc::Sender<(u8, UnixStream)>) {
    while !requests.is_closed() {
        match listener.accept().and_then(|(socket, _)| read_request(socket)) {
            Ok(request) => drop(requests.blocking_send(request)),
            Err(_) => std::thread::sleep(RETRY_DELAY),
        }
    }
}

fn read_request(mut socket: UnixStream) -> io::Result<(u8, UnixStream)> {
    let user = socket_peercred(&socket)?.uid;
    if !user.is_root() && user != geteuid() {
        socket.write_all(b"only its own user and root may restart it")?;
        return Err(io::ErrorKind::PermissionDenied.into());
    }
    let mut request = [0];
    socket.set_read_timeout(Some(REQUEST_TIMEOUT))?;
    socket.read_exact(&mut request)?;
    Ok((request[0], socket))
}

/// Returns once the next process of the daemon `pid` has started.
pub fn request_restart(pid: Pid) -> Result<()> {
    let number = pid.as_raw_pid();
    let answer = send_request(pid, RESTART_REQUEST).with_context(|| {
        format!(
            "process {number} takes no request to restart; release 0.5.0 needs `systemctl restart`"
        )
    })?;
    ensure!(
        answer.is_empty(),
        "process {number} continues, because {}",
        String::from_utf8_lossy(&answer)
    );
    let deadline = Instant::now() + RESTART_TIMEOUT;
    while !send_request(pid, STATUS_REQUEST).is_ok_and(|answer| answer == [STATUS_REQUEST]) {
        if test_kill_process(pid).is_err() || deadline <= Instant::now() {
            bail!("the new executable has not started in process {number}; check its log");
        }
        std::thread::sleep(RETRY_DELAY);
    }
    Ok(())
}

fn send_request(pid: Pid, request: u8) -> io::Result<Vec<u8>> {
    let mut socket = UnixStream::connect_addr(&build_address(pid)?)?;
    if socket_peercred(&socket)?.pid != pid {
        return Err(io::Error::other("another process has taken its socket"));
    }
    socket.set_read_timeout(Some(RESTART_TIMEOUT))?;
    socket.write_all(&[request])?;
    let mut answer = Vec::new();
    match socket.read_to_end(&mut answer) {
        // A daemon that refuses the user closes the connection with the request unread.
        Err(error) if answer.is_empty() => Err(error),
        _ => Ok(answer),
    }
}

fn build_address(pid: Pid) -> io::Result<SocketAddr> {
    SocketAddr::from_abstract_name(format!("pipevol-restart-{}", pid.as_raw_pid()))
}

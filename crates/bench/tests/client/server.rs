//! An in-memory NBD server with one optional defect.

use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use pipevol_frontend::nbd::wire::{
    self, ExportInfo, OptionHeader, RequestHeader, SimpleReplyHeader,
};
use zerocopy::IntoBytes;

pub const SIZE_BYTES: u64 = 256 << 10;
pub const STALL_DURATION: Duration = Duration::from_millis(400);
/// The request of each connection at which a defect starts.
const DEFECT_INDEX: u64 = 20;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    None,
    DropsWrites,
    RepeatsReply,
    OmitsReply,
    Disconnects,
    Stalls,
}

/// Returns the server's URI. The server runs until the process exits.
pub fn start_server(defect: Defect) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let uri = format!("nbd://{}", listener.local_addr().unwrap());
    let disk = Arc::new(Mutex::new(vec![0; SIZE_BYTES as usize]));
    thread::spawn(move || {
        for stream in listener.incoming() {
            let disk = disk.clone();
            thread::spawn(move || serve_connection(stream?, &disk, defect));
        }
    });
    uri
}

fn serve_connection(
    mut stream: TcpStream,
    disk: &Mutex<Vec<u8>>,
    defect: Defect,
) -> io::Result<()> {
    stream.set_nodelay(true)?;
    stream.write_all(b"NBDMAGICIHAVEOPT\0\0")?;
    stream.read_exact(&mut [0; 4 + size_of::<OptionHeader>()])?;
    let flags = wire::FLAG_HAS_FLAGS | wire::FLAG_SEND_FLUSH | wire::FLAG_SEND_FUA;
    let info = ExportInfo { size_bytes: SIZE_BYTES.into(), flags: flags.into() };
    stream.write_all(&[info.as_bytes(), &[0; 124]].concat())?;
    for index in 0.. {
        let mut request = RequestHeader::default();
        stream.read_exact(request.as_mut_bytes())?;
        let mut payload = vec![0; request.length.get() as usize];
        if request.command == wire::CMD_WRITE {
            stream.read_exact(&mut payload)?;
        }
        let drops_write = defect == Defect::DropsWrites && index >= DEFECT_INDEX;
        let mut reply = execute_request(&mut disk.lock().unwrap(), request, &payload, drops_write);
        match defect {
            _ if index != DEFECT_INDEX => {}
            Defect::RepeatsReply => reply = reply.repeat(2),
            Defect::OmitsReply => reply.clear(),
            Defect::Disconnects => break,
            Defect::Stalls => thread::sleep(STALL_DURATION),
            Defect::None | Defect::DropsWrites => {}
        }
        stream.write_all(&reply)?;
    }
    Ok(())
}

fn execute_request(
    disk: &mut [u8],
    request: RequestHeader,
    payload: &[u8],
    drops_write: bool,
) -> Vec<u8> {
    let offset = request.offset.get() as usize;
    let (error, data): (u32, &[u8]) = match disk.get_mut(offset..offset + payload.len()) {
        None => (wire::EINVAL, &[]),
        Some(range) if request.command == wire::CMD_READ => (0, range),
        Some(_) if drops_write => (0, &[]),
        Some(range) => {
            range.copy_from_slice(payload);
            (0, &[])
        }
    };
    let magic = wire::SIMPLE_REPLY_MAGIC.into();
    let header = SimpleReplyHeader { magic, error: error.into(), cookie: request.cookie };
    [header.as_bytes(), data].concat()
}

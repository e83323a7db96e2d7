//! One thread that receives frames, verifies them, hands them to the disk and acknowledges.

use std::collections::VecDeque;
use std::io::{self, Write};
use std::net::TcpStream;

use aws_lc_rs::aead::Aad;
use twox_hash::XxHash3_64;

use crate::disk::Disk;
use crate::transport::*;
use crate::{BLOCK_BYTES, Mode, Options};

const DISK_TOKEN: usize = usize::MAX;

struct Link {
    socket: TcpStream,
    input: ReceiveBuffer,
    /// Batches, each with the disk's block count at its end.
    recent_batches: VecDeque<(u64, u64)>,
    unheld_batches: VecDeque<(u64, u64)>,
    flushed_batches: VecDeque<(u64, u64)>,
    /// The held and the durable batch.
    reported: [u64; 2],
}

impl Link {
    fn send_reply(&mut self, data: &[u8]) -> io::Result<()> {
        let mut reply = Vec::new();
        append_integers(&mut reply, &[self.reported[0], self.reported[1], data.len() as u64]);
        reply.extend_from_slice(data);
        self.socket.write_all(&reply)
    }

    fn report_progress(&mut self, disk: &Disk, mode: Mode) -> io::Result<()> {
        let previous = self.reported;
        let held_count = if mode == Mode::Device { disk.written_count } else { disk.staged_count };
        while let Some((batch, _)) = self.unheld_batches.pop_front_if(|(_, end)| *end <= held_count)
        {
            self.reported[0] = batch;
        }
        while let Some((batch, _)) =
            self.flushed_batches.pop_front_if(|(_, end)| *end <= disk.durable_count)
        {
            self.reported[1] = batch;
        }
        if self.reported == previous { Ok(()) } else { self.send_reply(&[]) }
    }
}

pub fn run_replica(options: &Options, replica_index: u16, port: u16) -> io::Result<()> {
    let (poller, key) = (Poller::new(), create_key());
    let mut disk = Disk::open(options, replica_index)?;
    poller.add_source(&disk.completion_event, DISK_TOKEN);
    let mut links = Vec::new();
    for token in 0..options.volume_count {
        let socket = TcpStream::connect(("127.0.0.1", port))?;
        configure_link(&socket)?;
        poller.add_source(&socket, token);
        let [recent_batches, unheld_batches, flushed_batches] = Default::default();
        let input = ReceiveBuffer::new();
        links.push(Link {
            socket,
            input,
            recent_batches,
            unheld_batches,
            flushed_batches,
            reported: [0; 2],
        });
    }
    let mut polls_disk = true;
    loop {
        for token in poller.wait_for_tokens(disk.get_stall_deadline()) {
            let Some(link) = links.get_mut(token) else { continue };
            if !link.input.receive_from(&link.socket) {
                return Ok(());
            }
            let volume_start = token * (options.volume_mib << 20) / BLOCK_BYTES;
            while let Some([length]) = link.input.get_unread().get(..8).map(decode_integers)
                && let Some(frame) = link.input.take_bytes(8 + length as usize)
            {
                let frame =
                    key.open_in_place(create_nonce(), Aad::empty(), &mut frame[8..]).unwrap();
                let [block_count, batch, flush_batch, read_start, read_count] =
                    decode_integers(&frame[frame.len() - TRAILER_BYTES..]);
                let (blocks, records) = frame.split_at(block_count as usize * BLOCK_BYTES);
                for (block, record) in blocks.chunks(BLOCK_BYTES).zip(records.chunks(RECORD_BYTES))
                {
                    let [address, checksum] = decode_integers(record);
                    assert_eq!(XxHash3_64::oneshot(block), checksum);
                    disk.stage_block(volume_start + address as usize, block)?;
                }
                link.unheld_batches.push_back((batch, disk.staged_count));
                link.recent_batches.truncate(63);
                link.recent_batches.push_front((batch, disk.staged_count));
                if flush_batch > 0 {
                    let (_, end) = *link
                        .recent_batches
                        .iter()
                        .rfind(|(batch, _)| *batch >= flush_batch)
                        .unwrap();
                    link.flushed_batches.push_back((flush_batch, end));
                    disk.request_commit(end);
                }
                if read_count > 0 && replica_index == 0 {
                    let data =
                        disk.read_blocks(volume_start + read_start as usize, read_count as usize)?;
                    link.send_reply(&data)?;
                }
            }
            link.report_progress(&disk, options.mode)?;
        }
        disk.run_turn()?;
        links.iter_mut().try_for_each(|link| link.report_progress(&disk, options.mode))?;
        // Completions wake the thread only while a request waits for them.
        let is_waiting =
            links.iter().any(|link| link.unheld_batches.len() + link.flushed_batches.len() > 0);
        if std::mem::replace(&mut polls_disk, is_waiting) != is_waiting {
            poller.set_enabled(&disk.completion_event, DISK_TOKEN, is_waiting);
        }
    }
}

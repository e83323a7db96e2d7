//! Identifies a process across invocations of the command, in spite of pid reuse and zombies.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::path::Path;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};
use serde::{Deserialize, Serialize};

pub const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// `PF_EXITING` in the kernel's task flags.
const EXITING_FLAG: u64 = 0x4;

/// A pid names a process only together with its start time, and a start time only within one boot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Process {
    pub pid: u32,
    start_ticks: u64,
    boot_id: String,
}

#[derive(Serialize, Deserialize)]
struct PidFile {
    #[serde(flatten)]
    process: Process,
    /// In a copy of the directory, the file names a process of the original.
    directory_id: String,
}

/// Fields of `/proc/PID/stat`.
struct ProcessStatus {
    has_exited: bool,
    is_exiting: bool,
    is_paused: bool,
    cpu_ticks: u64,
    start_ticks: u64,
}

impl Process {
    /// `pid` must be this process, or a child that has not been reaped.
    pub fn identify(pid: u32) -> Result<Self> {
        let status = read_status(pid).with_context(|| format!("cannot read /proc/{pid}/stat"))?;
        Ok(Self { pid, start_ticks: status.start_ticks, boot_id: read_boot_id()? })
    }

    pub fn save(&self, path: &Path) -> Result<()> {
        let pid_file = PidFile { process: self.clone(), directory_id: read_directory_id(path)? };
        Ok(pipevol_api::save_config(path, &pid_file)?)
    }

    /// Returns the process that the pid file at `path` names, unless it has exited or the file is
    /// a copy.
    pub fn load(path: &Path) -> Result<Option<Self>> {
        if !path.try_exists()? {
            return Ok(None);
        }
        let PidFile { process, directory_id } = pipevol_api::load_config(path)?;
        let is_current = process.boot_id == read_boot_id()? && !process.has_exited();
        Ok((is_current && directory_id == read_directory_id(path)?).then_some(process))
    }

    pub fn has_exited(&self) -> bool {
        self.read_own_status().is_none_or(|status| status.has_exited)
    }

    /// Whether the process was killed and may still hold its ports and locks.
    pub fn is_exiting(&self) -> bool {
        let status = fs::read_to_string(format!("/proc/{}/status", self.pid)).unwrap_or_default();
        let pending_signals = status
            .lines()
            .find_map(|line| u64::from_str_radix(line.strip_prefix("ShdPnd:")?.trim(), 16).ok());
        pending_signals.is_some_and(|mask| mask & (1 << (Signal::KILL.as_raw() - 1)) != 0)
            || self.read_own_status().is_none_or(|status| status.is_exiting)
    }

    pub fn is_paused(&self) -> bool {
        self.read_own_status().is_some_and(|status| status.is_paused)
    }

    pub fn get_cpu_time(&self) -> Duration {
        let cpu_ticks = self.read_own_status().map_or(0, |status| status.cpu_ticks);
        Duration::from_secs_f64(cpu_ticks as f64 / rustix::param::clock_ticks_per_second() as f64)
    }

    /// Does nothing if the process has exited.
    pub fn send_signal(&self, signal: Signal) -> Result<()> {
        let pid = i32::try_from(self.pid).ok().and_then(Pid::from_raw);
        match pid.filter(|_| !self.has_exited()).map(|pid| kill_process(pid, signal)) {
            None | Some(Ok(()) | Err(Errno::SRCH)) => Ok(()),
            Some(error) => error.with_context(|| format!("cannot signal process {}", self.pid)),
        }
    }

    /// Returns whether the process exited before `deadline`.
    pub fn wait_for_exit(&self, deadline: Instant) -> bool {
        while !self.has_exited() {
            if Instant::now() >= deadline {
                return false;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        true
    }

    pub fn has_socket(&self, inode: u64) -> bool {
        let expected_target = format!("socket:[{inode}]");
        let entries = fs::read_dir(format!("/proc/{}/fd", self.pid)).into_iter().flatten();
        let mut targets = entries.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok());
        targets.any(|target| target == Path::new(&expected_target))
    }

    fn read_own_status(&self) -> Option<ProcessStatus> {
        read_status(self.pid).filter(|status| status.start_ticks == self.start_ticks)
    }
}

fn read_status(pid: u32) -> Option<ProcessStatus> {
    let bytes = fs::read(format!("/proc/{pid}/stat")).ok()?;
    let text = String::from_utf8_lossy(&bytes);
    // Field 2, the command name, can contain spaces and parentheses. proc(5) numbers the fields.
    let fields: Vec<&str> = text.rsplit_once(')')?.1.split_whitespace().collect();
    let parse_field = |number: usize| fields.get(number - 3)?.parse::<u64>().ok();
    // The main thread becomes a zombie while the other threads still hold the open files.
    let has_exited = matches!(*fields.first()?, "Z" | "X") && parse_field(20)? <= 1;
    Some(ProcessStatus {
        has_exited,
        is_exiting: parse_field(9)? & EXITING_FLAG != 0,
        is_paused: fields[0] == "T",
        cpu_ticks: parse_field(14)? + parse_field(15)?,
        start_ticks: parse_field(22)?,
    })
}

/// The device and inode of the directory that holds `path`. A rename keeps them.
fn read_directory_id(path: &Path) -> Result<String> {
    let directory = path.with_file_name(".");
    let metadata =
        fs::metadata(&directory).with_context(|| format!("cannot stat {}", directory.display()))?;
    Ok(format!("{}:{}", metadata.dev(), metadata.ino()))
}

fn read_boot_id() -> Result<String> {
    let path = "/proc/sys/kernel/random/boot_id";
    Ok(fs::read_to_string(path).with_context(|| format!("cannot read {path}"))?.trim().to_owned())
}

#[cfg(test)]
mod tests {
    use std::process::{Command, Stdio};

    use super::*;

    #[test]
    fn ignores_a_reused_pid_and_a_zombie() {
        let mut child = Command::new("cat").stdin(Stdio::piped()).spawn().unwrap();
        let process = Process::identify(child.id()).unwrap();
        let pid_file = tempfile::NamedTempFile::new().unwrap();
        let reload = |process: &Process| {
            process.save(pid_file.path()).unwrap();
            Process::load(pid_file.path()).unwrap()
        };

        let predecessor = Process { start_ticks: process.start_ticks - 1, ..process.clone() };
        predecessor.send_signal(Signal::KILL).unwrap();
        assert!(!process.is_exiting());
        assert_eq!(reload(&predecessor), None);
        assert_eq!(reload(&Process { boot_id: "earlier".into(), ..process.clone() }), None);
        assert_eq!(reload(&process).as_ref(), Some(&process));

        process.send_signal(Signal::KILL).unwrap();
        assert!(process.is_exiting());
        assert!(process.wait_for_exit(Instant::now() + Duration::from_secs(30)));
        assert_eq!(reload(&process), None);
        child.wait().unwrap();
    }
}

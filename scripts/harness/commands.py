"""Subprocesses and polling, each with a timeout."""

import shlex
import signal
import subprocess
import sys
import tempfile
import time

ERROR_TAIL_LENGTH = 1500


class HarnessError(Exception):
    """A command, request or check failed or timed out."""


class BackgroundCommand:
    """A running command. As a context manager, it is stopped on exit."""

    def __init__(self, arguments, **popen_options):
        self.arguments = [str(argument) for argument in arguments]
        # A full pipe would block the command.
        self._stdout = tempfile.TemporaryFile("a+", errors="replace")
        self._stderr = tempfile.TemporaryFile("a+", errors="replace")
        self.process = subprocess.Popen(
            self.arguments,
            stdin=subprocess.DEVNULL,
            stdout=self._stdout,
            stderr=self._stderr,
            **popen_options,
        )

    def __enter__(self):
        return self

    def __exit__(self, *_):
        self.stop()
        self._stdout.close()
        self._stderr.close()

    def is_running(self):
        return self.process.poll() is None

    def check_running(self):
        """Raises HarnessError if the command has exited."""
        if not self.is_running():
            self.wait_for_output()
            raise HarnessError(f"`{shlex.join(self.arguments)}` exited early with code 0")

    def wait_for_output(self, timeout_s=120, expected_code=0):
        """Returns stdout. Raises HarnessError after timeout_s or on another exit code."""
        try:
            exit_code = self.process.wait(timeout_s)
            failure = f"exited with code {exit_code}" if exit_code != expected_code else None
        except subprocess.TimeoutExpired:
            self.stop()
            failure = f"timed out after {timeout_s:g} s"
        self._stdout.seek(0)
        self._stderr.seek(0)
        if failure:
            tail = (self._stdout.read() + self._stderr.read()).strip()[-ERROR_TAIL_LENGTH:]
            raise HarnessError(f"`{shlex.join(self.arguments)}` {failure}:\n{tail}")
        return self._stdout.read()

    def stop(self, timeout_s=5):
        """Sends SIGTERM, and SIGKILL after timeout_s."""
        self.process.terminate()
        try:
            self.process.wait(timeout_s)
        except subprocess.TimeoutExpired:
            self.process.kill()
            self.process.wait(30)


def run_command(arguments, timeout_s=120, **popen_options):
    """Returns stdout. Raises HarnessError after timeout_s or on a non-zero exit code."""
    with BackgroundCommand(arguments, **popen_options) as command:
        return command.wait_for_output(timeout_s)


def wait_until(predicate, description, timeout_s=60, interval_s=0.05):
    """Returns the first true value of predicate(). Raises HarnessError after timeout_s."""
    deadline = time.monotonic() + timeout_s
    while not (value := predicate()):
        if time.monotonic() >= deadline:
            raise HarnessError(f"timed out after {timeout_s:g} s waiting until {description}")
        time.sleep(interval_s)
    return value


def unmount_file_system(mount_point):
    """An io_uring keeps its files open for a moment after its process has exited."""

    def try_unmount():
        return subprocess.run(["umount", mount_point], capture_output=True).returncode == 0

    wait_until(try_unmount, f"{mount_point} can be unmounted")


def exit_on_stop_signals():
    """Makes SIGTERM and SIGHUP unwind the stack, so that clusters are deleted."""
    for signal_number in (signal.SIGTERM, signal.SIGHUP):
        if signal.getsignal(signal_number) != signal.SIG_IGN:
            signal.signal(signal_number, lambda number, _: sys.exit(128 + number))

"""An NBD export as a loop device, through nbdfuse. It needs root, but no NBD driver."""

import contextlib
import os
import signal
import tempfile
from pathlib import Path

from .commands import BackgroundCommand, run_command, wait_until


class LoopDevice:
    """A context manager that provides the device at `path`.

    server_arguments tell nbdfuse how to connect. fuse_path is a new file for its mount point.
    """

    def __init__(self, fuse_path, server_arguments):
        self._fuse_path = fuse_path
        self._server_arguments = server_arguments
        self._is_disconnected = False

    def __enter__(self):
        with contextlib.ExitStack() as cleanup:
            fuse_path = self._fuse_path
            fuse_path.touch()
            arguments = ["nbdfuse", "-C", 1, fuse_path, *self._server_arguments]
            # In its own session, Ctrl-C does not stop it before the file system is unmounted.
            self._nbdfuse = BackgroundCommand(arguments, start_new_session=True)
            cleanup.enter_context(self._nbdfuse)
            cleanup.callback(self.disconnect)

            def is_mounted():
                self._nbdfuse.check_running()
                return fuse_path.stat().st_size > 0

            wait_until(is_mounted, f"nbdfuse has mounted {fuse_path}")
            cleanup.callback(self._unmount_fuse, fuse_path)
            self.path = run_command(
                ["losetup", "--find", "--show", "--direct-io=on", fuse_path]
            ).strip()
            cleanup.callback(run_command, ["losetup", "--detach", self.path])
            self._cleanup = cleanup.pop_all()
        return self

    def __exit__(self, *_):
        self._cleanup.close()

    def disconnect(self):
        """Fails all further I/O, so that the page cache is lost as in a crash of the tenant."""
        if self._is_disconnected:
            return
        self._is_disconnected = True
        # The group includes qemu-nbd, which would otherwise resend writes after the crash.
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self._nbdfuse.process.pid, signal.SIGKILL)
        self._nbdfuse.process.wait(30)

    @contextlib.contextmanager
    def mount_file_system(self, mount_options="discard"):
        with contextlib.ExitStack() as cleanup:
            mount_point = Path(tempfile.mkdtemp(prefix="pipevol-mount-"))
            cleanup.callback(mount_point.rmdir)
            run_command(["mount", "-o", mount_options, self.path, mount_point])
            try:
                yield mount_point
                run_command(["umount", mount_point])
            except BaseException:
                # Writeback to an unavailable volume would block the unmount.
                self.disconnect()
                run_command(["umount", "--lazy", mount_point])
                raise

    def _unmount_fuse(self, fuse_path):
        run_command(["umount", "--lazy", "--no-canonicalize", fuse_path])
        # This also detaches the copies in mount namespaces that were created in the meantime.
        fuse_path.unlink()
        wait_until(lambda: not self._nbdfuse.is_running(), "nbdfuse exits")

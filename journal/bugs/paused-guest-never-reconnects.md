# A paused guest of QEMU 7.2 never reconnects

**Found by** a model that tested the clients and did not write the code.

**Symptom.** The controller restarted while a vhost-user-blk guest was paused or rebooting. No request completed afterwards,
although the volume was `healthy` (4 of 4 runs). QEMU logged "vhost start failed".

**Cause.** QEMU 7.2 misses the disconnect of a stopped device. `strace` shows that it opens a new connection, skips the handshake, and
sends ring addresses without the memory regions that contain them. The new controller has no descriptor for the guest's memory, so it
closes the connection, and QEMU sends nothing on the next one. By reading, `vhost_user_async_close_bh` skips the disconnect callback.

**Open with QEMU 7.2.** The protocol has no request with which a back end could ask for that memory. QEMU 10.0.2, from Debian 12's
backports, reconnects: a Linux 6.1 guest continued after a pause and after a reboot, in one run each. No release in between was tested.

**Test.** `scripts/known_bugs/paused_guest_never_reconnects.py` is expected to fail with Debian 12's QEMU 7.2. It passes with 10.0.2 on `PATH`.

# A paused guest of QEMU 7.2 never reconnects

**Found by** a model that tested the clients and did not write the code.

**Symptom.** The controller restarted while a vhost-user-blk guest was paused or rebooting. No request completed afterwards,
although the volume was `healthy` (4 of 4 runs). QEMU logged "vhost start failed: Error setting inflight format".

**Cause.** By reading, QEMU's `vhost_user_async_close_bh` skips the disconnect callback of a stopped device, so its socket
handlers are not installed again.

**Open.** No fix was attempted in pipevol. Later QEMU releases change that function, but we had none to run a guest with, so
we cannot name a version that works.

**Test.** None, because it needs a guest, which CI lacks. To reproduce it, send `stop` to QEMU's monitor, restart the
controller, and send `cont`.

# Replicas that are restored from recent images serve old data

**Found by** a model that tested the documented caveats and did not write the code.

**Symptom.** Images were taken, more data was flushed, and the controller crashed. Reads then returned the old data in two
cases: the new controller reached only hosts that were restored with their memory, or every disk was restored and every host
rebooted. In the second, an event says that the flushed data is intact.

**Cause.** The images are not older than the last committed watermark, so no reachable process knows of the later flush.

**Open.** No fix of these reads was attempted. Every reachable machine has the state of a run that crashed when the images
were taken, and that run must serve. Only a commit to the manager in every flush would separate the two, and then no flush
would work without a manager. Waiting for every member at each takeover would end the first case, and turn one dead node into
an outage.

**Test.** `scripts/known_bugs/restored_replicas_serve_old_data.py` is expected to fail. Its arguments `live-snapshot` and
`disk-images` select the case.

#!/usr/bin/env python3
"""Computes for 5 ms in every 50, for the given seconds, as a monitoring agent might.

Pass it to `measure_event_loops.py --command`. See journal/slow-writes.md.
"""

import sys
import time

COMPUTE_S = 0.005
SLEEP_S = 0.045

deadline = time.monotonic() + float(sys.argv[1])
while (started_at := time.monotonic()) < deadline:
    while time.monotonic() < started_at + COMPUTE_S:
        pass
    time.sleep(SLEEP_S)

"""The modules of scripts/test-disk-faults."""

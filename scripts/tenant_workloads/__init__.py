"""The implementation of scripts/test-workloads."""

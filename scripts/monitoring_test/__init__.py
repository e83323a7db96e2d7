"""The implementation of scripts/test-monitoring."""

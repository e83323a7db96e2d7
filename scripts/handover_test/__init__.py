"""The scenarios of scripts/test-handover."""

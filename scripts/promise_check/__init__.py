"""Checks pipevol's promises from outside, with its own NBD client and history checker."""

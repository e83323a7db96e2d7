//! Model check of the eviction, join, lease and takeover protocol.

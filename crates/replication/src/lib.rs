//! Controller and replica state machines, without I/O.

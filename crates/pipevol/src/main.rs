//! Replicated network block store.

fn main() {}

//! Checks recorded client histories against the guarantees.

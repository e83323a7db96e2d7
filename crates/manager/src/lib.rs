//! Placement and repair rules, metadata store and HTTP API.

pub mod rules;

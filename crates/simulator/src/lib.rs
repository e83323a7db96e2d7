//! Seeded whole-cluster simulation.

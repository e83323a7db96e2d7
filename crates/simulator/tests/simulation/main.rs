//! Random seeds and scripted fault scenarios. The checkers run during every test, so each one
//! asserts only what its scenario adds to the guarantees.

mod awaited_replicas;
mod damage_recovery;
mod data_loss;
mod data_path;
mod degraded_clones;
mod diverged_targets;
mod erasure;
mod exhausted_disks;
mod failed_exports;
mod fencing;
mod forgotten_evictions;
mod full_disks;
mod intermittent_faults;
mod kept_replicas;
mod late_evictions;
mod lost_marks;
mod old_metadata;
mod overload;
mod partial_damage;
mod read_load;
mod rebuild;
mod rebuild_progress;
mod removed_nodes;
mod replication;
mod retained_writes;
mod salvaged_exports;
mod seeds;
mod slow_disks;
mod store;
mod support;
mod takeover_outages;
mod takeover_proofs;
mod unaligned_trims;
mod unfinished_frames;
mod verification;

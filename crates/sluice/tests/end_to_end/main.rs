//! The `sluice` command as its users see it, on real clusters of separate processes.

mod adoption;
mod backup;
mod bases;
mod clusters;
mod copies;
mod credentials;
mod dashboard;
mod delivery;
mod documents;
mod edits;
mod faults;
mod first_night;
mod full_schedulers;
mod greed;
mod http_api;
mod inputs;
mod integrity;
mod isolation;
mod job_kinds;
mod kept;
mod large_messages;
mod lost_schedulers;
mod old_disks;
mod old_disks_4;
mod output_folder;
mod own_copies;
mod privacy;
mod progress;
mod reference;
mod refused_calls;
mod requests;
mod s3;
mod same_answer;
#[path = "../sandbox/mod.rs"]
mod sandbox;
mod verdicts;

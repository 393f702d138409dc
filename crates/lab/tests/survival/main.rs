//! What the engine must survive, one scenario each, behind the meter. `sluice-lab torture` mixes
//! them at random.
//!
//! Every scenario checks that its fault found the job where it was meant to. No time is judged.

mod attachments;
mod bad_links;
mod chains;
mod data;
mod divisions;
mod intruders;
mod leaders;
mod losses;
mod lying_client;
mod races;
mod scenario;
mod sickness;
mod slow_disks;
mod slow_links;
mod stages;
mod torture;
mod workers;

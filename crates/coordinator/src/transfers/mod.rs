//! Transfers that are not a job's shuffle or a blob's copy: broadcasts, the attachments that they
//! carry, slots that other engines borrow, and the probe of the switch.

pub(crate) mod attachments;
pub(crate) mod broadcast;
pub(crate) mod loans;
mod port_probe;
pub(crate) mod switch_probe;

//! Finding the leader, and asking it things.

pub(crate) mod call;
pub(crate) mod contact;
pub(crate) mod requests;

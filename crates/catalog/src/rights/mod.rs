//! Who may do what, and how a right that was taken away outlasts a rollback.

pub mod access;
pub(crate) mod audit;
pub(crate) mod known_workers;
pub(crate) mod lost_withdrawals;
pub(crate) mod memos;
pub(crate) mod witnesses;

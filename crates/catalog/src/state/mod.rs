//! The catalog as a whole: applying a change, backups, and what always holds.

pub mod backup;
pub(crate) mod invariants;
pub(crate) mod upgrade;

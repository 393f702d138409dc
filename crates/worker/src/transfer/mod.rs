//! What a worker sends to other nodes, and where it puts what they send.

pub(crate) mod compressed_part;
pub(crate) mod inbox;
pub(crate) mod item_store;

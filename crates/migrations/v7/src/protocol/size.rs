//! What keeps a message from ending its session by its size.

use serde::Serialize;

pub fn encoded_size(value: &impl Serialize) -> u64 {
    let size = postcard::serialize_with_flavor(value, postcard::ser_flavors::Size::default());
    size.expect("plain data can be written") as u64
}

//! How large requests and tables may be, and what stands for a request.

pub mod limits;
pub mod request_hashes;

/// Fails with the `invariant`, unless it `holds`.
pub(crate) fn require(holds: bool, invariant: &str) -> Result<(), String> {
    if holds { Ok(()) } else { Err(format!("it is no longer true that {invariant}")) }
}

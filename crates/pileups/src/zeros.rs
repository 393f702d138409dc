//! Zero bytes in text. None of the text formats has them, but a page that was never written reads as
//! zeros. It joins two lines and hides those between them, and what is left may well parse.

/// What is wrong with such text.
pub const ZERO_IN_TEXT: &str =
    "it holds a zero byte in place of a character, so the file is damaged or is not plain text";

/// Fails if there is a zero byte in `text`.
pub fn refuse_zeros(text: &[u8]) -> Result<(), &'static str> {
    memchr::memchr(0, text).map_or(Ok(()), |_| Err(ZERO_IN_TEXT))
}

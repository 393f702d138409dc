//! Counts a pair's overlap once, and loses nothing where there is no overlap.
//!
//! A read's own record divides its positions into its own half and its mate's. But it does not tell how far the mate
//! reaches, or whether that counts at all, and the mate may lie in any split of any file. So a mapper adds only the own half
//! to its pileups, and says the rest in *claims*, whose key is the window, the read's name and the sample. An offer has its
//! counts ready-made, so a reducer or a reader of a cohort store settles it without the reference (`claims`).
//!
//! Most mates meet in one mapper, which spares their offers (`meeting`). What they keep is claimed all the same, since another
//! read of their name may lie anywhere, and the counts must not depend on which reads have met.

mod claims;
mod meeting;

pub use claims::{compact, settle, share};
pub(super) use meeting::Meeting;

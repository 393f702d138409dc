//! Random histories of a cohort, and a plain model of what Sluice promises in them.
//!
//! A [history](Step) edits data sets, runs jobs, withdraws people, and goes back to backups. It is [played](play) on
//! a [`Home`], which is whatever keeps the cohort, and on a model that knows the truth. The model uses no code of
//! Sluice, and knows nothing of batches, labels or memos. After each step it checks each [`Promise`].
//!
//! Where the documents leave a choice, the model has what must be and what may be, and goes on with what it has seen.

mod checks;
mod cohort;
mod folder;
mod history;
mod home;
mod reads;
mod referee;
mod search;
mod truth;

pub use checks::{Broken, Promise};
pub use folder::{Columns, Delivery, FOLDER_LIFE, Folder, play_on_folder};
pub use history::{Kind, Order, Step, Way};
pub use home::{Blob, Home, Listing, Number, Place, Refused, Request};
pub use reads::{Content, Dataset, File, FileName, Job, Lane, Life, Person, Reads, Sheet};
pub use referee::{Marks, play};
pub use search::{Search, Survey};

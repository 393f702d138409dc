//! Data at rest: where each blob lies, and the requests that add and read data sets.

mod adoption;
mod copies;
mod download;
mod drafts;
mod errand;
mod repair;
mod upload;

pub(crate) use adoption::Adoption;
pub(crate) use copies::Copies;
pub(crate) use download::Download;
pub use drafts::Draft;
pub(crate) use drafts::Drafts;
pub(crate) use errand::{Errand, Finish, Success, Title};
pub(crate) use repair::Repair;
pub(crate) use upload::Upload;

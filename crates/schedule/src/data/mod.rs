//! Data at rest: where each blob lies, and the requests that add and read data sets.

mod copies;
mod errand;
mod repair;

pub(crate) use copies::Copies;
pub(crate) use errand::{Adoption, Download, Errand, Finish, Success, Title, Upload};
pub(crate) use repair::Repair;

//! Data at rest: the requests that add and read data sets.

mod adoption;
mod archival;
mod download;
mod export;
mod grace;
mod hashing;
mod import;
mod lazy_adoption;
mod missed_copies;
mod operation;
mod read_back;
mod render_ahead;
mod repeat;
mod roll_call;
mod sightings;
mod stamps;
mod undeclared;
mod upload;

pub(crate) use adoption::{Adoption, list};
pub(crate) use archival::Archival;
pub(crate) use download::Download;
pub(crate) use export::RunningExport;
pub(crate) use grace::Grace;
pub(crate) use import::Import;
pub(crate) use lazy_adoption::{LazyAdoptions, unfound_bytes};
pub(crate) use missed_copies::CopySearches;
pub(crate) use operation::{Operation, OperationResult, Success, Target};
pub(crate) use render_ahead::RenderAhead;
pub(crate) use repeat::Repeat;
pub(crate) use sightings::Sightings;
pub(crate) use stamps::{StampChecks, Suspects};
pub(crate) use undeclared::UndeclaredSearch;
pub(crate) use upload::Upload;

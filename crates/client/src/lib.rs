//! The client of a Sluice cluster: the library under the `sluice` command.
//!
//! A [`Client`] keeps one session with the leader. Every request can safely be repeated, so a
//! change of leader costs a caller nothing but time. When no leader can be found, the [`Error`]
//! says whether the request may still take effect. Bulk bytes move as they do between workers, by
//! granted transfers; a client always calls and never listens. What it fetches reaches its
//! [`Destination`] whole or not at all.
//!
//! ```no_run
//! # async fn example(spec: sluice_protocol::JobSpec, registry: sluice_mapreduce::Registry)
//! # -> Result<(), sluice_client::Error> {
//! use sluice_client::{Client, Contact, Destination};
//!
//! let destination = Destination::new("counts".as_ref(), false).await?;
//! let mut client = Client::new(&Contact::parse("my-cluster")?)?;
//! let job = client.submit(&spec).await?.job;
//! if let Some(output) = client.wait(job, None, None, |_| ()).await?.output {
//!     client.fetch(&output, &destination, &registry).await?;
//! }
//! # Ok(())
//! # }
//! ```

mod adoption_notes;
mod attachments;
mod call;
mod contact;
mod delivery;
mod destination;
mod download;
mod early_upload;
mod error;
mod export;
mod input;
mod marks;
mod open_files;
mod originals;
mod permissions;
mod read_back;
mod requests;
mod s3_claim;
mod s3_deletion;
mod s3_input;
mod s3_output;
mod upload;

pub use adoption_notes::AdoptionNotes;
pub use call::{Client, Command, Notice, own_token};
pub use contact::Contact;
pub use destination::{Destination, StagingFolder};
pub use early_upload::EarlyUpload;
pub use error::{Error, Result};
pub use input::{LocalFile, check_as_listed, inputs};
pub use marks::delivered_among;
pub use s3_input::{cached_copy, copy_objects};
pub use sluice_storage::{is_s3, wait_out_outages};

/// A token that no other request has.
pub fn new_token() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Whether [`new_token`] may have made this.
fn is_token(text: &str) -> bool {
    text.len() == 32 && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// A temporary folder that only this user can enter.
pub fn private_folder() -> Result<tempfile::TempDir> {
    let private = std::os::unix::fs::PermissionsExt::from_mode(0o700);
    let made = tempfile::Builder::new().permissions(private).tempdir();
    made.map_err(|error| {
        Error::Local(format!("cannot make a temporary folder ({error}); set TMPDIR"))
    })
}

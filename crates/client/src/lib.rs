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

mod error;
mod input;
mod job;
mod labels;
mod local_file;
mod output;
mod session;
mod transfer;

pub use error::{Error, Result};
pub use input::attachments::uploaded_first;
pub use input::s3::{ArrivingObject, cached_copy, copy_objects};
pub use input::{check_as_listed, inputs, inputs_of_kind};
pub use labels::{Census, Holder, LabelledAs, Relabelled, Unlisted, Withdrawal};
pub use local_file::LocalFile;
pub use output::ahead::EarlyDelivery;
pub use output::destination::{Deliver, Destination, StagingFolder};
pub use output::folder::adoption_notes::{AdoptionNotes, NewNotes};
pub use output::folder::marks::delivered_among;
pub use output::look_up::Inquiry;
pub use session::call::{Client, Command, Notice, own_token};
pub use session::contact::Contact;
pub use sluice_storage::{is_s3, trust_the_endpoint, wait_out_outages};

/// A token that no other request has.
pub fn new_token() -> String {
    format!("{:032x}", rand::random::<u128>())
}

/// Tells the user of something that does not make her command fail, on standard error.
fn warn(warning: &str) {
    use std::io::Write;
    let _ = writeln!(std::io::stderr(), "warning: {}", warning.replace(char::is_control, "?"));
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

/// Runs work that may block, on another thread.
async fn blocking<T: Send + 'static>(
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let ended = tokio::task::spawn_blocking(work).await;
    ended.map_err(|panic| Error::Local(format!("the job's code failed: {panic}")))?
}

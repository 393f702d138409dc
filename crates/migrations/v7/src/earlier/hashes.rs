//! Hashes of requests that old catalogs hold. A repeat is recognized by them, and later entries of a log
//! refer to them, so each is taken of the fields that it always was, whatever the live types become.

use crate::hash_of;
use crate::protocol::{AdoptOptions, ContentHash, Input, JobSpec, Location, RollCall};
use serde::Serialize;

/// An input, as version 3 encoded it.
#[derive(Serialize)]
pub enum HashedInput<'a> {
    File(&'a str, u64, Option<ContentHash>, HashedLocation<'a>),
    Dataset(&'a str),
}

#[derive(Serialize)]
pub enum HashedLocation<'a> {
    Shared(&'a str, i64, i64),
    /// No such job is accepted.
    Other,
}

/// Stands for a job's program, the names of its data sets, its shared files with their times, and its
/// number of copies.
pub fn of_job(JobSpec { program, inputs, copies, .. }: &JobSpec) -> ContentHash {
    let inputs = inputs.iter().map(|input| match input {
        Input::Dataset(name) => HashedInput::Dataset(name),
        Input::File(file) => {
            let location = match &file.location {
                Location::Shared(at) => {
                    let (modified_ns, changed_ns) = at.stamp.numbers();
                    HashedLocation::Shared(&at.path, modified_ns, changed_ns)
                }
                _ => HashedLocation::Other,
            };
            // Whether the client has hashed it depends on which workers were up.
            HashedInput::File(&file.name, file.bytes, None, location)
        }
    });
    let code = (&program.kind, program.revision, &program.options);
    let no_folders = None::<()>;
    let program = (code, &program.attachments, no_folders, &program.on_demand);
    hash_of(&(program, Vec::from_iter(inputs), copies.confirmed_at()))
}

/// What a hash takes of an adoption's options. Those that version 5 lacked count only if they are given.
pub fn adopt_options(options: &AdoptOptions) -> impl Serialize {
    #[derive(Serialize)]
    struct Hashed<Old, New>(Old, #[serde(skip_serializing_if = "Option::is_none")] Option<New>);

    let AdoptOptions { only, roll_call, kind, is_flat, trust_copies, is_lazy } = options;
    let allow_absent = *roll_call == RollCall::WhoeverIsUp;
    let is_old = (allow_absent || *roll_call == RollCall::Everyone) && kind.is_none() && !is_flat;
    Hashed(
        (only, allow_absent, trust_copies, is_lazy),
        (!is_old).then_some((roll_call, kind, is_flat)),
    )
}

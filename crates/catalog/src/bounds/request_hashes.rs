//! Hashes of requests that the catalog stores. A repeat is recognized by them, also after an upgrade, so each is taken
//! of named fields in a fixed form, whatever the types of the requests become.

use crate::hash_of;
use serde::Serialize;
use sluice_protocol::{AdoptOptions, ContentHash, Input, JobSpec, Location, RollCall};

/// The fixed form of an input.
#[derive(Serialize)]
enum HashedInput<'a> {
    File(&'a str, u64, Option<ContentHash>, HashedLocation<'a>),
    Dataset(&'a str),
}

#[derive(Serialize)]
enum HashedLocation<'a> {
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

/// What a hash takes of an adoption's options. The later ones count only if they are given, so adding one changes no hash.
pub fn adopt_options(options: &AdoptOptions) -> impl Serialize {
    #[derive(Serialize)]
    struct Hashed<Old, New>(Old, #[serde(skip_serializing_if = "Option::is_none")] Option<New>);

    let AdoptOptions {
        only,
        roll_call,
        kind,
        is_flat,
        trust_copies,
        is_lazy,
        copies,
        takes_no_new_files,
    } = options;
    let is_plain = *roll_call == RollCall::Everyone && kind.is_none() && !is_flat;
    let without_copies = Hashed(
        (only, false, trust_copies, is_lazy),
        (!is_plain).then_some((roll_call, kind, is_flat)),
    );
    Hashed(Hashed(without_copies, *copies), takes_no_new_files.then_some("no new files"))
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_protocol::{Attachment, DataFile, OnDemand, PlainFile, Program, Stamp};

    #[test]
    fn a_job_has_the_hash_that_it_had_in_version_3() {
        let mut program = Program::new("sort", "{}");
        program.attachments.push(Attachment::new("n", "d"));
        program.on_demand.push(OnDemand { hash: ContentHash([7; 32]), dataset: "o".into() });
        (program.user, program.folders) = ("ada".into(), Some(vec!["/".into()]));
        let stamp = Stamp::File { modified_ns: 1, changed_ns: 2, inode: Some(3) };
        let at = PlainFile { path: "/a".into(), stamp };
        let file = DataFile::new("a".into(), 9, None, Location::Shared(at));
        let inputs = vec![Input::File(file), Input::Dataset("b".into())];
        let then = [
            &b"\x04sort\x01\x02{}\x01\x01n\x01d\x00\x00\x01"[..],
            &[7; 32],
            b"\x01o\x02\x00\x01a\x09\x00\x00\x02/a\x02\x04\x01\x01b\x02",
        ];
        assert_eq!(
            of_job(&JobSpec::new("token", program, inputs)),
            ContentHash::of(&then.concat())
        );
    }

    #[test]
    fn an_adoptions_options_have_the_hash_that_they_had_in_version_4() {
        let only = std::collections::BTreeSet::from(["a".to_owned()]).into();
        let options = AdoptOptions { only, is_lazy: true, ..AdoptOptions::default() };
        assert_eq!(hash_of(&adopt_options(&options)), ContentHash::of(b"\x01\x01a\x00\x00\x01"));
    }
}

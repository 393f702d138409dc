//! Which files the cluster reads where they lie, so that `--overwrite` can spare them.

use crate::meta::MetaState;
use sluice_protocol::{DataFile, Input, JobId, Location, Resource};
use std::collections::BTreeSet;

/// How much of its input's paths a committed job keeps.
const REMEMBERED_BYTES: usize = 4 << 10;
const REPLY_BYTES: usize = 512 << 10;

impl MetaState {
    /// The answer to [`Request::InputPaths`](sluice_protocol::Request::InputPaths).
    pub(crate) fn input_paths(
        &self,
        job: Option<JobId>,
        may_see: impl Fn(&Resource) -> bool,
    ) -> Vec<String> {
        let own = job.and_then(|job| self.jobs.get_key_value(&job));
        let unfinished = self.jobs.iter().filter(|(_, record)| record.end.is_none());
        let jobs = own.into_iter().chain(unfinished).filter(|it| may_see(&Resource::Job(*it.0)));
        let of_jobs = jobs.flat_map(|(_, record)| {
            record.input_paths.iter().map(String::as_str).chain(shared(&record.spec.inputs))
        });
        let datasets = self.datasets.iter().filter(|it| may_see(&Resource::in_catalog(it.0)));
        let files = datasets.flat_map(|(_, entry)| &entry.dataset.files);
        let adopted = files.flat_map(DataFile::adopted_copies).map(|(_, copy)| copy.path.as_str());
        some_of(of_jobs.chain(adopted), REPLY_BYTES)
    }
}

/// What a job keeps of its inputs when it is committed.
pub(super) fn to_remember(inputs: &[Input]) -> Vec<String> {
    some_of(shared(inputs), REMEMBERED_BYTES)
}

fn shared(inputs: &[Input]) -> impl Iterator<Item = &str> {
    inputs.iter().filter_map(|input| match input {
        Input::File(DataFile { location: Location::Shared(file), .. }) => Some(file.path.as_str()),
        _ => None,
    })
}

/// As many paths as fit into `room`. One of each folder goes first, and of those the ones with the
/// names of jobs' outputs, since nothing but an earlier output is ever replaced.
fn some_of<'a>(paths: impl Iterator<Item = &'a str>, mut room: usize) -> Vec<String> {
    let (mut folders, mut ranks) = (BTreeSet::new(), [const { Vec::new() }; 3]);
    for path in paths {
        let (folder, name) = path.rsplit_once('/').unwrap_or(("", path));
        let is_output = name.starts_with("part-") || name.starts_with("variants.");
        ranks[if folders.insert(folder) { usize::from(!is_output) } else { 2 }].push(path);
    }
    let fits = |path: &&str| room.checked_sub(path.len() + 2).map(|left| room = left).is_some();
    ranks.into_iter().flatten().take_while(fits).map(String::from).collect()
}

#[cfg(test)]
mod tests {
    #[test]
    fn of_many_paths_one_in_each_folder_is_kept_and_outputs_first() {
        let paths = ["/a/1.bam", "/a/2.bam", "/b/1.bam", "/c/part-0"];
        assert_eq!(super::some_of(paths.into_iter(), 35), ["/c/part-0", "/a/1.bam", "/b/1.bam"]);
    }
}

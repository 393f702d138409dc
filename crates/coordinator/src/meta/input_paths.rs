//! Which files the cluster reads where they lie, so that `--overwrite` can spare them.

use crate::meta::{MetaState, output_name};
use sluice_protocol::{DataFile, Input, JobId, Location, Resource};
use std::collections::BTreeSet;

/// How much an output keeps of its input's paths, besides those that its client knew as delivered.
const REMEMBERED_BYTES: usize = 4 << 10;
const REPLY_BYTES: usize = 512 << 10;

impl MetaState {
    /// The answer to [`Request::InputPaths`](sluice_protocol::Request::InputPaths).
    pub(crate) fn input_paths(
        &self,
        job: Option<JobId>,
        destination: &str,
        may_see: impl Fn(&Resource) -> bool,
    ) -> Vec<String> {
        let output = job.filter(|job| may_see(&Resource::Job(*job)));
        let output = output.and_then(|job| self.datasets.get(&output_name(job)));
        let mut sure = output.map_or(Vec::new(), |entry| entry.input_paths.clone());
        let mut others = Vec::new();
        for (id, record) in self.jobs.iter().filter(|(_, record)| record.end.is_none()) {
            if may_see(&Resource::Job(*id)) {
                let delivered = &record.spec.delivered_inputs;
                if Some(*id) == job {
                    sure.extend(delivered.iter().cloned());
                }
                others.extend(delivered.iter().map(String::as_str));
                others.extend(shared(&record.spec.inputs));
            }
        }
        let is_doomed =
            |path: &&str| path.strip_prefix(destination).is_some_and(|rest| rest.starts_with('/'));
        let mut is_adopted_unseen = false;
        for (name, entry) in &self.datasets {
            let copies = entry.dataset.files.iter().flat_map(DataFile::adopted_copies);
            let mut paths = copies.map(|(_, copy)| copy.path.as_str());
            match may_see(&Resource::in_catalog(name)) {
                true => others.extend(paths),
                false => is_adopted_unseen = is_adopted_unseen || paths.any(|it| is_doomed(&it)),
            }
        }
        sure.extend(others.iter().copied().find(is_doomed).map(String::from));
        // She learns nothing of that data set but that it has a file in the place that she named.
        sure.extend(is_adopted_unseen.then(|| destination.to_owned()));
        sure.extend(some_of(others.into_iter(), REPLY_BYTES));
        sure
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

//! Which files the cluster reads where they lie, so that `--overwrite` can spare them.

use crate::files::file_index::folder_of;
use crate::{Entry, MetaState, output_name};
use rustc_hash::FxHashSet;
use sluice_protocol::{
    AdoptOptions, DataFile, FileKind, FileStamp, Input, JobId, Location, PlainFile, Resource,
};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};

/// How much an output keeps of its input's paths, besides those that its client knew as delivered.
const REMEMBERED_BYTES: usize = 4 << 10;
const REPLY_BYTES: usize = 512 << 10;

impl MetaState {
    /// The answer to [`Request::InputPaths`](sluice_protocol::Request::InputPaths). The leader is
    /// `adopting` these folders as data sets of these names, of which the catalog knows nothing yet.
    pub fn input_paths<'a>(
        &'a self,
        adopting: impl Iterator<Item = (&'a str, &'a str, &'a AdoptOptions)>,
        expect_workers: u32,
        job: Option<JobId>,
        destination: &str,
        doomed: &[FileStamp],
        may_see: impl Fn(&Resource) -> bool,
    ) -> Vec<String> {
        let output = job.filter(|job| may_see(&Resource::Job(*job)));
        let output = output.and_then(|job| self.datasets.get(&output_name(job)));
        let mut sure = output.map_or(Vec::new(), |entry| entry.input_paths.clone());
        let is_within =
            |path: &str| path.strip_prefix(destination).is_some_and(|rest| rest.starts_with('/'));
        let stamps = doomed.iter().map(|it| ((it.modified_ns, it.bytes, &*it.name), it.changed_ns));
        let stamps = BTreeMap::from_iter(stamps);
        // A copy can have its original's name, length and time of writing, but it was changed later.
        let is_doomed = |(bytes, file): (u64, &PlainFile)| {
            let name = file.path.rsplit('/').next().unwrap_or_default();
            let (modified_ns, own_ns) = file.stamp.numbers();
            let changed_ns = stamps.get(&(modified_ns, bytes, name));
            is_within(&file.path) || changed_ns.is_some_and(|it| own_ns <= *it)
        };
        let (mut others, mut is_read) = (Vec::new(), false);
        for (id, record) in self.jobs.iter().filter(|(_, record)| record.end.is_none()) {
            let (delivered, inputs) = (&record.spec.delivered_inputs, &record.spec.inputs);
            is_read |= delivered.iter().any(|it| is_within(it)) || shared(inputs).any(is_doomed);
            if may_see(&Resource::Job(*id)) {
                if Some(*id) == job {
                    sure.extend(delivered.iter().cloned());
                }
                others.extend(delivered.iter().map(String::as_str));
                others.extend(shared(inputs).map(|(_, file)| file.path.as_str()));
            }
        }
        let mut folders = FxHashSet::default();
        let lengths = BTreeSet::from_iter(doomed.iter().map(|file| file.bytes));
        for (name, entry) in &self.datasets {
            let is_seen = may_see(&Resource::in_catalog(name));
            for (bytes, copy) in entry.telling_copies(destination, &lengths) {
                is_read |= is_doomed((bytes, copy));
                if is_seen
                    && (!FileKind::Alignments.matches(&copy.path)
                        || folders.insert(folder_of(copy)))
                {
                    others.push(&copy.path);
                }
            }
        }
        let growing = self.datasets.iter().filter_map(|(name, entry)| {
            let adoption = entry.adoption.as_ref().filter(|_| entry.is_growing())?;
            Some((name.as_str(), adoption.folder.as_str(), &adoption.options))
        });
        for (name, folder, options) in adopting.chain(growing) {
            let is_of_kind = |kind: &FileKind| doomed.iter().any(|file| kind.matches(&file.name));
            if options.kind.as_ref().map_or(!doomed.is_empty(), is_of_kind) {
                is_read |= self.may_reach(folder, options, destination.as_ref(), expect_workers);
                // Only the client can follow links, and its notes show where they have led.
                sure.extend(may_see(&Resource::in_catalog(name)).then(|| format!("data:{name}")));
            }
        }
        sure.extend(others.iter().find(|it| is_within(it)).map(|it| it.to_string()));
        sure.extend(some_of(others.into_iter(), REPLY_BYTES));
        // Of what she may not see, she learns only that it has a file in the place that she named.
        sure.extend(is_read.then(|| destination.to_owned()));
        sure
    }

    /// Whether an adoption of `folder` may take files in the `destination`, by their paths alone.
    fn may_reach(
        &self,
        folder: &str,
        options: &AdoptOptions,
        destination: &Path,
        expect_workers: u32,
    ) -> bool {
        let steps = Path::new(folder).components();
        let folder = PathBuf::from_iter(steps.filter(|step| *step != Component::CurDir));
        let roots = self.workers.storage.values().flat_map(|storage| &storage.roots);
        let roots = roots.map(String::as_str).chain(folder.is_absolute().then_some("/"));
        let mut tops = BTreeSet::from_iter(roots.map(|root| Path::new(root).join(&folder)));
        // A worker that has never joined may have any root.
        let size = self.workers.size(expect_workers);
        let lacks_workers = size.is_none_or(|size| self.workers.storage.len() < size as usize);
        let may_be_it = |above: &&Path| {
            lacks_workers && folder.file_name().is_some() && above.ends_with(&folder)
        };
        tops.extend(destination.ancestors().filter(may_be_it).map(PathBuf::from));
        tops.iter().any(|top| match destination.strip_prefix(top) {
            Ok(below) if options.only.is_empty() => !options.is_flat || below == Path::new(""),
            Ok(below) => options.only.iter().any(|name| Path::new(name).starts_with(below)),
            Err(_) => top.starts_with(destination),
        })
    }
}

impl Entry {
    /// Those of its adopted copies that tell whether any lies in a `destination` whose files have these `lengths`,
    /// each after its own length. No job delivers alignments, so of those one in each folder shows where they all
    /// lie, and a cohort's others are not looked at.
    fn telling_copies(&self, destination: &str, lengths: &BTreeSet<u64>) -> Vec<(u64, &PlainFile)> {
        fn copies(file: &DataFile) -> impl Iterator<Item = (u64, &PlainFile)> {
            file.adopted_copies().map(|(_, copy)| (file.bytes, copy))
        }
        let mut telling = Vec::new();
        if self.totals().adopted > 0 {
            let (places, files) = (self.places(), &self.dataset.files);
            let one = |(folder, place): (&str, usize)| {
                copies(&files[place]).find(|(_, copy)| folder_of(copy) == folder)
            };
            telling.extend(places.of_unaligned().flat_map(|place| copies(&files[place])));
            for from in [destination, &format!("{destination}/")] {
                telling.extend(places.one_in_each_folder(from).next().and_then(one));
            }
            let mut path_bytes = 0;
            telling.extend(places.one_in_each_folder("").filter_map(one).take_while(
                |(_, copy)| {
                    path_bytes += copy.path.len();
                    path_bytes <= REPLY_BYTES
                },
            ));
            let alike = lengths.iter().flat_map(|bytes| places.of_length(*bytes));
            telling.extend(alike.flat_map(|place| copies(&files[place])));
        }
        // An unfinished job still reads the files that an edit has taken out.
        telling.extend(self.retired_files().flat_map(copies));
        telling
    }
}

/// What a job keeps of its inputs when it is committed.
pub(crate) fn to_remember(inputs: &[Input]) -> Vec<String> {
    some_of(shared(inputs).map(|(_, file)| file.path.as_str()), REMEMBERED_BYTES)
}

fn shared(inputs: &[Input]) -> impl Iterator<Item = (u64, &PlainFile)> {
    inputs.iter().filter_map(|input| match input {
        Input::File(DataFile { location: Location::Shared(file), bytes, .. }) => {
            Some((*bytes, file))
        }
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

//! Which files the cluster reads where they lie, so that `--overwrite` can spare them.

use crate::protocol::{DataFile, Input, Location, PlainFile};
use std::collections::BTreeSet;

const REMEMBERED_BYTES: usize = 4 << 10;

pub fn to_remember(inputs: &[Input]) -> Vec<String> {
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

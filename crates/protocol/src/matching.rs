//! The rules by which each line of a sample sheet means one thing, or is refused.
//!
//! A job, a relabel and a cohort in a folder all apply these, so none of them accepts a line that another finds unclear.

use crate::cautions::quoted;
use crate::{Sheet, name_hash, tails};
use std::collections::{HashMap, HashSet};

/// Fails if a path is the best match of two files, or of one and a dropped one: tomorrow's `barcode01.bam` may be another
/// person's. Each match is a path of the sheet and its file. `dropped` has the hashes of the dropped files' [`tails`].
pub fn check_one_file_each<'a>(
    matches: impl Iterator<Item = (&'a str, &'a str)>,
    dropped: &HashSet<u64>,
) -> Result<(), String> {
    let was_dropped = |path: &str| !dropped.is_empty() && dropped.contains(&name_hash(path));
    let mut taken = HashMap::new();
    for (path, file) in matches {
        // A file that has a dropped one's whole name is its replacement.
        let former = (was_dropped(path) && !was_dropped(file)).then_some("a dropped file");
        if let Some(other) = taken.insert(path, file).or(former) {
            let [path, other, file] = [path, other, file].map(quoted);
            return Err(format!(
                "the sample sheet names {path}, which is both {other} and {file}; give each a line of \
                 its own, with enough of its path to tell them apart, or rename one"
            ));
        }
    }
    Ok(())
}

/// The paths that match no file. Fails if one of them ends with a file's whole name, since the folders above that are not known.
pub fn unmatched_paths<'a, 'f>(
    paths: impl Iterator<Item = &'a String>,
    files: impl Iterator<Item = &'f str> + Clone,
    dropped: &HashSet<u64>,
) -> Result<Vec<&'a String>, String> {
    let names = HashSet::<_>::from_iter(files.clone());
    let matched = HashSet::<_>::from_iter(files.flat_map(tails));
    let unmatched = Vec::from_iter(paths.filter(|path| !matched.contains(path.as_str())));
    let doubtful = unmatched
        .iter()
        .filter(|path| !dropped.contains(&name_hash(path)))
        .find_map(|path| Some((*path, tails(path).skip(1).find(|tail| names.contains(tail))?)));
    doubtful.map_or(Ok(unmatched), |(path, name)| {
        let (path, name) = (quoted(path), quoted(name));
        Err(format!(
            "{name}: the sample sheet names {path}, which may or may not be this file; \
             name it as `sluice data ls` does, or leave that path out"
        ))
    })
}

/// What is wrong with some lines, and what to do.
pub type LineFault = (String, &'static str);

/// A sample sheet in either of its forms. An empty path or read group stands for any.
pub trait SheetLines {
    /// Whether a line has just this path.
    fn has_path(&self, path: &str) -> bool;
    /// The sample of the line that has just this path and this read group.
    fn line(&self, path: &str, group: &[u8]) -> Option<&str>;
    /// The read groups that are named together with just this path.
    fn groups_of(&self, path: &str) -> impl Iterator<Item = &[u8]>;

    /// Fails if a line with this path names a read group that is not `listed`.
    fn check_groups_exist(&self, path: &str, listed: &[&[u8]]) -> Result<(), LineFault> {
        let listed = HashSet::<_>::from_iter(listed.iter().copied());
        let Some(group) = self.groups_of(path).find(|group| !listed.contains(group)) else {
            return Ok(());
        };
        let group = group.escape_ascii();
        let problem =
            format!("it lacks read group {group}, which the sample sheet gives this file");
        Err((problem, "correct the sheet, or the header with samtools reheader"))
    }

    /// Fails if a line that is meant for this file misses its read groups, which have these IDs.
    fn check_groups(&self, file: &str, groups: &[&[u8]]) -> Result<(), LineFault> {
        let paths = Vec::from_iter(tails(file).filter(|tail| self.has_path(tail)));
        let own_line = |group: &[u8]| self.line(paths.first()?, group);
        let of_rest = own_line(b"").or(self.line("", b""));
        let is_unnamed = |group: &&[u8]| own_line(group).or(self.line("", group)).is_none();
        let has_unnamed = of_rest.is_none() && groups.iter().any(is_unnamed);
        let mut shorter = paths.iter().skip(1);
        if let Some(tail) =
            shorter.find(|tail| has_unnamed || self.groups_of(tail).next().is_some())
        {
            let problem = format!("the sample sheet also has a line for any {tail}");
            let advice = "write more of the path in that line, or give each group a line";
            return Err((problem, advice));
        }
        let is_taken_from = |own: &str, group: &[u8]| {
            own_line(group).is_none() && self.line("", group).is_some_and(|other| other != own)
        };
        if let Some((own, first)) = of_rest.zip(groups.first())
            && groups.iter().all(|group| is_taken_from(own, group))
        {
            let group = first.escape_ascii();
            let problem = format!(
                "the sample sheet names read group {group} in any file, which leaves {own} none of this one's groups"
            );
            return Err((problem, "name a file in that line too"));
        }
        paths.iter().try_for_each(|path| self.check_groups_exist(path, groups))?;
        let has_line =
            |group: &[u8]| paths.iter().chain(&[""]).any(|path| self.line(path, group).is_some());
        let unnamed = groups.iter().copied().filter(|group| !has_line(group));
        let unnamed = HashMap::<_, _>::from_iter(unnamed.map(|group| (folded(group), group)));
        let mut others = self.groups_of("").take_while(|_| !unnamed.is_empty());
        let alike = others.find_map(|other| Some((other, unnamed.get(&folded(other))?)));
        let Some((theirs, ours)) = alike else { return Ok(()) };
        let (theirs, ours) = (theirs.escape_ascii(), ours.escape_ascii());
        let problem = format!("it has read group {ours}, where the sample sheet has {theirs}");
        Err((problem, "correct the sheet, or give this group a line too"))
    }
}

impl SheetLines for Sheet {
    fn has_path(&self, path: &str) -> bool {
        self.0.contains_key(path)
    }

    fn line(&self, path: &str, group: &[u8]) -> Option<&str> {
        self.0.get(path)?.get(group).map(String::as_str)
    }

    fn groups_of(&self, path: &str) -> impl Iterator<Item = &[u8]> {
        let groups = self.0.get(path).into_iter().flat_map(|lines| lines.keys());
        groups.map(Vec::as_slice).filter(|group| !group.is_empty())
    }
}

/// A name in lower case, and with one sign for all punctuation.
fn folded(name: &[u8]) -> Vec<u8> {
    let is_sign = |byte: &u8| byte.is_ascii_punctuation() || *byte == b' ';
    name.iter().map(|byte| if is_sign(byte) { b'_' } else { byte.to_ascii_lowercase() }).collect()
}

//! Files that list samples: one name on each line, or PLINK's two columns.

use super::{BYTE_ORDER_MARK, open_text, unreadable};
use sluice_mapreduce::{Failure, Result};
use std::path::Path;

/// Reads the names of such a file, from the lines that are not blank.
///
/// A name may have spaces, but no tab. So two words are PLINK's family and sample here only under its titles, or if a
/// tab parts them. See also [`plinks_samples`].
pub fn read_names(path: &Path) -> Result<Vec<String>> {
    let mut text = String::new();
    open_text(path)?.read_to_string(&mut text).map_err(unreadable(path))?;
    let lines = text.trim_start_matches(BYTE_ORDER_MARK).split(['\n', '\r']);
    let mut lines = Vec::from_iter(lines.filter(|line| !line.trim().is_empty()));
    let titles =
        lines.first().map(|first| Vec::from_iter(first.split_whitespace())).unwrap_or_default();
    let column = match titles[..] {
        ["#FID" | "FID", "IID", ..] => Some(1),
        ["#IID", ..] => Some(0),
        _ => None,
    };
    lines.drain(..usize::from(column.is_some()));
    let has_two_cells = |line: &&str| line.split('\t').filter(|cell| !cell.is_empty()).count() == 2;
    let is_plinks = lines.iter().all(has_two_cells);
    let name = |line: &str| {
        let Some(column) = column.or(is_plinks.then_some(1)) else { return line.to_owned() };
        let cells = line.split(if line.contains('\t') { '\t' } else { ' ' });
        cells.filter(|cell| !cell.is_empty()).nth(column).unwrap_or(line).to_owned()
    };
    let names = Vec::from_iter(lines.into_iter().map(name));
    let is_empty = || Failure::Input(format!("{}: this file names no sample", path.display()));
    Some(names).filter(|names| !names.is_empty()).ok_or_else(is_empty)
}

fn two_words(line: &str) -> Option<(&str, &str)> {
    let mut words = line.split_whitespace();
    words.next().zip(words.next()).filter(|_| words.next().is_none())
}

/// The same file for whoever does not know the samples yet. Two words are also PLINK's columns if the family is `0` or
/// the sample's own name throughout, as PLINK makes it.
pub(super) fn read_unseen_names(path: &Path) -> Result<Vec<String>> {
    let lines = read_names(path)?;
    let own = |line: &String| {
        let (family, own) = two_words(line)?;
        (family == "0" || family == own).then(|| own.to_owned())
    };
    Ok(lines.iter().map(own).collect::<Option<_>>().unwrap_or(lines))
}

/// Reads some lines of two words as PLINK's columns, if none of them is a sample's name and some second word is.
pub fn plinks_samples<'a>(
    lines: &[&'a str],
    is_sample: impl Fn(&str) -> bool,
) -> Option<Vec<&'a str>> {
    let own = |line: &&'a str| Some(two_words(line).filter(|_| !is_sample(line))?.1);
    let names = lines.iter().map(own).collect::<Option<Vec<_>>>()?;
    names.iter().any(|name| is_sample(name)).then_some(names)
}

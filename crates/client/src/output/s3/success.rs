//! The text of `_SUCCESS`, by which an output on S3, or a copy of one, is shown to be whole.
//!
//! After a random line it has one for each object: its voucher, the length and the hash of each of its
//! pieces, and its name. Earlier releases wrote only the voucher. A copy may have other ETags, so its
//! objects are read if their vouchers do not fit.

use super::{MAX_OBJECTS, SUCCESS, voucher};
use crate::error::{Error, Result};
use crate::output::read_back::{Piece, read_in_steps};
use rayon::prelude::*;
use sluice_mapreduce::folder::is_hidden;
use sluice_protocol::{INDEX_EXTENSIONS, has_extension};
use sluice_storage::{Object, ObjectInfo, etag_of_chunks};
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

/// The line of an object.
pub(super) fn line(voucher: &str, name: &str, pieces: &[Piece]) -> String {
    let describe = |piece: &Piece| format!("{}:{}", piece.expected.bytes, piece.expected.hash);
    let pieces = Vec::from_iter(pieces.iter().map(describe)).join(",");
    format!("{voucher} {pieces} {}\n", name.escape_default())
}

pub(super) fn voucher_in(line: &str) -> &str {
    line.split(' ').next().unwrap_or(line)
}

/// Refuses an output unless it has each object that its `_SUCCESS` lists, unchanged, and none that would
/// pass for a further one. If no listing that covers the output is given, it is listed.
pub(crate) fn check_listed_whole(
    success: &ObjectInfo,
    listed: Option<&[ObjectInfo]>,
) -> Result<()> {
    let read = || Object::parse(&success.url)?.read(None, success.etag.clone());
    let text = if success.bytes > 0 { read()? } else { Vec::new() };
    let text = String::from_utf8_lossy(&text);
    let (mut lines, prefix) = (text.lines(), success.url.trim_end_matches(SUCCESS));
    // Other programs write one too.
    if !lines.next().is_some_and(crate::is_token) {
        return Ok(());
    }
    let vouchers = BTreeSet::from_iter(lines.clone().map(voucher_in));
    let described = lines.filter_map(|line| line.split_once(' ')?.1.split_once(' '));
    let pieces = BTreeMap::from_iter(described.map(|(pieces, name)| (name, pieces)));
    let own = listed.is_none().then(|| Object::parse(prefix)?.list(MAX_OBJECTS)).transpose()?;
    let objects = listed.or(own.as_deref()).unwrap_or_default().iter();
    let objects = Vec::from_iter(
        objects.filter_map(|object| Some((object.url.strip_prefix(prefix)?, object))),
    );

    let is_vouched = |name, etag| vouchers.contains(&*voucher(name, etag));
    let (mut found, mut others) = (Vec::new(), Vec::new());
    let judged = objects.par_iter().map(|&(name, object)| {
        // The ETag of an object that was copied in one go is that of its original's only chunk.
        let etags = [object.etag.clone(), etag_of_chunks(object.etag.iter())];
        let is_same = etags.into_iter().any(|etag| is_vouched(name, etag))
            || pieces
                .get(&*name.escape_default().to_string())
                .map_or(Ok(false), |pieces| has_pieces(object, pieces))?;
        Ok((name, is_same))
    });
    for (name, is_same) in judged.collect::<Result<Vec<_>>>()? {
        if is_same { &mut found } else { &mut others }.push(name);
    }
    let refuse = |why: String| {
        let advice =
            format!("deliver or copy it again, or remove {} to read it as it is", success.url);
        Err(Error::Local(format!("{prefix} is an output that {why}; {advice}")))
    };
    if let lacking @ 1.. = vouchers.len().saturating_sub(found.len()) {
        return refuse(format!(
            "lacks {lacking} of the objects that were delivered, or has others in their place that are not known to be the same"
        ));
    }
    let kinds = BTreeSet::from_iter(found.into_iter().flat_map(kinds_of));
    let is_alike = |name: &&str| {
        !is_hidden(name.as_ref())
            && !has_extension(name, &INDEX_EXTENSIONS)
            && kinds_of(name).any(|kind| kinds.contains(&kind))
    };
    match others.into_iter().find(is_alike) {
        Some(name) => {
            refuse(format!("was delivered without {name}, which may be left from an earlier one"))
        }
        None => Ok(()),
    }
}

/// What a file has in common with the others of its output: its folder with its extension, and with
/// its stem but for any number.
fn kinds_of(name: &str) -> impl Iterator<Item = PathBuf> {
    let path = Path::new(name);
    let stem = path.file_stem().unwrap_or_default().to_string_lossy();
    let stem = stem.trim_end_matches(|letter: char| letter.is_ascii_digit() || letter == '-');
    let extension = path.extension().map(|extension| format!("*.{}", extension.display()));
    [format!("{stem}*")].into_iter().chain(extension).map(|kind| path.with_file_name(kind))
}

/// Reads an object, unless its length already shows that it is not these pieces.
fn has_pieces(object: &ObjectInfo, pieces: &str) -> Result<bool> {
    let pieces = pieces.split(',').filter_map(|piece| piece.split_once(':'));
    let pieces = pieces.filter_map(|(bytes, hash)| Some((bytes.parse::<u64>().ok()?, hash)));
    if pieces.clone().map(|(bytes, _)| bytes).fold(0, u64::saturating_add) != object.bytes {
        return Ok(false);
    }
    let mut start = 0;
    for (bytes, hash) in pieces {
        if read_in_steps(object, start..start + bytes, |_| Ok(()))?.to_string() != hash {
            return Ok(false);
        }
        start += bytes;
    }
    Ok(true)
}

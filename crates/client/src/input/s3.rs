//! Input on S3: listed for the workers to read, or copied to this machine.

use crate::error::{Error, Result, at};
use crate::local_file::text;
use crate::output::read_back::holds;
use crate::output::s3::success::check_listed_whole;
use crate::output::s3::{
    changed_between, half_published, is_being_published, success_of, unless_refused,
};
use sluice_mapreduce::Arriving;
use sluice_mapreduce::folder::{HEAD_BYTES, RECEIPT, is_hidden, is_input, is_left_by_overwrite};
use sluice_protocol::{
    ContentHash, DataFile, FileKind, Location, PlainFile, Rendering, Subfolders,
};
use sluice_storage::{Download, Object, ObjectInfo, REQUESTS_AT_ONCE, is_s3};
use std::collections::HashSet;
use std::fs;
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use tempfile::NamedTempFile;

/// As many as a job may read.
const MAX_OBJECTS: usize = 500_000;

/// The objects that some URLs name. One that ends in a slash, or names no object, stands for the
/// objects below it that are [input](is_input).
fn list(urls: &[&Path], kind: &FileKind, subfolders: Subfolders) -> Result<Vec<ObjectInfo>> {
    use rayon::prelude::*;
    let find = |url: &&Path| {
        let url = text(url)?;
        let object = Object::parse(url)?;
        let may_be_object = !url.ends_with('/') && !object.is_bucket();
        let named = if may_be_object { object.find()? } else { None };
        let prefix = format!("{}/", url.trim_end_matches('/'));
        // Consoles, and some servers, show a folder as an empty object.
        if let Some(named) = named.clone().filter(|it| it.bytes > 0) {
            let below = unless_refused(object.list(2))?.unwrap_or_default();
            if let Some(other) = below.iter().find(|other| other.url.starts_with(&prefix)) {
                return Err(Error::Local(format!(
                    "{url} is both an object and the prefix of {}; write {prefix} for the objects \
                     below it, or give that one another name",
                    other.url
                )));
            }
            return Ok(vec![named]);
        }
        // An output may have a folder of its own, as that of Parquet has.
        let above = url.trim_end_matches('/').rsplit_once('/').map(|(above, _)| above);
        let above = above.filter(|_| !object.is_bucket());
        let find_success_above = || above.map_or(Ok(None), success_of);
        let success_above = find_success_above()?;
        let mut found = object.list(MAX_OBJECTS + 1)?;
        if found.len() > MAX_OBJECTS {
            return Err(Error::Local(format!("{url} has over {MAX_OBJECTS} objects; name fewer")));
        }
        // The pages of a listing are of different moments, and a delivery may have begun between them.
        let again = object.list(MAX_OBJECTS + 1)?;
        let is_read =
            |url: &str| url.strip_prefix(&prefix).is_none_or(|below| !is_hidden(below.as_ref()));
        let is_claimed = !found.is_empty() && above.map_or(Ok(false), is_being_published)?;
        let unended = half_published(&found).chain(half_published(&again)).find(|it| is_read(it));
        if let Some(folder) = unended.or(above.filter(|_| is_claimed)) {
            return Err(Error::Local(format!(
                "{folder} holds an output whose delivery has not ended; wait for that, or deliver it again with --overwrite. \
                 If the objects there are your own, remove {folder}/.sluice-* and {folder}/_PUBLISHING"
            )));
        }
        let tag = |success: &Option<ObjectInfo>| success.as_ref().map(ObjectInfo::stamp);
        let is_replaced = tag(&find_success_above()?) != tag(&success_above);
        let replaced = || above.filter(|_| is_replaced);
        if let Some(folder) = changed_between([&found, &again], is_read).or_else(replaced) {
            return Err(Error::Local(format!(
                "{folder} changed while it was listed; run again once it is complete"
            )));
        }
        if let Some(success) = success_above.filter(|_| !found.is_empty()) {
            check_listed_whole(&success, None)?;
        }
        if subfolders != Subfolders::Skip {
            found = without_previous_outputs(found, &prefix)?;
        }
        let is_wanted = |object: &&ObjectInfo| {
            let folder = Path::new(&object.url).parent().unwrap_or(prefix.as_ref());
            let is_top = folder == Path::new(&prefix);
            object.url.ends_with("/_SUCCESS")
                && (is_top || subfolders == Subfolders::Read && is_read(&folder.to_string_lossy()))
        };
        found
            .par_iter()
            .filter(is_wanted)
            .try_for_each(|success| check_listed_whole(success, Some(&found)))?;
        let listed = Vec::from_iter(found.iter().map(|it| PathBuf::from(&it.url)));
        let folders: HashSet<_> = listed.iter().flat_map(|it| it.ancestors().skip(1)).collect();
        found.retain(|object| object.bytes > 0 || !folders.contains(Path::new(&object.url)));
        let keep = |listed: ObjectInfo| {
            let Some(below) = listed.url.strip_prefix(&prefix) else { return Ok(None) };
            let head = || match listed.bytes.min(HEAD_BYTES) {
                0 => Ok(Vec::new()),
                bytes => Object::parse(&listed.url)?.read(Some(0..bytes), None),
            };
            // The listing drops the slash that ends the name of an empty folder, so that is not found.
            let is_kept = is_input(kind, subfolders, prefix.as_ref(), below.as_ref(), head)?
                && (listed.bytes > 0 || Object::parse(&listed.url)?.find()?.is_some());
            Ok(is_kept.then_some(listed))
        };
        let found = found.into_par_iter().map(keep).collect::<Result<Vec<_>>>()?;
        let found = Vec::from_iter(found.into_iter().flatten());
        match named {
            _ if !found.is_empty() => Ok(found),
            Some(empty) => Ok(vec![empty]),
            None => Err(Error::Local(format!(
                "{url} was not found, and has no objects below it that this job reads"
            ))),
        }
    };
    let found = urls.par_iter().map(find).collect::<Result<Vec<_>>>()?.concat();
    let mut seen = HashSet::new();
    match found.iter().find(|object| !seen.insert(&object.url)) {
        Some(twice) => Err(Error::Local(format!("{} is given twice; give it once", twice.url))),
        None => Ok(found),
    }
}

/// Leaves out the folders below a `prefix` that were [put aside](is_left_by_overwrite) before they were
/// copied to S3.
fn without_previous_outputs(mut objects: Vec<ObjectInfo>, prefix: &str) -> Result<Vec<ObjectInfo>> {
    let urls = HashSet::<&Path>::from_iter(objects.iter().map(|object| object.url.as_ref()));
    let folders = HashSet::<_>::from_iter(urls.iter().flat_map(|url| url.ancestors().skip(1)));
    let mut left = HashSet::new();
    for folder in folders.into_iter().filter(|folder| folder.as_os_str().len() > prefix.len()) {
        if is_left_by_overwrite(folder, || Ok(urls.contains(&*folder.join(RECEIPT))))? {
            left.insert(folder.to_owned());
        }
    }
    objects.retain(|object| !Path::new(&object.url).ancestors().any(|above| left.contains(above)));
    Ok(objects)
}

/// The objects that some URLs name, as a job's input.
pub(crate) fn input_files(
    urls: &[&Path],
    kind: &FileKind,
    subfolders: Subfolders,
) -> Result<Vec<DataFile>> {
    let file = |object: ObjectInfo| {
        let listed = PlainFile { path: object.url.clone(), stamp: object.stamp() };
        let location = Location::Shared(listed);
        DataFile::new(object.url, object.bytes, None, location)
    };
    Ok(list(urls, kind, subfolders)?.into_iter().map(file).collect())
}

/// An object whose copy is being made.
pub struct ArrivingObject {
    /// Its name, as `s3://bucket/key`.
    pub url: String,
    /// Its length.
    pub bytes: u64,
    /// Where the copy lies.
    pub path: PathBuf,
    /// The only way to read that.
    pub reader: Arriving,
}

/// Begins to copy the objects among these inputs into `folder`, which ends early if that is deleted. Also returns the
/// other inputs.
pub fn copy_objects<'a>(
    inputs: &'a [PathBuf],
    kind: &FileKind,
    subfolders: Subfolders,
    folder: &Path,
) -> Result<(Vec<ArrivingObject>, Vec<&'a Path>)> {
    let (urls, files): (Vec<_>, Vec<_>) =
        inputs.iter().map(PathBuf::as_path).partition(|input| is_s3(input));
    let mut objects = Vec::new();
    let mut downloads = Vec::new();
    for (number, object) in list(&urls, kind, subfolders)?.into_iter().enumerate() {
        let path = folder.join(format!("object-{number}"));
        fs::create_dir_all(folder).and_then(|()| fs::File::create(&path)).map_err(at(&path))?;
        let download = Arc::new(Download::new(object.clone(), &path)?);
        let ObjectInfo { url, bytes, .. } = object;
        objects.push(ArrivingObject { url, bytes, path, reader: download.clone() });
        downloads.push(download);
    }
    if !downloads.is_empty() {
        // This only saves time. Whoever reads a piece fetches it if need be, and hears of its failure.
        _ = std::thread::Builder::new().spawn(move || {
            Download::fetch_all(
                &Vec::from_iter(downloads.iter().map(Arc::as_ref)),
                REQUESTS_AT_ONCE,
            )
        });
    }
    Ok((objects, files))
}

/// A copy of an object in the user's cache, which is downloaded only if it is not there yet, or is
/// damaged.
pub fn cached_copy(url: &str) -> Result<PathBuf> {
    let cache = std::env::var_os("XDG_CACHE_HOME").map(PathBuf::from);
    let cache = cache.or_else(|| Some(std::env::home_dir()?.join(".cache")));
    let cache = cache.ok_or_else(|| Error::Local("set XDG_CACHE_HOME or HOME".into()))?;
    copy(&Object::parse(url)?.info()?, &cache.join("sluice/s3"))
}

/// Each version of an object gets a folder of its own, so that the copy can keep its name. Beside that
/// folder lies the hash of what was downloaded, without which no copy is used again.
fn copy(object: &ObjectInfo, folder: &Path) -> Result<PathBuf> {
    let folder = folder.join(ContentHash::of(format!("{object:?}").as_bytes()).to_string());
    let path = folder.join(object.url.rsplit('/').next().unwrap_or_default());
    let hash_path = folder.with_extension("hash");
    let hash = fs::read(&hash_path).ok().and_then(|it| it.try_into().ok()).map(ContentHash);
    let expected = hash.map(|hash| Rendering { bytes: object.bytes, hash });
    if expected.is_some_and(|content| holds(&path, content)) {
        return Ok(path);
    }
    let made = fs::create_dir_all(&folder).and_then(|()| NamedTempFile::new_in(&folder));
    let file = made.map_err(at(&folder))?;
    let download = Download::new(object.clone(), file.path())?;
    Download::fetch_all(&[&download], REQUESTS_AT_ONCE)?;
    let content = Rendering { bytes: object.bytes, hash: download.finish()? };
    fs::write(&hash_path, content.hash.0).map_err(at(&hash_path))?;
    put_in_place(file, &path, content).map_err(at(&path))?;
    Ok(path)
}

/// Gives a download its name, unless a sound copy has that by now. Another command may be reading
/// that copy, and would take its replacement for a change. A lock would let a paused command hold
/// up all others.
fn put_in_place(download: NamedTempFile, path: &Path, content: Rendering) -> io::Result<()> {
    download.as_file().sync_all()?;
    let Err(refused) = download.persist_noclobber(path) else { return Ok(()) };
    let is_sound = || holds(path, content);
    let inode = || path.metadata().ok().map(|it| it.ino());
    // Another command may replace a damaged copy while this one reads it.
    let first = inode();
    if !(is_sound() || inode() != first && is_sound()) {
        refused.file.persist(path)?;
    }
    Ok(())
}

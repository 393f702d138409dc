//! Publishes an output under a prefix on S3, which cannot rename a folder.
//!
//! Every file is a multipart upload, and so is invisible until all files are written. The client
//! then takes the prefix's [`Claim`], completes the uploads, and that of `_SUCCESS` last. Each object
//! is whole if it exists, and the output is whole if `_SUCCESS` exists.
//!
//! A command may be paused at any point, and lose its claim. So each delivery records its uploads in
//! its scratch folder, and whoever takes the claim discards those of all others: they can then write
//! nothing. A command deletes only the very objects that it listed while it held the claim, by their
//! ETags, and no two `_SUCCESS` have the same. Other objects may, so their deletions also
//! [expire](crate::s3_deletion).
//!
//! An object is known as Sluice's by a mark in its metadata. Some tools keep the metadata of an object
//! that they edit, so `_SUCCESS` also vouches for the ETag of each.

use crate::error::{Error, Result};
use crate::marks::not_ours;
use crate::s3_claim::Claim;
use crate::s3_deletion;
use rayon::prelude::*;
use sluice_protocol::{ContentHash, MultipartUpload, STAGING_PREFIX, Secret};
use sluice_storage::{Object, ObjectInfo};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

const SUCCESS: &str = "_SUCCESS";
/// Exists only while the uploads are being completed, and keeps two clients from doing so at once.
const CLAIM: &str = "_PUBLISHING";
/// In a scratch folder, the object that is there for as long as nobody has discarded its uploads.
const INTACT: &str = "intact";
/// There too, the objects that list the uploads.
const RECORD_PREFIX: &str = "uploads-";
/// A prefix with more objects than this is no earlier output, and is not overwritten.
const MAX_OBJECTS: usize = 200_000;

/// The uploads of an unpublished output. If it is dropped, they are discarded.
pub(crate) struct S3Output {
    prefix: Object,
    scratch: Object,
    overwrite: bool,
    /// By the file's name within the output.
    uploads: BTreeMap<String, Upload>,
    has_begun: bool,
}

struct Upload {
    object: Object,
    id: Secret,
    etags: BTreeMap<u32, String>,
}

/// What lies under the prefix.
#[derive(Default)]
struct Contents {
    /// What earlier deliveries have published, by name.
    files: BTreeMap<String, ObjectInfo>,
    /// The URLs in the scratch folder of each other delivery, by that folder's name.
    rivals: BTreeMap<String, Vec<String>>,
}

/// The record of some uploads: the id of each, by the file's name.
type Record = BTreeMap<String, String>;

impl S3Output {
    /// Checks that the prefix is free, or may be overwritten.
    pub fn new(url: &str, overwrite: bool) -> Result<S3Output> {
        let prefix = Object::parse(url)?;
        let scratch = prefix.join(&format!("{STAGING_PREFIX}{}", crate::new_token()))?;
        let output =
            S3Output { prefix, scratch, overwrite, uploads: BTreeMap::new(), has_begun: false };
        if output.prefix.is_bucket() {
            return Err(output.refuse("is a whole bucket; name a prefix inside it"));
        }
        output.contents(overwrite)?;
        Ok(output)
    }

    /// Checks that the user may write there, and leaves nothing.
    pub fn try_writing(&self) -> Result<()> {
        Ok(self.scratch.abort_upload(&self.scratch.begin_upload("trial")?)?)
    }

    /// Refuses a file whose name has a meaning of its own under the prefix.
    pub fn check_name(&self, name: &str) -> Result<()> {
        let top = name.split('/').next().unwrap_or(name);
        if [SUCCESS, CLAIM].contains(&top) || is_scratch(top) {
            return Err(self.refuse(&format!(
                "cannot take a file named {name}, since Sluice needs that name there; deliver to a \
                 folder, or drop the file from the data set"
            )));
        }
        Ok(())
    }

    /// Begins the uploads of files that have these names.
    pub fn begin(&mut self, files: Vec<String>) -> Result<Vec<(String, MultipartUpload)>> {
        files.iter().try_for_each(|name| self.check_name(name))?;
        self.begin_any(files)
    }

    fn begin_any(&mut self, files: Vec<String>) -> Result<Vec<(String, MultipartUpload)>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.scratch.join(INTACT)?.write(Vec::new())?;
        }
        let begin = |name: String| {
            let object = self.prefix.join(&name)?;
            let id = object.begin_upload(&mark(&name))?;
            Ok((name, Upload { object, id, etags: BTreeMap::new() }))
        };
        let begun: Vec<Result<_>> = files.into_par_iter().map(begin).collect();
        // All that did begin are noted before any error is returned, so that they are discarded.
        let mut describe = |(name, upload): (String, Upload)| {
            let described = MultipartUpload {
                url: upload.object.url(),
                id: upload.id.clone(),
                scratch: self.scratch.url(),
                key: Secret(crate::new_token()),
            };
            self.uploads.insert(name.clone(), upload);
            (name, described)
        };
        let begun = Vec::from_iter(begun.into_iter().map(|it| it.map(&mut describe)));
        let begun = begun.into_iter().collect::<Result<Vec<_>>>()?;
        let record = Record::from_iter(begun.iter().map(|it| (it.0.clone(), it.1.id.0.clone())));
        if !record.is_empty() {
            let text = toml::to_string(&record).map_err(|it| Error::Local(it.to_string()))?;
            let name = format!("{RECORD_PREFIX}{}", self.uploads.len());
            self.scratch.join(&name)?.write(text.into())?;
        }
        Ok(begun)
    }

    /// Whether the output has a file of this name.
    pub fn has(&self, name: &str) -> bool {
        self.uploads.contains_key(name)
    }

    /// Notes the ETags of some of a file's chunks.
    pub fn record(&mut self, name: &str, chunks: Vec<(u32, String)>) {
        self.uploads.entry(name.into()).and_modify(|upload| upload.etags.extend(chunks));
    }

    /// Makes the output appear. The files in `first`, such as an index, appear before the others.
    pub fn publish(&mut self, first: &BTreeSet<String>) -> Result<()> {
        let is_whole = |upload: &Upload| {
            !upload.etags.is_empty() && upload.etags.keys().zip(0..).all(|(it, due)| *it == due)
        };
        if let Some((name, _)) = self.uploads.iter().find(|(_, upload)| !is_whole(upload)) {
            return Err(Error::InvalidReply(format!("a chunk of {name} was never written")));
        }
        let (_, success) = self.begin_any(vec![SUCCESS.into()])?.remove(0);
        let claim = Claim::take(self.prefix.join(CLAIM)?, self.overwrite)?.ok_or_else(|| {
            self.refuse(
                "is being written by another command, or was when that died; choose another \
                 prefix, or pass --overwrite",
            )
        })?;
        claim.hold(|| self.replace_objects(&claim, first, success))?;
        self.uploads.clear();
        Ok(())
    }

    fn replace_objects(
        &self,
        claim: &Claim,
        first: &BTreeSet<String>,
        success: MultipartUpload,
    ) -> Result<()> {
        let mut old = self.contents(self.overwrite)?;
        self.check_turn(claim)?;
        if !old.rivals.is_empty() {
            old.rivals.iter().try_for_each(|(folder, urls)| self.discard(folder, urls))?;
            // One of them may have completed an upload until now.
            old = self.contents(self.overwrite)?;
        }
        // The others are replaced by uploads, which a successor can stop more surely than a deletion.
        old.files.retain(|name, _| name == SUCCESS || !self.has(name));
        self.remove(claim, old.files)?;

        self.complete(claim, first, success).or_else(|error| {
            self.check_turn(claim)?;
            // Otherwise an unanswered request could still make `_SUCCESS` appear.
            let left = self.abort_uploads().and_then(|()| self.contents(true));
            let _ = left.and_then(|left| self.remove(claim, left.files));
            Err(error)
        })
    }

    /// Makes the objects appear, and then `_SUCCESS`, whose first line is random.
    fn complete(
        &self,
        claim: &Claim,
        first: &BTreeSet<String>,
        success: MultipartUpload,
    ) -> Result<()> {
        let complete = |(name, Upload { object, id, etags }): (&String, &Upload)| {
            object.complete_upload(id, etags.values().cloned().collect())?;
            Ok(voucher(name, &object.info()?) + "\n")
        };
        let mut text = crate::new_token() + "\n";
        for is_first in [true, false] {
            self.check_turn(claim)?;
            let is_due = |name: &String| name != SUCCESS && first.contains(name) == is_first;
            let due = self.uploads.par_iter().filter(|(name, _)| is_due(name));
            text += &due.map(complete).collect::<Result<String>>()?;
        }
        let chunks = sluice_storage::upload(text.as_bytes(), text.len() as u64, success)?.chunks;
        self.check_turn(claim)?;
        let Upload { object, id, .. } = &self.uploads[SUCCESS];
        Ok(object.complete_upload(id, chunks.into_iter().map(|(_, etag)| etag).collect())?)
    }

    fn abort_uploads(&self) -> Result<()> {
        Ok(self.uploads.par_iter().try_for_each(|(_, it)| it.object.abort_upload(&it.id))?)
    }

    /// Fails if another command has ever taken the claim from this one, or discarded its uploads.
    fn check_turn(&self, claim: &Claim) -> Result<()> {
        if claim.is_held()? && self.scratch.join(INTACT)?.find()?.is_some() {
            return Ok(());
        }
        Err(self
            .refuse("was taken by another command meanwhile; deliver again, or to another prefix"))
    }

    /// Deletes objects that were listed under this claim, `_SUCCESS` first.
    fn remove(&self, claim: &Claim, mut files: BTreeMap<String, ObjectInfo>) -> Result<()> {
        if let Some(success) = files.remove(SUCCESS) {
            self.check_turn(claim)?;
            Object::delete_unchanged(&success)?;
        }
        s3_deletion::delete(&self.scratch, files.into_values().collect(), || self.check_turn(claim))
    }

    /// Ends the delivery that has this scratch folder, whether its command is dead or not.
    fn discard(&self, folder: &str, urls: &[String]) -> Result<()> {
        let scratch = self.prefix.join(folder)?;
        scratch.delete([scratch.join(INTACT)?.url()])?;
        let records = format!("{}/{RECORD_PREFIX}", scratch.url());
        for url in urls.iter().filter(|url| url.starts_with(&records)) {
            let Some((_, text)) = Object::parse(url)?.read_if_there()? else { continue };
            let record: Record =
                toml::from_str(&String::from_utf8_lossy(&text)).unwrap_or_default();
            let abort =
                |(name, id): (String, _)| self.prefix.join(&name)?.abort_upload(&Secret(id));
            record.into_par_iter().try_for_each(abort)?;
        }
        s3_deletion::wait_for(&self.scratch, urls)?;
        Ok(scratch.delete(urls.iter().cloned())?)
    }

    /// Lists the prefix, and refuses if publishing may not replace what is there.
    fn contents(&self, overwrite: bool) -> Result<Contents> {
        let (base, listed) = (self.prefix.url() + "/", self.prefix.list(MAX_OBJECTS)?);
        if listed.len() == MAX_OBJECTS {
            return Err(self.refuse("holds very many objects; choose another prefix"));
        }
        // Consoles, and some servers, show a folder as an empty object.
        let folders = listed.iter().flat_map(|it| Path::new(&it.url).ancestors().skip(1));
        let (folders, mut contents) = (BTreeSet::from_iter(folders), Contents::default());
        for object in
            listed.iter().filter(|it| it.bytes > 0 || !folders.contains(Path::new(&it.url)))
        {
            let Some(name) = object.url.strip_prefix(&base) else { continue };
            let top = name.split('/').next().unwrap_or(name);
            if !is_scratch(top) && name != CLAIM {
                contents.files.insert(name.into(), object.clone());
            } else if name != top && !object.url.starts_with(&self.scratch.url()) {
                contents.rivals.entry(top.into()).or_default().push(object.url.clone());
            }
        }
        if !contents.files.is_empty() && !overwrite {
            return Err(self
                .refuse("is not empty; choose another prefix, or pass --overwrite to replace it"));
        }
        let vouchers = contents.files.get(SUCCESS).map_or(Ok(BTreeSet::new()), read_vouchers)?;
        contents.files.par_iter().try_for_each(|(name, object)| {
            let is_edited = !vouchers.is_empty()
                && name != SUCCESS
                && !vouchers.contains(&voucher(name, object));
            match is_edited || self.prefix.join(name)?.lacks_mark(&mark(name))? {
                true => Err(self.refuse(&not_ours(&object.url))),
                false => Ok(()),
            }
        })?;
        Ok(contents)
    }

    fn refuse(&self, why: &str) -> Error {
        Error::Local(format!("the output prefix {} {why}", self.prefix.url()))
    }
}

/// What a delivered object has among its metadata. A copy under another name is its user's own.
fn mark(name: &str) -> String {
    ContentHash::of(name.as_bytes()).to_string()
}

/// The line of `_SUCCESS` that stands for an object's content.
fn voucher(name: &str, object: &ObjectInfo) -> String {
    // Some stores quote an ETag in a header, but not in a listing.
    let etag = object.etag.as_deref().unwrap_or_default().trim_matches('"');
    ContentHash::of(format!("{etag} {name}").as_bytes()).to_string()
}

/// There are none if another command has replaced `_SUCCESS` since it was listed.
fn read_vouchers(success: &ObjectInfo) -> Result<BTreeSet<String>> {
    let found = Object::parse(&success.url)?.read_if_there()?;
    let (_, text) = found.filter(|it| it.0.etag == success.etag).unzip();
    let text = String::from_utf8(text.unwrap_or_default()).unwrap_or_default();
    Ok(text.lines().skip(1).map(String::from).collect())
}

fn is_scratch(name: &str) -> bool {
    name.strip_prefix(STAGING_PREFIX).is_some_and(crate::is_token)
}

impl Drop for S3Output {
    fn drop(&mut self) {
        // If S3 cannot be reached, the first failure ends this, and the records stay for the next
        // delivery.
        if self.abort_uploads().is_ok()
            && self.has_begun
            && let Ok(fragments) = self.scratch.list(MAX_OBJECTS)
        {
            let urls = fragments.into_iter().map(|fragment| fragment.url);
            let _ = self.scratch.delete(urls.filter(|url| s3_deletion::expiry(url).is_none()));
        }
    }
}

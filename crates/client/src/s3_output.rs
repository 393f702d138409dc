//! Publishes an output under a prefix on S3, which cannot rename a folder.
//!
//! Every file is a multipart upload, and so is invisible until all files are written. The client
//! then claims the prefix with a conditional write, completes the uploads, and writes `_SUCCESS`
//! last. Each object is whole if it exists, and the output is whole if `_SUCCESS` exists.

use crate::error::{Error, Result};
use rayon::prelude::*;
use sluice_protocol::{MultipartUpload, STAGING_PREFIX, Secret};
use sluice_storage::Object;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

const SUCCESS: &str = "_SUCCESS";
/// Exists only while the uploads are being completed, and keeps two clients from doing so at once.
const CLAIM: &str = "_PUBLISHING";
/// A command that may overwrite takes a claim that lasts this long for that of a dead one.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(60);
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
        output.old_objects()?;
        Ok(output)
    }

    /// Checks that the user may write there, and leaves nothing.
    pub fn try_writing(&self) -> Result<()> {
        Ok(self.scratch.abort_upload(&self.scratch.begin_upload()?)?)
    }

    /// Begins the uploads of files that have these names.
    pub fn begin(&mut self, files: Vec<String>) -> Result<Vec<(String, MultipartUpload)>> {
        self.has_begun = true;
        let begin = |name: String| {
            let object = self.prefix.join(&name)?;
            let id = object.begin_upload()?;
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
        Vec::from_iter(begun.into_iter().map(|it| it.map(&mut describe))).into_iter().collect()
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
        let (claim, success) = (self.prefix.join(CLAIM)?, self.prefix.join(SUCCESS)?);
        let began = Instant::now();
        while !claim.create()? && began.elapsed() < CLAIM_TIMEOUT {
            if !self.overwrite {
                return Err(self.refuse(
                    "is being written by another command, or was when that died; choose another \
                     prefix, or pass --overwrite",
                ));
            }
            std::thread::sleep(CLAIM_TIMEOUT / 100);
        }
        let published = self.replace_objects(first, &success).and_then(|()| {
            self.uploads.clear();
            Ok(success.write(Vec::new())?)
        });
        let released = self.prefix.delete([claim.url()]);
        published.and(released.map_err(Error::from))
    }

    fn replace_objects(&self, first: &BTreeSet<String>, success: &Object) -> Result<()> {
        let old = self.old_objects()?;
        if !old.is_empty() {
            self.prefix.delete([success.url()])?;
            self.prefix.delete(old)?;
        }
        let complete = |(name, upload): (&String, &Upload)| {
            if upload.etags.is_empty() || !upload.etags.keys().zip(0..).all(|(it, due)| *it == due)
            {
                return Err(Error::InvalidReply(format!("a chunk of {name} was never written")));
            }
            Ok(upload
                .object
                .complete_upload(&upload.id, upload.etags.values().cloned().collect())?)
        };
        let completed = [true, false].into_iter().try_for_each(|goes_first| {
            let uploads = self.uploads.par_iter();
            uploads.filter(|(name, _)| first.contains(*name) == goes_first).try_for_each(complete)
        });
        completed.inspect_err(|_| {
            let _ = self.prefix.delete(self.uploads.values().map(|upload| upload.object.url()));
        })
    }

    /// The objects under the prefix that publishing would replace, if it may.
    fn old_objects(&self) -> Result<Vec<String>> {
        let (base, listed) = (self.prefix.url() + "/", self.prefix.list(MAX_OBJECTS)?);
        if listed.len() == MAX_OBJECTS {
            return Err(self.refuse("holds very many objects; choose another prefix"));
        }
        let is_old = |url: &String| {
            let name = url.strip_prefix(&base);
            name.is_some_and(|name| !name.starts_with(STAGING_PREFIX) && name != CLAIM)
        };
        let old = Vec::from_iter(listed.into_iter().map(|it| it.url).filter(is_old));
        if !old.is_empty() && !self.overwrite {
            return Err(self
                .refuse("is not empty; choose another prefix, or pass --overwrite to replace it"));
        }
        Ok(old)
    }

    fn refuse(&self, why: &str) -> Error {
        Error::Local(format!("the output prefix {} {why}", self.prefix.url()))
    }
}

impl Drop for S3Output {
    fn drop(&mut self) {
        // If S3 cannot be reached, the first failure ends this.
        let abort = |(_, upload): (_, &Upload)| upload.object.abort_upload(&upload.id);
        let _ = self.uploads.par_iter().try_for_each(abort);
        if self.has_begun
            && let Ok(fragments) = self.scratch.list(MAX_OBJECTS)
        {
            let _ = self.scratch.delete(fragments.into_iter().map(|fragment| fragment.url));
        }
    }
}

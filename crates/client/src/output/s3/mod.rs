//! Publishes an output under a prefix on S3, which cannot rename a folder.
//!
//! Every file is a multipart upload, and so is invisible until all files are written. The client
//! then takes the prefix's [`Claim`], completes the uploads, and that of `_SUCCESS` last. Each object
//! is whole if it exists, and the output is whole if `_SUCCESS` exists.
//!
//! A delivery that fails deletes nothing for it. Old objects that no new one replaces go only once all
//! new ones are there, and if none has changed, the old output gets its `_SUCCESS` back.
//!
//! A command may be paused at any point, and lose its claim. So each delivery records its uploads in
//! its scratch folder, and whoever takes the claim discards those of all others: they can then write
//! nothing. A command deletes only the very objects that it listed while it held the claim, by their
//! ETags, and no two `_SUCCESS` have the same. Other objects may, so their deletions also
//! [expire](crate::output::s3::deletion).
//!
//! An object is replaced only if it has Sluice's mark in its metadata, and a *voucher* for its ETag,
//! since some tools keep the metadata of an object that they edit. The vouchers are in `_SUCCESS`.
//! While there is none they are in a scratch folder, where they are put before any object changes,
//! and from which the next delivery takes them over. Each is also a tag of its object, in case a user
//! removes `_SUCCESS`. The store itself checks that what it replaces still has that ETag.
//!
//! Some stores do not, so one is tried before anything on it is replaced. If it keeps no versions
//! either, a write at the last moment would be lost, and the user must allow that.

pub(crate) mod claim;
pub(crate) mod deletion;
pub(crate) mod object_size;
pub(crate) mod success;

use crate::error::{Error, Result};
use crate::output::folder::marks::not_ours;
use crate::output::read_back::Piece;
use crate::output::s3::claim::Claim;
use rayon::prelude::*;
use sluice_protocol::{ContentHash, Failure, MultipartUpload, STAGING_PREFIX, Secret};
use sluice_storage::{Object, ObjectInfo, etag_of_chunks};
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

const SUCCESS: &str = "_SUCCESS";
/// Exists only while the uploads are being completed, and keeps two clients from doing so at once.
const CLAIM: &str = "_PUBLISHING";
/// In a scratch folder, the object that is there for as long as nobody has discarded its uploads.
const INTACT: &str = "intact";
/// There too, the objects that list the uploads.
const RECORD_PREFIX: &str = "uploads-";
/// The objects that name the files whose uploads are about to be begun. Such a plan is *open* until
/// a record with its number lists every upload that may have come of it.
const PLAN_PREFIX: &str = "beginning-";
/// The object on which the store's conditions are tried.
const TRIAL: &str = "trial";
/// The objects that hold vouchers.
const VOUCHERS_PREFIX: &str = "vouchers-";
/// Those of a delivery that had no output to replace. What it leaves when it fails is none either.
const FIRST_VOUCHERS_PREFIX: &str = "vouchers-first-";
/// How often a prefix is listed before an object is taken to have no voucher.
const MAX_LOOKS: usize = 4;
/// A prefix with more objects than this is no earlier output, and is not overwritten.
const MAX_OBJECTS: usize = 200_000;

/// The uploads of an unpublished output. If it is dropped, they are discarded.
pub(crate) struct S3Output {
    prefix: Object,
    scratch: Object,
    overwrite: bool,
    allows_unguarded: bool,
    /// Whether the prefix held an output when this one was begun.
    is_occupied: bool,
    /// By the file's name within the output.
    uploads: BTreeMap<String, Upload>,
    /// The chunks that the store has listed in each upload that was taken over, by the upload's id.
    inherited: BTreeMap<String, BTreeMap<u32, String>>,
    has_begun: bool,
    /// Whether there may be objects for which only the scratch folder vouches.
    keeps_vouchers: bool,
    /// The URLs of the plans under which an unanswered request may have begun an upload.
    open_plans: Vec<String>,
    is_spoiled: AtomicBool,
    /// Whether this very command has tried before.
    is_retry: bool,
}

struct Upload {
    object: Object,
    id: Secret,
    etags: BTreeMap<u32, String>,
    pieces: Vec<Piece>,
}

/// What lies under the prefix.
#[derive(Default)]
struct Contents {
    /// What earlier deliveries have published, by name.
    files: BTreeMap<String, ObjectInfo>,
    /// The URLs in the scratch folder of each other delivery, by that folder's name.
    rivals: BTreeMap<String, Vec<String>>,
    /// All that were found, also for objects that have yet to appear.
    vouchers: BTreeSet<String>,
    /// What `_SUCCESS` says after its first line.
    success: Option<String>,
    is_claimed: bool,
}

/// The record of some uploads: the id of each, by the file's name.
type Record = BTreeMap<String, String>;

impl S3Output {
    /// Checks that the prefix is free, or may be overwritten.
    pub fn new(url: &str, overwrite: bool, allows_unguarded: bool) -> Result<S3Output> {
        let prefix = Object::parse(url)?;
        let scratch = prefix.join(&format!("{STAGING_PREFIX}{}", crate::new_token()))?;
        let (uploads, has_begun, keeps_vouchers, open_plans) = Default::default();
        let mut output = S3Output {
            prefix,
            scratch,
            overwrite,
            allows_unguarded,
            is_occupied: false,
            uploads,
            inherited: BTreeMap::new(),
            has_begun,
            keeps_vouchers,
            open_plans,
            is_spoiled: false.into(),
            is_retry: false,
        };
        if output.prefix.is_bucket() {
            return Err(output.refuse("is a whole bucket; name a prefix inside it"));
        }
        let contents = output.contents(overwrite)?;
        output.is_occupied = !contents.files.is_empty();
        if output.is_occupied && contents.is_claimed && !overwrite {
            return Err(output.occupied());
        }
        Ok(output)
    }

    /// Whether publishing has failed only because an upload was discarded: by a rival that has lost,
    /// or by the store, as Amazon does if its name is deleted meanwhile.
    pub fn is_spoiled(&self) -> bool {
        self.is_spoiled.load(SeqCst)
    }

    /// Discards the uploads, for the same files to be written again.
    pub fn begin_again(self) -> Result<S3Output> {
        let S3Output { overwrite, allows_unguarded, .. } = self;
        let url = self.prefix.url();
        drop(self);
        let mut again = S3Output::new(&url, overwrite, allows_unguarded)?;
        again.is_retry = true;
        Ok(again)
    }

    /// Checks that the user may write there, and leaves nothing.
    pub fn try_writing(&self) -> Result<()> {
        Ok(self.scratch.abort_upload(&self.scratch.begin_upload("trial")?.0)?)
    }

    /// Checks that the store can guard what is there, and leaves nothing.
    pub fn try_overwriting(&self) -> Result<()> {
        if self.is_occupied { self.check_store() } else { Ok(()) }
    }

    fn check_store(&self) -> Result<()> {
        let trial = self.scratch.join(TRIAL)?;
        // A delivery that wins the prefix meanwhile clears the trial away, and so may spoil it once.
        if self.allows_unguarded || matches!(trial.is_guarded(), Ok(true)) || trial.is_guarded()? {
            return Ok(());
        }
        Err(self.refuse(
            "is on a store that neither heeds conditions nor keeps versions, so --overwrite could \
             destroy an object that someone writes there meanwhile; turn on the bucket's \
             versioning, choose another prefix, or pass --allow-unguarded if nobody else writes there",
        ))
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

    /// Makes a killed client's uploads this delivery's own, and returns those that the store still has.
    /// Their fragments stay in that client's scratch folder, which goes when this one wins the prefix.
    pub fn take_over(
        &mut self,
        uploads: Vec<(String, MultipartUpload)>,
    ) -> Result<Vec<(String, MultipartUpload)>> {
        let list = |(name, upload): (String, MultipartUpload)| {
            let object = self.prefix.join(&name).ok()?;
            Some((object.chunks(&upload.id).ok()?, object, name, upload))
        };
        let found: Vec<_> = uploads.into_par_iter().filter_map(list).collect();
        let (round, mut record, mut taken) = (self.uploads.len(), Record::new(), Vec::new());
        for (chunks, object, name, upload) in found {
            let id = upload.id.clone();
            record.insert(name.clone(), id.0.clone());
            self.inherited.insert(id.0.clone(), chunks);
            self.uploads.insert(
                name.clone(),
                Upload { object, id, etags: BTreeMap::new(), pieces: Vec::new() },
            );
            taken.push((name, upload));
        }
        self.write_record(&format!("{RECORD_PREFIX}{round}"), record).map(|()| taken)
    }

    /// Whether an upload that was taken over has these chunks.
    pub fn has_chunks(&self, upload: &MultipartUpload, chunks: &[(u32, String)]) -> bool {
        let Some(listed) = self.inherited.get(&upload.id.0) else { return false };
        chunks.iter().all(|(number, etag)| {
            listed
                .get(number)
                .is_some_and(|found| found.trim_matches('"') == etag.trim_matches('"'))
        })
    }

    fn begin_any(&mut self, files: Vec<String>) -> Result<Vec<(String, MultipartUpload)>> {
        if !std::mem::replace(&mut self.has_begun, true) {
            self.scratch.join(INTACT)?.write(Vec::new())?;
        }
        let round = self.uploads.len();
        let plan = files.iter().map(|name| (name.clone(), String::new()));
        let plan_name = format!("{PLAN_PREFIX}{round}");
        self.write_record(&plan_name, plan.collect())?;
        let is_in_doubt = AtomicBool::new(false);
        let begin = |name: String| {
            let object = self.prefix.join(&name)?;
            let begun = object.begin_upload(&mark(&name));
            is_in_doubt.fetch_or(!matches!(begun, Ok((_, false))), SeqCst);
            Ok((name, Upload { object, id: begun?.0, etags: BTreeMap::new(), pieces: Vec::new() }))
        };
        let begun: Vec<Result<_>> = files.into_par_iter().map(begin).collect();
        let is_open = is_in_doubt.into_inner();
        if is_open {
            self.open_plans.push(self.scratch.join(&plan_name)?.url());
        }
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
        let suffix = if is_open { "-partial" } else { "" };
        self.write_record(&format!("{RECORD_PREFIX}{round}{suffix}"), record)?;
        Ok(begun)
    }

    fn write_record(&self, name: &str, record: Record) -> Result<()> {
        if record.is_empty() {
            return Ok(());
        }
        let text = toml::to_string(&record).map_err(|it| Error::Local(it.to_string()))?;
        Ok(self.scratch.join(name)?.write(text.into())?)
    }

    /// Whether the output has a file of this name.
    pub fn has(&self, name: &str) -> bool {
        self.uploads.contains_key(name)
    }

    /// Notes a file's next pieces, and the ETags of some of its chunks.
    pub fn record(&mut self, name: &str, pieces: &[Piece], chunks: Vec<(u32, String)>) {
        if let Some(upload) = self.uploads.get_mut(name) {
            upload.pieces.extend(pieces);
            upload.etags.extend(chunks);
        }
    }

    /// Makes the output appear. The files in `first`, such as an index, appear before the others.
    pub fn publish(&mut self, first: &BTreeSet<String>) -> Result<()> {
        let is_whole = |upload: &Upload| {
            !upload.etags.is_empty() && upload.etags.keys().zip(0..).all(|(it, due)| *it == due)
        };
        if let Some((name, _)) = self.uploads.iter().find(|(_, upload)| !is_whole(upload)) {
            return Err(Error::InvalidReply(format!("a chunk of {name} was never written")));
        }
        let claim = Claim::take(self.prefix.join(CLAIM)?, self.overwrite)?.ok_or_else(|| {
            self.refuse(
                "is being written by another command, or was when that died; choose another \
                 prefix, or pass --overwrite",
            )
        })?;
        claim.hold(|| {
            let replaced = self.replace_objects(&claim, first);
            // A rival has discarded these uploads without winning, since it was paused or died.
            if replaced.is_err()
                && (claim.is_taken_over || self.keeps_vouchers)
                && matches!(self.scratch.join(INTACT)?.find(), Ok(None))
                && claim.is_held()?
            {
                self.is_spoiled.store(true, SeqCst);
            }
            replaced
        })?;
        self.uploads.clear();
        self.open_plans.clear();
        Ok(())
    }

    fn replace_objects(&mut self, claim: &Claim, first: &BTreeSet<String>) -> Result<()> {
        let mut old = self.contents(self.overwrite)?;
        // What a failed delivery has left is replaced unasked only by the same bytes.
        let is_repeated = |name: &String| {
            let foreseen =
                self.uploads.get(name).map(|own| voucher(name, etag_of_chunks(own.etags.values())));
            foreseen.is_some_and(|foreseen| old.vouchers.contains(&foreseen))
        };
        let only_completes = !self.overwrite && old.files.keys().all(is_repeated);
        if !self.overwrite && !self.is_retry && !only_completes {
            return Err(self.occupied());
        }
        let is_tried = !old.files.is_empty();
        // To complete a first delivery risks no more than that delivery did.
        if is_tried && !only_completes {
            self.check_store()?;
        }
        self.check_turn(claim)?;
        let foreseen =
            self.uploads.iter().map(|(name, it)| voucher(name, etag_of_chunks(it.etags.values())));
        self.keeps_vouchers = true;
        self.write_vouchers(old.vouchers.iter().cloned().chain(foreseen))?;
        self.abort_unrecorded(claim, &old.rivals)?;
        if !old.rivals.is_empty() {
            old.rivals.iter().try_for_each(|(folder, urls)| self.discard(folder, urls))?;
            // One of them may have completed an upload until now.
            old = self.contents(self.overwrite)?;
            if !is_tried && !old.files.is_empty() {
                self.check_store()?;
            }
        }
        self.check_turn(claim)?;
        let deleted = old.files.remove(SUCCESS).as_ref().map_or(Ok(()), Object::delete_unchanged);
        let placed =
            deleted.map_err(Error::from).and_then(|()| self.put_in_place(claim, first, &old.files));
        let Err(error) = placed else {
            self.keeps_vouchers = false;
            return Ok(());
        };
        self.check_turn(claim).inspect_err(|_| self.is_spoiled.store(false, SeqCst))?;
        // Otherwise an unanswered request could still make an object appear.
        let restored = self.abort_uploads().and_then(|()| self.restore(claim, old));
        self.keeps_vouchers = !matches!(restored, Ok(true));
        Err(error)
    }

    /// Turns a prefix that has these `old` objects, and no `_SUCCESS`, into the whole output.
    fn put_in_place(
        &mut self,
        claim: &Claim,
        first: &BTreeSet<String>,
        old: &BTreeMap<String, ObjectInfo>,
    ) -> Result<()> {
        // Not earlier: Amazon refuses a conditional completion if the name was deleted during the upload.
        let (_, success) = self.begin_any(vec![SUCCESS.into()])?.remove(0);
        if !self.open_plans.is_empty() {
            self.abort_unrecorded(claim, &BTreeMap::new())?;
        }
        let lines = self.complete(claim, first, old)?;
        let extras = old.iter().filter(|(name, _)| !self.has(name));
        self.conclude(claim, success, &lines, extras.map(|(_, extra)| extra.clone()).collect())
    }

    /// Puts the `old` `_SUCCESS` back if all objects are as they were. Returns whether the prefix is
    /// then whole or empty.
    fn restore(&mut self, claim: &Claim, old: Contents) -> Result<bool> {
        let etags = |files: BTreeMap<String, ObjectInfo>| {
            files.into_iter().map(|(name, object)| (name, object.etag))
        };
        let was_empty = old.files.is_empty();
        if !etags(self.contents(true)?.files).eq(etags(old.files)) {
            return Ok(false);
        }
        let Some(lines) = old.success else { return Ok(was_empty) };
        let (_, success) = self.begin_any(vec![SUCCESS.into()])?.remove(0);
        self.conclude(claim, success, &lines, Vec::new()).map(|()| true)
    }

    /// Deletes the `extras`, and makes `_SUCCESS` appear, with these `lines` after a random one.
    fn conclude(
        &self,
        claim: &Claim,
        success: MultipartUpload,
        lines: &str,
        extras: Vec<ObjectInfo>,
    ) -> Result<()> {
        let text = format!("{}\n{lines}", crate::new_token());
        let chunks = sluice_storage::upload(text.as_bytes(), text.len() as u64, success)?.chunks;
        if !extras.is_empty() {
            deletion::delete(&self.scratch, extras, || self.check_turn(claim))?;
            // One that was edited meanwhile is still there, and would pass for a part of the output.
            self.contents(true)?;
        }
        self.check_turn(claim)?;
        let success = &self.uploads[SUCCESS];
        match self.complete_one(success, &chunks.into_iter().collect(), None) {
            // If the answer was lost, its text tells whose it is, whatever ETag the store has given it.
            Err(_) if read_text(&success.object.url()).is_ok_and(|found| found == text) => Ok(()),
            completed => completed.map(drop),
        }
    }

    fn write_vouchers(&self, vouchers: impl IntoIterator<Item = String>) -> Result<()> {
        let prefix = if self.overwrite { VOUCHERS_PREFIX } else { FIRST_VOUCHERS_PREFIX };
        let object = self.scratch.join(&format!("{prefix}{}", crate::new_token()))?;
        Ok(object.write(Vec::from_iter(vouchers).join("\n").into())?)
    }

    /// Makes the objects appear in place of the `old` ones. Returns their lines for `_SUCCESS`.
    fn complete(
        &self,
        claim: &Claim,
        first: &BTreeSet<String>,
        old: &BTreeMap<String, ObjectInfo>,
    ) -> Result<String> {
        let has_tags = self.scratch.join(INTACT)?.tag().is_some();
        let complete = |(name, upload): (&String, &Upload)| {
            let etag = Some(self.complete_one(upload, &upload.etags, old.get(name))?);
            let is_foreseen = etag == etag_of_chunks(upload.etags.values());
            let voucher = voucher(name, etag);
            if !is_foreseen {
                self.write_vouchers([voucher.clone()])?;
            }
            if has_tags {
                // A user need not have the right to do this.
                let _ = upload.object.set_tag(&voucher);
            }
            Ok(success::line(&voucher, name, &upload.pieces))
        };
        let mut text = String::new();
        for is_first in [true, false] {
            self.check_turn(claim)?;
            let is_due = |name: &String| name != SUCCESS && first.contains(name) == is_first;
            let due = self.uploads.par_iter().filter(|(name, _)| is_due(name));
            text += &due.map(complete).collect::<Result<String>>()?;
        }
        Ok(text)
    }

    /// Makes one object appear, unless someone has written under its name. Returns its ETag.
    fn complete_one(
        &self,
        Upload { object, id, .. }: &Upload,
        chunks: &BTreeMap<u32, String>,
        old: Option<&ObjectInfo>,
    ) -> Result<String> {
        object.complete_upload(id, chunks.values().cloned().collect(), old).or_else(|failure| {
            match object.find()?.and_then(|found| found.etag) {
                // A request whose answer was lost is repeated, and then refused.
                Some(etag) if Some(&etag) == etag_of_chunks(chunks.values()).as_ref() => {
                    Ok(object.abort_upload(id).map(|()| etag)?)
                }
                Some(etag) if old.is_none_or(|old| old.etag.as_ref() != Some(&etag)) => {
                    Err(self.refuse(&not_ours(object.url())))
                }
                found => {
                    let is_deleted = found.is_none() && old.is_some();
                    let is_spoiled = is_deleted || matches!(failure, Failure::Retryable(_));
                    self.is_spoiled.fetch_or(is_spoiled, SeqCst);
                    Err(failure.into())
                }
            }
        })
    }

    /// Aborts the uploads whose ids only the store knows, since their command died or got no answer.
    /// They are empty, and have a name that a delivery has announced. Others may be a user's own.
    fn abort_unrecorded(
        &self,
        claim: &Claim,
        rivals: &BTreeMap<String, Vec<String>>,
    ) -> Result<()> {
        let mut open_plans = Vec::from_iter(&self.open_plans);
        for (folder, urls) in rivals {
            let scratch = self.prefix.join(folder)?.url();
            let plans = format!("{scratch}/{PLAN_PREFIX}");
            let is_open = |round| !urls.contains(&format!("{scratch}/{RECORD_PREFIX}{round}"));
            open_plans
                .extend(urls.iter().filter(|it| it.strip_prefix(&plans).is_some_and(is_open)));
        }
        let mut names = BTreeSet::new();
        for plan in open_plans {
            names.extend(read_record(plan)?.into_keys());
        }
        // That of `try_writing` has the name of a scratch folder.
        names.insert(STAGING_PREFIX.into());
        let base = self.prefix.url() + "/";
        let find = |name: &String| {
            let is_stray = |(url, id): &(String, Secret)| {
                let Some(key) = url.strip_prefix(&base) else { return false };
                key.split_once('/').is_some_and(|(top, rest)| is_scratch(top) && rest == TRIAL)
                    || (key == name || is_scratch(key))
                        && self.uploads.get(name).is_none_or(|own| own.id != *id)
                        && matches!(Object::parse(url).and_then(|it| it.has_chunks(id)), Ok(false))
            };
            // A user need not have the right to list uploads.
            let listed = self.prefix.join(name).and_then(|it| it.unfinished_uploads());
            Vec::from_iter(listed.into_iter().flatten().filter(is_stray))
        };
        let strays: Vec<_> = names.par_iter().flat_map(find).collect();
        self.check_turn(claim)?;
        strays.par_iter().for_each(|(url, id)| {
            let _ = Object::parse(url).and_then(|it| it.abort_upload(id));
        });
        Ok(())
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

    /// Ends the delivery that has this scratch folder, whether its command is dead or not.
    fn discard(&self, folder: &str, urls: &[String]) -> Result<()> {
        let scratch = self.prefix.join(folder)?;
        scratch.delete([scratch.join(INTACT)?.url()])?;
        let records = format!("{}/{RECORD_PREFIX}", scratch.url());
        for url in urls.iter().filter(|url| url.starts_with(&records)) {
            let abort =
                |(name, id): (String, _)| self.prefix.join(&name)?.abort_upload(&Secret(id));
            let uploads = read_record(url)?.into_par_iter();
            uploads.filter(|(_, id)| !self.inherited.contains_key(id)).try_for_each(abort)?;
        }
        let lasting = deletion::wait_for(&self.scratch, urls)?;
        scratch.delete(urls.iter().filter(|url| !lasting.contains(url)).cloned())?;
        lasting.iter().try_for_each(|notice| self.check_out_of_reach(notice))
    }

    /// Refuses if a deletion of this notice, which may arrive at any time, could hit an object of ours.
    fn check_out_of_reach(&self, notice: &str) -> Result<()> {
        let text = read_text(notice)?;
        let doomed = BTreeSet::from_iter(text.lines());
        for Upload { object, etags, .. } in self.uploads.values() {
            let (url, etag) = (object.url(), etag_of_chunks(etags.values()));
            if doomed.contains(&*deletion::line(&url, etag.as_deref())) {
                return Err(self.refuse(&format!(
                    "cannot take {url}, because an earlier command's request to delete it was never \
                     answered, and this store lets no request expire; choose another prefix, or remove \
                     {notice} once that command has ended and its request can no longer arrive"
                )));
            }
        }
        Ok(())
    }

    /// Lists the prefix, and refuses if publishing may not replace what is there.
    fn contents(&self, overwrite: bool) -> Result<Contents> {
        let mut looks = 0;
        loop {
            let contents = self.list(overwrite)?;
            let is_stranger = |(name, object): &(&String, &ObjectInfo)| {
                let voucher = voucher(name, object.etag.clone());
                !contents.vouchers.contains(&voucher)
                    && Object::parse(&object.url).ok().and_then(|it| it.tag()) != Some(voucher)
            };
            let Some((_, stranger)) = contents.files.par_iter().find_first(is_stranger) else {
                return Ok(contents);
            };
            // Another command may be publishing, and so moving the vouchers as they are read.
            looks += 1;
            if looks == MAX_LOOKS {
                return Err(self.refuse(&not_ours(&stranger.url)));
            }
        }
    }

    /// The same, but it only reads the vouchers, and does not compare them.
    fn list(&self, overwrite: bool) -> Result<Contents> {
        let (base, listed) = (self.prefix.url() + "/", self.prefix.list(MAX_OBJECTS)?);
        if listed.len() == MAX_OBJECTS {
            return Err(self.refuse("holds very many objects; choose another prefix"));
        }
        // Consoles, and some servers, show a folder as an empty object.
        let folders = listed.iter().flat_map(|it| Path::new(&it.url).ancestors().skip(1));
        let (folders, mut contents) = (BTreeSet::from_iter(folders), Contents::default());
        let mut with_vouchers = Vec::new();
        for object in
            listed.iter().filter(|it| it.bytes > 0 || !folders.contains(Path::new(&it.url)))
        {
            let Some(name) = object.url.strip_prefix(&base) else { continue };
            let top = name.split('/').next().unwrap_or(name);
            contents.is_claimed |= name == CLAIM;
            if !is_scratch(top) && name != CLAIM {
                contents.files.insert(name.into(), object.clone());
            } else if name != top && !object.url.starts_with(&self.scratch.url()) {
                contents.rivals.entry(top.into()).or_default().push(object.url.clone());
            }
            if is_scratch(top) && name.starts_with(&format!("{top}/{VOUCHERS_PREFIX}")) {
                with_vouchers.push(&object.url);
            }
        }
        if !contents.files.is_empty() && !overwrite {
            let first = format!("/{FIRST_VOUCHERS_PREFIX}");
            let texts = with_vouchers.iter().filter(|url| url[base.len()..].contains(&first));
            let texts = texts.map(|url| read_text(url)).collect::<Result<Vec<_>>>()?;
            let left = BTreeSet::from_iter(texts.iter().flat_map(|text| text.lines()));
            let is_left = |(name, object): (&String, &ObjectInfo)| {
                left.contains(&*voucher(name, object.etag.clone()))
            };
            if !contents.files.iter().all(is_left) {
                return Err(self.occupied());
            }
        }
        contents.files.par_iter().try_for_each(|(name, object)| {
            match self.prefix.join(name)?.lacks_mark(&mark(name))? {
                true => Err(self.refuse(&not_ours(&object.url))),
                false => Ok(()),
            }
        })?;
        let texts = with_vouchers.into_par_iter().map(|url| read_text(url));
        for text in texts.collect::<Result<Vec<_>>>()? {
            contents.vouchers.extend(text.lines().map(String::from));
        }
        if let Some(success) = contents.files.get(SUCCESS) {
            let text = read_text(&success.url)?;
            let is_hash = |it: &str| it.len() >= 32 && it.bytes().all(|it| it.is_ascii_hexdigit());
            if !text.lines().map(success::voucher_in).all(is_hash) {
                return Err(self.refuse(&not_ours(&success.url)));
            }
            contents
                .vouchers
                .extend(text.lines().skip(1).map(success::voucher_in).map(String::from));
            contents.vouchers.insert(voucher(SUCCESS, success.etag.clone()));
            contents.success = text.split_once('\n').map(|(_, lines)| lines.into());
        }
        Ok(contents)
    }

    fn occupied(&self) -> Error {
        self.refuse("is not empty; choose another prefix, or pass --overwrite to replace it")
    }

    fn refuse(&self, why: &str) -> Error {
        Error::Local(format!("the output prefix {} {why}", self.prefix.url()))
    }
}

/// What a delivered object has among its metadata. A copy under another name is its user's own.
fn mark(name: &str) -> String {
    ContentHash::of(name.as_bytes()).to_string()
}

/// Says that Sluice has written the content with this ETag under this name.
fn voucher(name: &str, etag: Option<String>) -> String {
    let etag = etag.as_deref().unwrap_or_default().trim_matches('"');
    ContentHash::of(format!("{etag} {name}").as_bytes()).to_string()
}

/// It is empty if another command has removed the object since it was listed.
fn read_text(url: &str) -> Result<String> {
    let (_, content) = Object::parse(url)?.read_if_there()?.unzip();
    Ok(String::from_utf8_lossy(&content.unwrap_or_default()).into())
}

fn read_record(url: &str) -> Result<Record> {
    Ok(toml::from_str(&read_text(url)?).unwrap_or_default())
}

fn is_scratch(name: &str) -> bool {
    name.strip_prefix(STAGING_PREFIX).is_some_and(crate::is_token)
}

/// The prefixes in a listing at which a delivery has begun to change the objects, and has not ended.
/// Its vouchers are there from before the first change until after `_SUCCESS`.
pub(crate) fn half_published(listed: &[ObjectInfo]) -> impl Iterator<Item = &str> {
    let names = listed.iter().filter_map(|it| it.url.rsplit_once('/'));
    let whole = BTreeSet::from_iter(names.clone().filter(|it| it.1 == SUCCESS).map(|it| it.0));
    let scratches = names.filter(|it| it.1.starts_with(VOUCHERS_PREFIX)).map(|it| it.0);
    scratches
        .filter_map(|it| it.rsplit_once('/'))
        .filter(move |(prefix, name)| is_scratch(name) && !whole.contains(prefix))
        .map(|(prefix, _)| prefix)
}

/// A prefix with a `_SUCCESS` whose objects differ between two listings, of those that `is_read`.
pub(crate) fn changed_between(
    listings: [&[ObjectInfo]; 2],
    is_read: impl Fn(&str) -> bool,
) -> Option<&str> {
    let names = listings.into_iter().flatten().filter_map(|it| it.url.rsplit_once('/'));
    let outputs = BTreeSet::from_iter(names.filter(|it| it.1 == SUCCESS).map(|it| it.0));
    let [first, second] = listings
        .map(|all| BTreeSet::from_iter(all.iter().map(|it| (it.url.as_str(), it.bytes, &it.etag))));
    first.symmetric_difference(&second).find_map(|&(url, ..)| {
        let read = url.strip_suffix(SUCCESS).filter(|it| it.ends_with('/')).unwrap_or(url);
        let mut folders = url.rmatch_indices('/').map(|(at, _)| &url[..at]);
        folders.find(|folder| outputs.contains(folder)).filter(|_| is_read(read))
    })
}

/// The same as [`half_published`] for a prefix that is not listed, as far as its claim shows it to someone who may read that.
pub(crate) fn is_being_published(prefix: &str) -> Result<bool> {
    Ok(marker(prefix, CLAIM)?.is_some() && success_of(prefix)?.is_none())
}

/// The `_SUCCESS` of a prefix, if it has one that the user may see.
pub(crate) fn success_of(prefix: &str) -> Result<Option<ObjectInfo>> {
    marker(prefix, SUCCESS)
}

fn marker(prefix: &str, name: &str) -> Result<Option<ObjectInfo>> {
    Ok(unless_refused(Object::parse(prefix)?.join(name)?.find())?.flatten())
}

/// The answer to a request that a user need not have the right to make. Any passing error fails it.
pub(crate) fn unless_refused<T>(answer: sluice_mapreduce::Result<T>) -> Result<Option<T>> {
    match answer {
        Err(Failure::Fatal(_)) => Ok(None),
        answer => Ok(Some(answer?)),
    }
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
            let vouchers = format!("{}/{VOUCHERS_PREFIX}", self.scratch.url());
            let is_needed = |url: &String| {
                deletion::expiry(url).is_some()
                    || self.open_plans.contains(url)
                    || self.keeps_vouchers && url.starts_with(&vouchers)
            };
            let _ = self.scratch.delete(urls.filter(|url| !is_needed(url)));
        }
    }
}

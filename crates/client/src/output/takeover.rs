//! The log by which a new try takes over a delivery whose client was killed.
//!
//! A delivery notes the result of each step in its staging folder, and holds a lock on that log. A later
//! one of the same user takes the log over if nobody holds it, and if it is about the same parts on their
//! way to the same files. So a write that the dead client has ordered puts the right bytes in the right
//! place, however late it comes.
//!
//! The log only says where to look. What it calls written is checked on the storage before it counts.
//! It is never synced, and ends at the first entry that does not match its hash.

use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, ExportStep, Exported, MultipartUpload, STAGING_PREFIX, Target};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

/// Its name, beside the staged output.
const LOG: &str = "log";

/// What a delivery is to make.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Intent {
    /// Stands for the destination, and for all besides the parts that decides the files' bytes.
    pub settings: ContentHash,
    /// The hashes of the parts.
    pub parts: Vec<Option<ContentHash>>,
    /// Whether no others will follow those.
    pub is_whole: bool,
}

impl Intent {
    /// Whether all that an `earlier` delivery has written belongs in this one.
    fn continues(&self, earlier: &Intent) -> bool {
        self.settings == earlier.settings
            && self.parts.starts_with(&earlier.parts)
            && earlier.is_whole == (self.is_whole && self.parts == earlier.parts)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) enum Entry {
    /// Comes before any step on those parts.
    Intends(Intent),
    /// The file of this name is this upload, with chunks of so many bytes.
    Began(String, MultipartUpload, u64),
    /// The step that has this [key](key_of) is done.
    Did(ContentHash, Exported),
}

/// Names a step in every try of a delivery, though each has its files under another path.
pub(crate) fn key_of(format: &str, part: u32, step: &ExportStep) -> ContentHash {
    let mut step = step.clone();
    if let ExportStep::Write { target: Target::File(path), .. } = &mut step {
        path.0.clear();
    }
    hash_of(&(format, part, step))
}

pub(crate) fn hash_of(value: &impl Serialize) -> ContentHash {
    ContentHash::of(&postcard::to_stdvec(value).unwrap_or_default())
}

/// A log that this process holds, and what earlier tries have noted in it.
pub(crate) struct DeliveryLog {
    file: File,
    pub uploads: BTreeMap<String, (MultipartUpload, u64)>,
    pub results: BTreeMap<ContentHash, Exported>,
}

impl DeliveryLog {
    /// Begins a log in the secret folder of a staging folder.
    pub fn create(folder: &Path) -> io::Result<DeliveryLog> {
        let file =
            File::options().append(true).create_new(true).mode(0o600).open(folder.join(LOG))?;
        // Where there are no locks, nobody can take it over either.
        let _ = file.lock();
        Ok(DeliveryLog { file, uploads: BTreeMap::new(), results: BTreeMap::new() })
    }

    /// Finds a log that `intent` continues, beside the staging folder whose secret folder is `own`, and
    /// moves it there. Also returns the secret folder that it came from.
    pub fn take_over(own: &Path, intent: &Intent) -> Option<(DeliveryLog, PathBuf)> {
        let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
        let staged = list(own.parent()?.parent()?).filter(|entry| {
            entry.file_name().as_encoded_bytes().starts_with(STAGING_PREFIX.as_bytes())
                && entry.metadata().is_ok_and(|found| found.is_dir() && is_only_ours(&found))
        });
        staged.flat_map(|root| list(&root.path())).find_map(|secret| {
            let path = secret.path().join(LOG);
            let log = DeliveryLog::reopen(&path, intent)?;
            fs::rename(path, own.join(LOG)).ok().map(|()| (log, secret.path()))
        })
    }

    fn reopen(path: &Path, intent: &Intent) -> Option<DeliveryLog> {
        let mut file = File::options().read(true).append(true).open(path).ok()?;
        file.metadata().ok().filter(is_only_ours)?;
        file.try_lock().ok()?;
        let mut content = Vec::new();
        file.read_to_end(&mut content).ok()?;
        let mut log = DeliveryLog { file, uploads: BTreeMap::new(), results: BTreeMap::new() };
        let (mut unread, mut earlier) = (&content[..], None);
        while let Ok(((hash, entry), rest)) =
            postcard::take_from_bytes::<(ContentHash, &[u8])>(unread)
            && hash == ContentHash::of(entry)
        {
            match postcard::from_bytes(entry).ok()? {
                Entry::Intends(intent) => earlier = Some(intent),
                Entry::Began(name, upload, bytes) => _ = log.uploads.insert(name, (upload, bytes)),
                Entry::Did(key, result) => _ = log.results.insert(key, result),
            }
            unread = rest;
        }
        earlier.filter(|earlier| intent.continues(earlier))?;
        log.file.set_len((content.len() - unread.len()) as u64).ok().map(|()| log)
    }

    /// Adds an entry. If that fails, a later try only has more to do.
    pub fn note(&self, entry: &Entry) {
        let entry = postcard::to_stdvec(entry).unwrap_or_default();
        let framed = postcard::to_stdvec(&(ContentHash::of(&entry), entry)).unwrap_or_default();
        let _ = (&self.file).write_all(&framed);
    }
}

/// Whether no other user can have written it.
fn is_only_ours(found: &fs::Metadata) -> bool {
    found.uid() == rustix::process::geteuid().as_raw() && found.mode() & 0o022 == 0
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::fs::{DirBuilderExt, PermissionsExt};

    fn intent(parts: &[u8], is_whole: bool) -> Intent {
        let parts = parts.iter().map(|part| Some(hash_of(part))).collect();
        Intent { settings: ContentHash::default(), parts, is_whole }
    }

    #[test]
    fn only_the_same_parts_in_the_same_places_are_continued() {
        let now = intent(b"abc", true);
        assert!(now.continues(&now) && now.continues(&intent(b"ab", false)));
        let elsewhere = Intent { settings: hash_of(&1), ..now.clone() };
        for earlier in [intent(b"ab", true), intent(b"abc", false), intent(b"ax", false), elsewhere]
        {
            assert!(!now.continues(&earlier));
        }
    }

    #[test]
    fn a_log_is_taken_over_if_it_is_free_and_private_and_as_far_as_it_is_intact() {
        let beside = tempfile::tempdir().unwrap();
        let [old, new] = ["old", "new"].map(|name| {
            let secret = beside.path().join(format!("{STAGING_PREFIX}{name}/secret"));
            fs::DirBuilder::new().recursive(true).mode(0o700).create(&secret).unwrap();
            secret
        });
        let (log, intent) = (DeliveryLog::create(&old).unwrap(), intent(b"ab", true));
        log.note(&Entry::Intends(intent.clone()));
        (1..=2).for_each(|step| log.note(&Entry::Did(hash_of(&step), Exported::Context(vec![7]))));
        assert!(DeliveryLog::take_over(&new, &intent).is_none(), "its client lives");
        drop(log);

        let mut content = fs::read(old.join(LOG)).unwrap();
        *content.last_mut().unwrap() ^= 1;
        fs::write(old.join(LOG), content).unwrap();
        let chmod = |mode| fs::set_permissions(old.join(LOG), PermissionsExt::from_mode(mode));
        chmod(0o666).unwrap();
        assert!(DeliveryLog::take_over(&new, &intent).is_none(), "anyone may have written it");
        chmod(0o600).unwrap();
        let (log, from) = DeliveryLog::take_over(&new, &intent).unwrap();
        assert_eq!((Vec::from_iter(log.results.into_keys()), from), (vec![hash_of(&1)], old));
    }
}

//! Objects on S3, through calls that block and errors that hold no secrets.

mod presence;

pub use presence::{Presence, is_in_cold_storage};

use crate::if_match::{CONDITION, Condition, SUBSTITUTE, Substitute};
use crate::listing_pages::NO_LISTING;
use crate::{Lease, aws_settings, outage};
use base64::prelude::{BASE64_STANDARD, Engine};
use futures_util::{StreamExt, TryStreamExt, stream};
use md5::{Digest, Md5};
use object_store::client::HttpRequest;
use object_store::multipart::{MultipartStore, PartId};
use object_store::path::Path as Key;
use object_store::signer::{HeaderName, Method, SignedUrlOptions, Signer};
use object_store::{
    Attribute, Attributes, Error, GetOptions, ObjectMeta, ObjectStore, ObjectStoreExt, PutMode,
    PutPayload, UpdateVersion,
};
use serde::Deserialize;
use sluice_mapreduce::{Failure, Host, Result};
use sluice_protocol::{ContentHash, Secret, StorageAccess};
use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, LazyLock, Mutex, PoisonError, mpsc};
use std::time::{Duration, Instant, SystemTime};
use tokio::runtime::{Builder, Runtime};

const SCHEME: &str = "s3://";
/// Each bucket has its own pool of connections, which is kept between requests.
const MAX_CACHED_BUCKETS: usize = 64;
/// A delivery leaves up to two fragments for each part, and each takes a request to delete.
const DELETIONS_AT_ONCE: usize = 128;
/// How often a write may find that another has come between its look at an object and its request.
const MAX_OVERTAKEN_WRITES: usize = 8;

/// The metadata by which an object is known to have been delivered by Sluice.
const MARK: Attribute = Attribute::Metadata(std::borrow::Cow::Borrowed("sluice"));
/// The tag that Sluice gives to an object once it is complete.
const TAG: &str = "sluice";
/// How long a presigned request may be sent, unless it is meant to expire.
const SIGNATURE_LIFE: Duration = Duration::from_secs(3600);

/// S3, or in tests a stand-in.
trait Bucket: ObjectStore + MultipartStore {
    fn signer(&self) -> Option<&dyn Signer> {
        None
    }
}

impl Bucket for object_store::aws::AmazonS3 {
    fn signer(&self) -> Option<&dyn Signer> {
        Some(self)
    }
}

#[cfg(test)]
impl Bucket for object_store::memory::InMemory {}

static BUCKETS: Mutex<BTreeMap<String, Arc<dyn Bucket>>> = Mutex::new(BTreeMap::new());

/// S3 has threads of its own, so that its TLS never delays a worker's heartbeats. They start with
/// the first request.
static RUNTIME: LazyLock<std::io::Result<Runtime>> = LazyLock::new(|| {
    #[allow(deprecated, reason = "`ring` lacks post-quantum key exchange, and so does `wire`")]
    let _ = rustls::crypto::ring::default_provider().install_default();
    Builder::new_multi_thread().worker_threads(2).thread_name("s3").enable_all().build()
});

/// Whether a name that a user gave is an S3 URL.
pub fn is_s3(name: impl AsRef<Path>) -> bool {
    name.as_ref().as_os_str().as_encoded_bytes().starts_with(SCHEME.as_bytes())
}

/// Refuses a place to write to that begins like a URL and is not on S3. As a path it would be made on this machine.
pub fn refuse_other_url(place: &Path) -> Result<()> {
    let text = place.to_string_lossy();
    let is_in_scheme = |letter: char| letter.is_ascii_alphanumeric() || "+-".contains(letter);
    match text.split_once(":/") {
        Some((scheme, _))
            if scheme.starts_with(char::is_alphabetic)
                && scheme.chars().all(is_in_scheme)
                && !is_s3(place) =>
        {
            Err(Failure::Input(format!(
                "{text} looks like a URL, and Sluice knows only {SCHEME}BUCKET/KEY; if you mean a folder of that name, \
                 write ./{text}"
            )))
        }
        _ => Ok(()),
    }
}

/// The name of an object, or a prefix of names.
#[derive(Clone)]
pub struct Object {
    store: Arc<dyn Bucket>,
    bucket: String,
    key: Key,
    is_input: bool,
    lease: Lease,
}

/// An object as it was when it was looked at.
#[derive(Clone, Debug)]
pub struct ObjectInfo {
    /// Its name, as `s3://bucket/key`.
    pub url: String,
    /// Its length.
    pub bytes: u64,
    /// The tag that changes with its content.
    pub etag: Option<String>,
}

impl ObjectInfo {
    /// What stands for its ETag.
    pub fn stamp(&self) -> sluice_protocol::Stamp {
        let ContentHash(hash) = ContentHash::of(self.etag.as_deref().unwrap_or("").as_bytes());
        sluice_protocol::Stamp::Object {
            etag: i64::from_le_bytes(std::array::from_fn(|at| hash[at])),
        }
    }
}

impl Object {
    /// Reads `s3://bucket/key`. No request is made.
    pub fn parse(url: &str) -> Result<Object> {
        let invalid = |why: &str| Failure::Fatal(format!("{url}: {why}; write s3://BUCKET/KEY"));
        let rest = url.strip_prefix(SCHEME).ok_or_else(|| invalid("this is not an S3 URL"))?;
        let (bucket, key) = rest.split_once('/').unwrap_or((rest, ""));
        let is_plain = |letter: char| letter.is_ascii_alphanumeric() || "._-".contains(letter);
        if !bucket.starts_with(char::is_alphanumeric) || !bucket.chars().all(is_plain) {
            return Err(invalid("this is not the name of a bucket"));
        }
        let key = Key::parse(key).map_err(|_| invalid("a key cannot hold `//`, `.` or `..`"))?;
        LazyLock::force(&RUNTIME);
        let mut buckets = BUCKETS.lock().unwrap_or_else(PoisonError::into_inner);
        if !buckets.contains_key(bucket) {
            if buckets.len() >= MAX_CACHED_BUCKETS {
                buckets.clear();
            }
            // Another worker's settings may be right.
            let unset = |why| Failure::Retryable(format!("{url}: {why}; check the AWS settings"));
            let store = aws_settings::builder().map_err(unset)?.with_bucket_name(bucket).build();
            buckets.insert(bucket.into(), Arc::new(store.map_err(|it| explain(url, &it))?));
        }
        let (store, lease) = (buckets[bucket].clone(), Lease::default());
        Ok(Object { store, bucket: bucket.into(), key, is_input: false, lease })
    }

    /// As [`Object::parse`], but a worker refuses an object that is outside its roots, or that is
    /// not shared with the user. `host` must have the user's prefixes for this kind of `access`.
    pub fn admit(url: &str, host: Option<&Host>, access: StorageAccess) -> Result<Object> {
        let is_under = |root: &std::path::PathBuf| is_s3(root) && Path::new(url).starts_with(root);
        if host.is_some_and(|host| !host.is_shared(Path::new(url))) {
            return Err(match access {
                StorageAccess::Read => Failure::NotShared(url.into()),
                StorageAccess::Write => Failure::Fatal(format!(
                    "{url} is outside the folders that are shared with you; an operator can run \
                     `sluice share write:s3://BUCKET/PREFIX USER`"
                )),
            });
        }
        if host.is_some_and(|host| !host.roots.iter().any(is_under)) {
            let why =
                format!("{url} is outside this worker's roots; add a --root s3://BUCKET/PREFIX");
            return Err(match access {
                StorageAccess::Read => Failure::OutsideRoots(why),
                StorageAccess::Write => Failure::Fatal(why),
            });
        }
        Object::parse(url)
    }

    /// The same object, whose requests are cut off when this lease ends.
    pub fn under(&self, lease: &Lease) -> Object {
        Object { lease: lease.clone(), ..self.clone() }
    }

    /// Its name, as `s3://bucket/key`.
    pub fn url(&self) -> String {
        format!("{SCHEME}{}/{}", self.bucket, self.key)
    }

    /// The same object as the input of a running job, whose failures are blamed on the storage.
    pub fn for_input(self) -> Object {
        Object { is_input: true, ..self }
    }

    /// Whether it names a whole bucket.
    pub fn is_bucket(&self) -> bool {
        self.key.as_ref().is_empty()
    }

    /// The object of this name below this prefix.
    pub fn join(&self, name: &str) -> Result<Object> {
        Object::parse(&format!("{}/{name}", self.url().trim_end_matches('/')))
    }

    /// Looks at the object.
    pub fn info(&self) -> Result<ObjectInfo> {
        let found = self.call(async |Object { store, key, .. }| store.head(&key).await)?;
        Ok(self.describe(found))
    }

    /// Looks at the object, if there is one of this name.
    pub fn find(&self) -> Result<Option<ObjectInfo>> {
        let found = self.call(async |Object { store, key, .. }| match store.head(&key).await {
            Err(Error::NotFound { .. }) => Ok(None),
            found => found.map(Some),
        })?;
        Ok(found.map(|it| self.describe(it)))
    }

    /// Up to `limit` of the objects below this prefix.
    pub fn list(&self, limit: usize) -> Result<Vec<ObjectInfo>> {
        let found: Vec<_> = self.call(async move |Object { store, key, .. }| {
            store.list(Some(&key)).take(limit).try_collect().await
        })?;
        Ok(found.into_iter().map(|it| self.describe(it)).collect())
    }

    /// Reads a range of the object or else all of it. With an `etag`, it fails if that has changed.
    pub fn read(&self, range: Option<Range<u64>>, etag: Option<String>) -> Result<Vec<u8>> {
        let options = GetOptions::new().with_range(range).with_if_match(etag);
        self.call(async |Object { store, key, .. }| {
            Ok(store.get_opts(&key, options).await?.bytes().await?.into())
        })
    }

    /// Reads what `content` still lacks of a range. What has come is kept even if this fails.
    pub fn read_on(
        &self,
        range: Range<u64>,
        etag: Option<String>,
        content: &mut Vec<u8>,
    ) -> Result<()> {
        let next = Arc::new(AtomicU64::new(range.start + content.len() as u64));
        let (sender, pieces) = mpsc::channel();
        let outcome = self.call(async move |Object { store, key, .. }| {
            let rest = next.load(Relaxed)..range.end;
            if rest.is_empty() {
                return Ok(());
            }
            let options = GetOptions::new().with_range(Some(rest)).with_if_match(etag);
            let mut body = store.get_opts(&key, options).await?.into_stream();
            while let Some(piece) = body.try_next().await? {
                next.fetch_add(piece.len() as u64, Relaxed);
                let _ = sender.send(piece);
            }
            Ok(())
        });
        pieces.try_iter().for_each(|piece| content.extend_from_slice(&piece));
        outcome
    }

    /// Makes or replaces the object. The request has a condition, since a bucket's policy may demand one.
    pub fn write(&self, content: Vec<u8>) -> Result<()> {
        let content = PutPayload::from(content);
        let mut etag = None;
        for _ in 0..MAX_OVERTAKEN_WRITES {
            if self.put_if(etag, content.clone())? {
                return Ok(());
            }
            etag = self.find()?.and_then(|found| found.etag);
        }
        Err(Failure::Retryable(format!("{} is changed by others all the time", self.url())))
    }

    /// Writes the object if it has this ETag or, without one, if it does not exist. Returns whether
    /// that was so.
    pub fn write_if(&self, etag: Option<String>, content: Vec<u8>) -> Result<bool> {
        self.put_if(etag, content.into())
    }

    fn put_if(&self, etag: Option<String>, content: PutPayload) -> Result<bool> {
        let update = |etag| PutMode::Update(UpdateVersion { e_tag: Some(etag), version: None });
        let mode = etag.map_or(PutMode::Create, update);
        self.call(async |Object { store, key, .. }| {
            match store.put_opts(&key, content, mode.into()).await {
                Err(Error::AlreadyExists { .. } | Error::Precondition { .. }) => Ok(false),
                made => made.map(|_| true),
            }
        })
    }

    /// Reads the object as it is at one moment, if there is one of this name.
    pub fn read_if_there(&self) -> Result<Option<(ObjectInfo, Vec<u8>)>> {
        let found = self.call(async |Object { store, key, .. }| match store.get(&key).await {
            Err(Error::NotFound { .. }) => Ok(None),
            Err(error) => Err(error),
            Ok(found) => Ok(Some((found.meta.clone(), found.bytes().await?))),
        })?;
        Ok(found.map(|(about, content)| (self.describe(about), content.into())))
    }

    /// Whether there is an object of this name that was not begun with this mark.
    pub fn lacks_mark(&self, mark: &str) -> Result<bool> {
        let (head, mark) = (GetOptions::new().with_head(true), mark.to_owned());
        self.call(async move |Object { store, key, .. }| match store.get_opts(&key, head).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => Ok(found?.attributes.get(&MARK).is_none_or(|it| it.as_ref() != mark)),
        })
    }

    /// Whether there is an object of this name that was begun with any mark.
    pub fn has_any_mark(&self) -> Result<bool> {
        let head = GetOptions::new().with_head(true);
        self.call(async move |Object { store, key, .. }| match store.get_opts(&key, head).await {
            Err(Error::NotFound { .. }) => Ok(false),
            found => Ok(found?.attributes.get(&MARK).is_some()),
        })
    }

    /// The value of Sluice's tag, or an empty one. There is none if the store does not tell of tags.
    pub fn tag(&self) -> Option<String> {
        let tags = self.ask_for_listing(&[("tagging", "")]).ok()?.tag_set?.tag;
        Some(tags.into_iter().find(|it| it.key == TAG).map(|it| it.value).unwrap_or_default())
    }

    /// Gives the object Sluice's tag, with a value of letters and digits. A store that knows nothing
    /// of tags may take this for a write, so see first that [`Object::tag`] works there.
    pub fn set_tag(&self, value: &str) -> Result<()> {
        let tag = format!("<Tag><Key>{TAG}</Key><Value>{value}</Value></Tag>");
        let body = format!("<Tagging><TagSet>{tag}</TagSet></Tagging>");
        self.ask(&[("tagging", "")], Some(body)).map(drop)
    }

    /// Writes the object, empty, and returns a time that the store's own clock has reached.
    pub fn touch(&self) -> Result<SystemTime> {
        self.write(Vec::new())?;
        self.call(async |Object { store, key, .. }| {
            Ok(store.head(&key).await?.last_modified.into())
        })
    }

    /// Deletes the object, unless it has changed since it was seen. S3 itself decides that, so it
    /// holds however late the request arrives. For a store that cannot, this looks just beforehand.
    pub fn delete_unchanged(seen: &ObjectInfo) -> Result<()> {
        Object::parse(&seen.url)?.delete_on(Condition::new(seen.etag.clone(), None))
    }

    fn delete_on(&self, condition: Arc<Condition>) -> Result<()> {
        self.call(async move |Object { store, key, .. }| {
            let delete = || CONDITION.scope(condition.clone(), store.delete(&key));
            let is_due = |found: &ObjectMeta| {
                found.e_tag.as_deref().map(quoted).as_deref() == condition.etag()
            };
            let mut deleted = if condition.is_unknown() { Ok(()) } else { delete().await };
            if condition.is_unknown() {
                deleted = match store.head(&key).await {
                    Ok(found) if is_due(&found) => delete().await,
                    other => other.map(drop),
                };
            }
            match deleted {
                Err(Error::NotFound { .. } | Error::Precondition { .. }) => Ok(()),
                deleted => deleted,
            }
        })
    }

    /// Tries on this object, which is made and deleted, whether a write by someone else would outlast
    /// its replacement or deletion: either the store keeps versions, or it heeds every condition.
    pub fn is_guarded(&self) -> Result<bool> {
        const OTHER_ETAG: &str = "\"00000000000000000000000000000000\"";
        let tried = self.call(async |Object { store, key, .. }| {
            let content = PutPayload::from_static(b"trial");
            // An earlier try may have left the object.
            let mode = match store.head(&key).await {
                Ok(left) => PutMode::Update(UpdateVersion { e_tag: left.e_tag, version: None }),
                Err(Error::NotFound { .. }) => PutMode::Create,
                Err(error) => return Err(error),
            };
            let made = store.put_opts(&key, content.clone(), mode.into()).await?;
            if made.version.is_some_and(|id| id != "null") {
                return Ok(true);
            }
            // Each condition is false, so the store must refuse each request.
            let is_heeded = |outcome, condition: &Condition| match outcome {
                Err(Error::Precondition { .. } | Error::AlreadyExists { .. }) => Ok(true),
                Err(error) if !condition.is_unknown() => Err(error),
                _ => Ok(false),
            };
            let stale = || Condition::new(Some(OTHER_ETAG.into()), None);
            for condition in [stale(), Condition::absent()] {
                let id = store.create_multipart(&key).await?;
                let completed = async {
                    let chunk = store.put_part(&key, &id, 0, content.clone()).await?;
                    let complete = store.complete_multipart(&key, &id, vec![chunk]);
                    CONDITION.scope(condition.clone(), complete).await.map(drop)
                };
                let completed = completed.await;
                let _ = store.abort_multipart(&key, &id).await;
                if !is_heeded(completed, &condition)? {
                    return Ok(false);
                }
            }
            let condition = stale();
            is_heeded(CONDITION.scope(condition.clone(), store.delete(&key)).await, &condition)
        });
        self.delete([self.url()]).and(tried)
    }

    /// Deletes these objects of the same bucket. They need not exist.
    pub fn delete(&self, urls: impl IntoIterator<Item = String>) -> Result<()> {
        let keys = urls.into_iter().map(|url| Ok(Object::parse(&url)?.key));
        let keys = keys.collect::<Result<Vec<_>>>()?;
        self.call(async |Object { store, .. }| {
            let delete = |key: Key| {
                let store = store.clone();
                async move { store.delete(&key).await }
            };
            let mut deletions = stream::iter(keys).map(delete).buffer_unordered(DELETIONS_AT_ONCE);
            while let Some(deleted) = deletions.next().await {
                if !matches!(deleted, Err(Error::NotFound { .. })) {
                    deleted?;
                }
            }
            Ok(())
        })
    }

    /// Begins a multipart upload, of which nothing is visible before it is completed. The object
    /// will have this `mark` among its metadata. Also returns whether a try went unanswered, and so
    /// may have begun another.
    pub fn begin_upload(&self, mark: &str) -> Result<(Secret, bool)> {
        let options = Attributes::from_iter([(MARK, mark.to_owned())]).into();
        let tries = Condition::new(None, None);
        self.call(async move |Object { store, key, .. }| {
            let id = CONDITION.scope(tries.clone(), store.create_multipart_opts(&key, options));
            Ok((Secret(id.await?), tries.is_in_doubt()))
        })
    }

    /// Writes one chunk of an upload, and returns its ETag. Chunks are numbered from 0.
    pub fn write_chunk(&self, upload: &Secret, number: u32, content: Vec<u8>) -> Result<String> {
        let (id, content) = (upload.0.clone(), PutPayload::from(content));
        self.call(async move |Object { store, key, .. }| {
            Ok(store.put_part(&key, &id, number as usize, content).await?.content_id)
        })
    }

    /// Makes the object appear, with the chunks that have these ETags, and returns its own. S3 refuses
    /// if the name stands for anything but the `old` object by then. For a store that cannot, this
    /// looks just beforehand.
    pub fn complete_upload(
        &self,
        upload: &Secret,
        etags: Vec<String>,
        old: Option<&ObjectInfo>,
    ) -> Result<String> {
        let id = upload.0.clone();
        let chunks = Vec::from_iter(etags.into_iter().map(|content_id| PartId { content_id }));
        let due = old.and_then(|it| it.etag.clone());
        let condition = old.map_or(Condition::absent(), |it| Condition::new(it.etag.clone(), None));
        self.call(async move |Object { store, key, .. }| {
            let complete = || store.complete_multipart(&key, &id, chunks.clone());
            let mut made = CONDITION.scope(condition.clone(), complete()).await;
            if condition.is_unknown() {
                made = match store.head(&key).await {
                    Ok(found) if found.e_tag.as_deref().map(quoted) != due => made,
                    Ok(_) | Err(Error::NotFound { .. }) => complete().await,
                    Err(error) => Err(error),
                };
            }
            let etag = match made?.e_tag {
                Some(etag) if !etag.trim_matches('"').is_empty() => etag,
                // Some releases of Ceph leave it out of this answer.
                _ => store.head(&key).await?.e_tag.unwrap_or_default(),
            };
            Ok(quoted(&etag))
        })
    }

    /// The URLs and the ids of the first unfinished uploads whose names begin with this one.
    pub fn unfinished_uploads(&self) -> Result<Vec<(String, Secret)>> {
        let bucket = Object { key: Key::default(), ..self.clone() };
        let listing = bucket.ask_for_listing(&[("prefix", self.key.as_ref()), ("uploads", "")])?;
        let describe = |it: Listing| (bucket.url() + &it.key, Secret(it.upload_id));
        Ok(listing.upload.into_iter().map(describe).collect())
    }

    /// Deletes all that the store has out of sight for those names below this prefix that pass a test: their unfinished
    /// uploads, their old versions and their delete markers. It does without what the store does not offer.
    pub fn delete_hidden(&self, is_doomed: &dyn Fn(&str) -> bool) -> Result<()> {
        let bucket = Object { key: Key::default(), ..self.clone() };
        for (kind, marker) in [("uploads", "upload-id-marker"), ("versions", "version-id-marker")] {
            let mut after: Option<(String, String)> = None;
            loop {
                let mut query = vec![("prefix", self.key.as_ref()), (kind, "")];
                query.extend(
                    after.iter().flat_map(|(key, id)| [("key-marker", &**key), (marker, &**id)]),
                );
                let page = match bucket.ask(&query, None) {
                    Err(failure) if failure.to_string().contains("does not offer") => break,
                    page => HiddenPage::parse(&page?).ok_or_else(|| self.no_listing())?,
                };
                for (key, id) in page.entries {
                    let url = bucket.url() + &key;
                    match (is_doomed(&url), kind) {
                        (false, _) => {}
                        (true, "uploads") => Object::parse(&url)?.abort_upload(&Secret(id))?,
                        (true, _) => {
                            _ = Object::parse(&url)?.send(
                                Method::DELETE,
                                &[("versionId", &id)],
                                None,
                            )?
                        }
                    }
                }
                match page.next {
                    None => break,
                    next if next == after => return Err(self.no_listing()),
                    next => after = next,
                }
            }
        }
        Ok(())
    }

    /// Whether any chunk of this upload has been written.
    pub fn has_chunks(&self, upload: &Secret) -> Result<bool> {
        Ok(!self.ask_for_listing(&[("uploadId", &upload.0)])?.part.is_empty())
    }

    /// The ETags of the chunks that an upload has, by their numbers from 0. It fails if there is no such upload.
    /// Some stores list every write of a chunk, in any order. If those differ, the chunk is left out.
    pub fn chunks(&self, upload: &Secret) -> Result<BTreeMap<u32, String>> {
        // Some stores list an upload that is gone as an empty one.
        if !self.unfinished_uploads()?.iter().any(|(_, id)| id == upload) {
            return Err(Failure::Fatal(format!("{}: the upload is gone", self.url())));
        }
        let mut chunks = BTreeMap::<u32, Option<String>>::new();
        loop {
            let (known, last) =
                (chunks.len(), chunks.keys().next_back().map_or(0, |last| last + 1));
            let query = [("part-number-marker", &*last.to_string()), ("uploadId", &upload.0)];
            for Listing { part_number, e_tag, .. } in self.ask_for_listing(&query)?.part {
                let sole = chunks.entry(part_number.saturating_sub(1));
                sole.or_insert_with(|| Some(e_tag.clone())).take_if(|first| *first != e_tag);
            }
            if chunks.len() == known {
                let sure = chunks.into_iter().filter_map(|(number, etag)| Some((number, etag?)));
                return Ok(sure.collect());
            }
        }
    }

    /// Discards an upload and its chunks, unless it has been completed or discarded.
    pub fn abort_upload(&self, upload: &Secret) -> Result<()> {
        let id = upload.0.clone();
        self.call(async move |Object { store, key, .. }| {
            match store.abort_multipart(&key, &id).await {
                Err(Error::NotFound { .. }) => Ok(()),
                aborted => aborted,
            }
        })
    }

    fn describe(&self, found: ObjectMeta) -> ObjectInfo {
        let url = format!("{SCHEME}{}/{}", self.bucket, found.location);
        ObjectInfo { url, bytes: found.size, etag: found.e_tag.as_deref().map(quoted) }
    }

    /// Makes a request that the library lacks. One with a body is a PUT, and any other a GET. It waits
    /// out no outage, since a store that does not offer it may answer with any error.
    fn ask(&self, query: &[(&str, &str)], body: Option<String>) -> Result<Vec<u8>> {
        self.send(if body.is_some() { Method::PUT } else { Method::GET }, query, body)
    }

    fn send(
        &self,
        method: Method,
        query: &[(&str, &str)],
        body: Option<String>,
    ) -> Result<Vec<u8>> {
        let mut options = SignedUrlOptions::new().with_query(query.iter().copied());
        let invalid = |why: &dyn ToString| Error::NotSupported { source: why.to_string().into() };
        let answer = self.try_once(async move |Object { store, key, .. }| {
            let mut request = HttpRequest::new(body.clone().unwrap_or_default().into());
            *request.method_mut() = method;
            if let Some(body) = body {
                let hash = BASE64_STANDARD.encode(Md5::digest(body));
                let hash = hash.parse().map_err(|error| invalid(&error))?;
                options = options.with_signed_header(HeaderName::from_static("content-md5"), hash);
                *request.headers_mut() = options.signed_headers.clone();
            }
            let (signer, method) = (signer_of(&*store)?, request.method().clone());
            let url = signer.signed_url_opts(method, &key, SIGNATURE_LIFE, &options).await?;
            *request.uri_mut() = url.as_str().parse().map_err(|error| invalid(&error))?;
            let substitute = Arc::new(Substitute { request, answer: Mutex::default() });
            SUBSTITUTE.scope(substitute.clone(), store.head(&key)).await?;
            Ok(substitute.answer.lock().unwrap_or_else(PoisonError::into_inner).clone())
        });
        answer?.map_err(|error| self.failure(error))
    }

    fn ask_for_listing(&self, query: &[(&str, &str)]) -> Result<Listing> {
        quick_xml::de::from_reader(&*self.ask(query, None)?).map_err(|_| self.no_listing())
    }

    fn no_listing(&self) -> Failure {
        Failure::Fatal(format!("{}: S3's answer is no listing", self.url()))
    }

    /// Makes a request, and repeats it if this process waits out an [outage].
    fn call<T: Send + 'static, F>(&self, request: impl FnOnce(Object) -> F + Clone) -> Result<T>
    where
        F: Future<Output = object_store::Result<T>> + Send + 'static,
    {
        let mut since = None;
        loop {
            let error = match self.try_once(request.clone())? {
                Ok(answer) => {
                    outage::note_answer();
                    return Ok(answer);
                }
                Err(error) => error,
            };
            let reason = format!("{}: {}", self.url(), without_secrets(&error.to_string()));
            if !outage::waits(&error, &reason, *since.get_or_insert_with(Instant::now)) {
                return Err(self.failure(error));
            }
        }
    }

    fn try_once<F>(&self, request: impl FnOnce(Object) -> F) -> Result<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let request = request(self.clone());
        if self.lease.is_needed() {
            self.lease.run(request)
        } else {
            let broken = |why: String| Failure::Retryable(format!("cannot use S3: {why}"));
            let runtime = RUNTIME.as_ref().map_err(|error| broken(error.to_string()))?;
            let (sender, answer) = mpsc::sync_channel(1);
            runtime.spawn(async move { sender.send(request.await).is_ok() });
            answer.recv().map_err(|error| broken(error.to_string()))
        }
    }

    fn failure(&self, error: Error) -> Failure {
        match (explain(&self.url(), &error), error) {
            (failure, _) if !self.is_input => failure,
            (Failure::Retryable(why), error) if is_rejected(&error) => Failure::Unreadable(why),
            (Failure::Retryable(why), _) => Failure::Outage(why),
            (failure, Error::Precondition { .. } | Error::InvalidPath { .. }) => failure,
            (failure, _) => Failure::Unreadable(failure.to_string()),
        }
    }
}

/// Like [`Object::delete_unchanged`], but the store also refuses it after a certain time.
pub struct ExpiringDeletion {
    object: Object,
    condition: Arc<Condition>,
    /// When it has expired, by the store's clock, however wrong this machine's may be.
    pub expires: SystemTime,
}

impl ExpiringDeletion {
    /// Signs the request, and does not send it.
    pub fn sign(seen: &ObjectInfo, life: Duration) -> Result<ExpiringDeletion> {
        let (object, before) = (Object::parse(&seen.url)?, SystemTime::now());
        let url = object.call(async move |Object { store, key, .. }| {
            signer_of(&*store)?.signed_url(Method::DELETE, &key, life).await
        })?;
        let condition = Condition::new(seen.etag.clone(), Some(Secret(url.into())));
        Ok(ExpiringDeletion { object, condition, expires: SystemTime::now().max(before) + life })
    }

    /// Sends the request, several times if need be.
    pub fn send(&self) -> Result<()> {
        self.object.delete_on(self.condition.clone())
    }

    /// Whether the store has left a try unanswered, which might yet reach it.
    pub fn is_in_doubt(&self) -> bool {
        self.condition.is_in_doubt()
    }
}

/// The ETag that S3 gives to an object whose chunks have these ETags. Some stores give another.
pub fn etag_of_chunks<'a>(etags: impl ExactSizeIterator<Item = &'a String>) -> Option<String> {
    let (count, mut hasher) = (etags.len(), Md5::new());
    for etag in etags {
        let hex = etag.split(|it: char| !it.is_ascii_hexdigit()).find(|it| it.len() == 32)?;
        hasher.update(u128::from_str_radix(hex, 16).ok()?.to_be_bytes());
    }
    Some(quoted(&format!("{:x}-{count}", hasher.finalize())))
}

/// Some servers quote an ETag in a listing and not in a header, or the other way round.
fn quoted(etag: &str) -> String {
    format!("\"{}\"", etag.trim_matches('"'))
}

fn signer_of(store: &dyn Bucket) -> object_store::Result<&dyn Signer> {
    store.signer().ok_or_else(|| Error::NotSupported { source: "it signs no requests".into() })
}

/// What Sluice needs of an answer that lists uploads, the chunks of one, or an object's tags.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "PascalCase")]
struct Listing {
    upload: Vec<Listing>,
    part: Vec<Listing>,
    tag_set: Option<Box<Listing>>,
    tag: Vec<Listing>,
    key: String,
    upload_id: String,
    part_number: u32,
    e_tag: String,
    value: String,
}

/// One page of a listing of unfinished uploads, or of versions.
struct HiddenPage {
    /// Each one's key and id.
    entries: Vec<(String, String)>,
    /// The same for where the next page begins.
    next: Option<(String, String)>,
}

impl HiddenPage {
    fn parse(xml: &[u8]) -> Option<HiddenPage> {
        #[derive(Deserialize)]
        #[serde(rename_all = "PascalCase")]
        struct Entry {
            key: String,
            #[serde(alias = "UploadId", default)]
            version_id: String,
        }
        // Versions and delete markers come mixed.
        #[derive(Deserialize)]
        enum Element {
            #[serde(alias = "Version", alias = "DeleteMarker")]
            Upload(Entry),
            IsTruncated(bool),
            NextKeyMarker(String),
            #[serde(alias = "NextUploadIdMarker")]
            NextVersionIdMarker(String),
            #[serde(other)]
            Other,
        }
        #[derive(Deserialize)]
        struct Page {
            #[serde(rename = "$value", default)]
            elements: Vec<Element>,
        }
        let mut entries = Vec::new();
        let mut next = (String::new(), String::new());
        // An error can come with status 200, and never says whether it is truncated.
        let mut has_more = None;
        for element in quick_xml::de::from_reader::<_, Page>(xml).ok()?.elements {
            match element {
                Element::Upload(Entry { key, version_id }) => entries.push((key, version_id)),
                Element::IsTruncated(is_truncated) => has_more = Some(is_truncated),
                Element::NextKeyMarker(key) => next.0 = key,
                Element::NextVersionIdMarker(id) => next.1 = id,
                Element::Other => {}
            }
        }
        Some(HiddenPage { entries, next: has_more?.then_some(next) })
    }
}

fn explain(url: &str, error: &Error) -> Failure {
    let cause = without_secrets(&error.to_string());
    match error {
        Error::NotFound { .. } => Failure::Fatal(format!("{url} was not found ({cause})")),
        Error::Precondition { .. } => {
            Failure::Fatal(format!("{url} has changed since it was listed; submit the job again"))
        }
        Error::InvalidPath { .. } => Failure::Fatal(format!(
            "{url} has an object whose key Sluice cannot use ({}); rename that object",
            cause.escape_debug()
        )),
        Error::PermissionDenied { .. } | Error::Unauthenticated { .. } => Failure::Fatal(format!(
            "{url}: S3 refused ({cause}); check the AWS credentials and the bucket's policy"
        )),
        _ if cause.contains(NO_LISTING) => {
            Failure::Fatal(format!("{url}: {NO_LISTING}; check the AWS settings"))
        }
        _ => Failure::Retryable(format!("{url}: {cause}; check the AWS settings")),
    }
}

/// Whether S3 has answered that the token is bad or the region wrong, for which it has no 403.
fn is_rejected(error: &Error) -> bool {
    let said = error.to_string();
    (said.contains("status code: 400 ") && !said.contains("RequestTimeout"))
        || said.contains("Received redirect without LOCATION")
}

/// The body of an S3 error can repeat the request, session token and all, and a URL's query holds
/// the upload's id. So only the error's code is kept, or else what comes before any body.
fn without_secrets(error: &str) -> String {
    if let Some((code, _)) = error.split_once("<Code>").and_then(|it| it.1.split_once("</Code>")) {
        return code.into();
    }
    let words = error.split(['<', '{', '\n']).next().unwrap_or_default().split_whitespace();
    Vec::from_iter(words.filter_map(|word| word.split('?').next())).join(" ")
}

/// Makes a bucket that lies in this process's memory.
#[cfg(test)]
pub(crate) fn bucket_in_memory(name: &str) {
    BUCKETS.lock().unwrap().insert(name.into(), Arc::new(object_store::memory::InMemory::new()));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_is_cut_off_when_its_lease_ends_and_goes_on_where_it_was() {
        use std::io::{BufRead, BufReader, Write};
        use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        LazyLock::force(&RUNTIME);
        let store = object_store::aws::AmazonS3Builder::new()
            .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
            .with_allow_http(true)
            .with_bucket_name("b")
            .with_access_key_id("key")
            .with_secret_access_key("secret")
            .with_http_connector(crate::if_match::Connector);
        let store = Arc::new(store.build().unwrap());
        let object = Object {
            store,
            bucket: "b".into(),
            key: "k".into(),
            is_input: false,
            lease: Lease::default(),
        };
        let is_over = Arc::new(AtomicBool::new(false));
        let ends_lease = is_over.clone();
        let server = std::thread::spawn(move || {
            // The first answer stops short, and the second is whole.
            for last in [3, 10] {
                let (mut tcp, _) = listener.accept().unwrap();
                tcp.set_read_timeout(Some(Duration::from_secs(30))).unwrap();
                let mut lines = BufReader::new(tcp.try_clone().unwrap()).lines();
                let head = lines.by_ref().map(|it| it.unwrap()).take_while(|it| !it.is_empty());
                let range = head.filter(|it| it.starts_with("range: bytes=")).last().unwrap();
                let first: usize = range[13..14].parse().unwrap();
                let (left, body) = (10 - first, &"0123456789"[first..last]);
                let answer = format!(
                    "HTTP/1.1 206 OK\r\nContent-Range: bytes {first}-9/10\r\nETag: \"1\"\r\n\
                     Content-Length: {left}\r\n\r\n{body}"
                );
                tcp.write_all(answer.as_bytes()).unwrap();
                std::thread::sleep(Duration::from_millis(100));
                ends_lease.store(true, SeqCst);
                let ending = lines.next().map(|it| it.unwrap_err().kind());
                assert!(ending.is_none_or(|it| it == std::io::ErrorKind::ConnectionReset));
            }
        });
        let lease = Lease::new(move || Duration::from_millis((!is_over.load(SeqCst)).into()));
        let mut content = Vec::new();
        object.under(&lease).read_on(0..10, None, &mut content).unwrap_err();
        object
            .under(&Lease::new(|| Duration::from_secs(1)))
            .read_on(0..10, None, &mut content)
            .unwrap();
        assert_eq!(content, b"0123456789");
        server.join().unwrap();
    }

    #[test]
    fn errors_lose_their_secrets() {
        let refused = "PUT http://s3/b/k?uploadId=ID: 403: \
                       <Error><Code>SignatureDoesNotMatch</Code>\
                       <CanonicalRequest>x-amz-security-token:TOKEN</CanonicalRequest></Error>";
        assert_eq!(without_secrets(refused), "SignatureDoesNotMatch");
        let broken = "PUT http://s3/b/k?uploadId=ID timed out <html>TOKEN";
        assert_eq!(without_secrets(broken), "PUT http://s3/b/k timed out");
    }

    #[test]
    fn a_worker_keeps_to_its_roots() {
        let host = Host { roots: vec!["/".into(), "s3://b/open".into()], ..Host::default() };
        let admit = |url, host| Object::admit(url, host, StorageAccess::Read);
        for url in ["s3://b/opened/x", "s3://b/open/../shut", "s3://c/open/x", "s3://b"] {
            assert!(admit(url, Some(&host)).is_err(), "{url}");
        }
        assert!(admit("s3://b/open/x", Some(&host)).is_ok());
        let analyst = host.confined_to(&Some(vec!["/".into(), "s3://b/open/ann".into()]));
        assert!(admit("s3://b/open/x", Some(&analyst)).is_err());
        assert!(admit("s3://b/open/ann/x", Some(&analyst)).is_ok());
    }
}

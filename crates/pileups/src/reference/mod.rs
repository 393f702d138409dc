//! The reference genome, read a window at a time and never held whole.
//!
//! A mapper sends only how reads differ from the reference, so a worker with another reference
//! would make counts that look right and are wrong. No task therefore reads the FASTA file. Each
//! machine packs it once and keeps the result in its [`Cache`], and a job names its
//! reference by the hash of the packed form. A worker uses nothing that has another hash. If it
//! has no such FASTA file, it is sent the packed form.
//!
//! A worker *pins* the packed form in the job's folder, so that the job's later executors need the
//! FASTA file no more.

mod cache;
mod fasta;
mod packed;

pub use cache::code;
pub(crate) use cache::{PAGE_LEAD, Page, PageCache};
pub use packed::{Contig, LastBlock};

use crate::names::NameIndex;
use crate::storage::Storage;
use crate::window::{WIDTH, Window};
use md5::{Digest, Md5};
use packed::{Packed, Packer};
use sluice_mapreduce::{Cache, ContentHash, Failure, Host, Result, disk};
use std::fs::{File, Metadata};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex, OnceLock, PoisonError};

/// A plain FASTA file up to this size is packed in milliseconds, so it is not worth a file in the
/// cache.
const MAX_UNCACHED_BYTES: u64 = 4 << 20;
const HASHED_AT_ONCE: u64 = 64 << 10;

/// An open reference.
pub struct Reference {
    /// The FASTA file as the analyst named it, for messages.
    path: PathBuf,
    hash: ContentHash,
    packed: Packed,
    numbers: NameIndex,
    ranks: OnceLock<Arc<[u32]>>,
    prefix_hashes: OnceLock<Vec<u64>>,
    cache: Option<Cache>,
    /// Where the job has pinned it.
    pin: Option<PathBuf>,
    is_damaged: AtomicBool,
}

impl Reference {
    /// Opens whatever the FASTA file at `path` holds now. It is read only if `cache` has not seen
    /// it in this state.
    pub fn of_fasta(path: &Path, cache: Option<&Cache>) -> Result<Reference> {
        // Opening a named pipe would wait for a writer.
        let open = || check_regular(path.metadata()).and_then(|_| File::open(path));
        Reference::of_opened(&|| Ok((path.to_owned(), open().map_err(unreadable(path))?)), cache)
    }

    fn of_opened(
        open: &dyn Fn() -> Result<(PathBuf, File)>,
        cache: Option<&Cache>,
    ) -> Result<Reference> {
        let attempt = || {
            let (path, file) = &open()?;
            let (hash, storage) = pack(path, file, cache)?;
            Ok(Reference::new(path, hash, storage, cache))
        };
        // A damaged copy is out of the cache after the first attempt.
        attempt()?.or_else(|_| attempt()?)
    }

    /// Opens the reference that has this hash: a copy that this job has pinned or this worker was sent,
    /// or else the FASTA file at `path`. If that is missing or differs, the failure asks for a copy.
    pub fn open(path: &Path, hash: ContentHash, host: &Host) -> Result<Reference> {
        let pin = host.common_folder.as_ref().map(|folder| folder.join(hash.to_string()));
        let reference = match pin.as_ref().and_then(|pin| File::open(pin).ok()) {
            Some(file) => Reference::new(path, hash, Storage::File(file), host.cache.as_ref())
                .inspect_err(|_| unpin(&pin))?,
            None => Reference::find(path, hash, host)?,
        };
        // Without a pin, each executor only has to find the reference by itself.
        let _ = pin.as_ref().filter(|pin| !pin.exists()).map(|pin| reference.pin_at(pin));
        Ok(Reference { pin, ..reference })
    }

    /// Each contig's place in an order that has the chromosomes first, wherever they lie among the scaffolds. They are
    /// the longest contigs, and of the rest, such as the mitochondrion, those with the shortest names.
    pub(crate) fn ranks(&self) -> Arc<[u32]> {
        const LONGEST: usize = 26;
        let ranks = self.ranks.get_or_init(|| {
            let contigs = self.contigs();
            let mut order = Vec::from_iter(0..contigs.len());
            order.sort_by_key(|number| std::cmp::Reverse(contigs[*number].length));
            let name = |number: &usize| (contigs[*number].name.len(), &contigs[*number].name);
            order[LONGEST.min(contigs.len())..].sort_by_key(name);
            let mut ranks = vec![0; contigs.len()];
            (0..).zip(order).for_each(|(rank, number)| ranks[number] = rank);
            ranks.into()
        });
        ranks.clone()
    }

    /// Opens a job's reference at a client: the user's packed copy, or else the FASTA file at `path`.
    pub fn of_user(path: &Path, hash: ContentHash) -> Result<Reference> {
        let cache = Cache::of_user();
        match cache.as_ref().and_then(|cache| cache.get(hash)) {
            Some(file) => Reference::new(path, hash, Storage::File(file), cache.as_ref()),
            None => Reference::open(
                path,
                hash,
                &Host { roots: vec!["/".into()], cache, ..Host::default() },
            ),
        }
    }

    fn find(path: &Path, hash: ContentHash, host: &Host) -> Result<Reference> {
        let cache = host.cache.as_ref();
        if let Some(file) = host.received(hash) {
            return Reference::new(path, hash, Storage::File(file), cache);
        }
        // A pin does not outlast its worker, but this note that the job could read the file does.
        let wanted = host.on_demand.iter().find(|it| it.hash == hash);
        let job = host.common_folder.as_ref().and_then(|it| it.file_stem());
        let note = wanted.zip(job).map(|(it, job)| format!("{job:?} read {}", it.dataset));
        let failure = match Reference::of_opened(&|| host.open_to_read(path), cache) {
            Ok(found) if found.hash == hash => {
                note.map_or(Ok(()), |note| found.keep(&note, host))?;
                return Ok(found);
            }
            Ok(_) => Failure::Fatal(format!(
                "{}: this reference differs from the one that the job was submitted with",
                path.display()
            )),
            Err(failure @ Failure::NotShared(_)) => return Err(host.ask_for(hash, failure)),
            Err(failure) => failure,
        };
        let mut caches = cache.into_iter().chain(&host.small_cache);
        let kept =
            caches.find_map(|it| Some((it, it.recall(note.as_ref()?).filter(|it| it.0 == hash)?)));
        match kept {
            Some((cache, (_, file))) => {
                Reference::new(path, hash, Storage::File(file), Some(cache))
            }
            None => Err(host.ask_for(hash, failure)),
        }
    }

    /// Makes the packed form outlast the worker's process, under this note.
    fn keep(&self, note: &str, host: &Host) -> Result<()> {
        match (&self.packed.storage, &host.cache, &host.small_cache) {
            (Storage::File(_), Some(cache), _) => cache.remember(note, self.hash),
            (Storage::Memory(bytes), _, Some(cache)) => {
                let saved = cache.insert(&mut |out| out.write_all(bytes).map_err(disk(&self.path)));
                // The task has all that it needs without this copy.
                saved.and_then(|_| cache.remember(note, self.hash)).or(Ok(()))
            }
            _ => Ok(()),
        }
    }

    fn pin_at(&self, pin: &Path) -> io::Result<()> {
        match (&self.packed.storage, &self.cache, pin.parent()) {
            (Storage::Memory(bytes), _, Some(folder)) => {
                let mut draft = tempfile::NamedTempFile::new_in(folder)?;
                draft.write_all(bytes)?;
                Ok(draft.persist(pin).map(drop)?)
            }
            (_, Some(cache), _) => std::fs::hard_link(cache.path(self.hash), pin),
            _ => Ok(()),
        }
    }

    /// Makes sure that the packed form is in the cache, from where it can be uploaded.
    pub fn store(&self) -> Option<ContentHash> {
        let cache = self.cache.as_ref()?;
        if let (None, Storage::Memory(bytes)) = (cache.get(self.hash), &self.packed.storage) {
            cache.insert(&mut |out| out.write_all(bytes).map_err(disk(&self.path))).ok()?;
        }
        Some(self.hash)
    }

    fn new(
        path: &Path,
        hash: ContentHash,
        storage: Storage,
        cache: Option<&Cache>,
    ) -> Result<Reference> {
        let packed = Packed::open(storage).map_err(|error| discard(path, hash, cache, error))?;
        Ok(Reference {
            path: path.to_owned(),
            hash,
            numbers: NameIndex::of(packed.contigs()),
            ranks: OnceLock::new(),
            prefix_hashes: OnceLock::new(),
            packed,
            cache: cache.cloned(),
            pin: None,
            is_damaged: AtomicBool::new(false),
        })
    }

    /// Identifies the contigs' names and bases.
    pub fn hash(&self) -> ContentHash {
        self.hash
    }

    /// For each contig, what identifies the reference that ends with it.
    pub fn prefix_hashes(&self) -> &[u64] {
        let add = |hash: &mut u64, Contig { name, length, md5, .. }: &Contig| {
            *hash = crate::selection::checksum(&(*hash, name, length, md5));
            Some(*hash)
        };
        self.prefix_hashes.get_or_init(|| self.contigs().iter().scan(0, add).collect())
    }

    /// The FASTA file, as the job names it.
    pub fn path(&self) -> &Path {
        &self.path
    }

    /// The length of all contigs together.
    pub fn bases(&self) -> u64 {
        self.contigs().last().map_or(0, |last| last.start + last.length)
    }

    /// Numbers the windows in their order, and leaves few numbers out.
    pub fn number_of(&self, Window { contig, index }: Window) -> u64 {
        let start = self.contigs()[contig as usize].start;
        start / u64::from(WIDTH) + u64::from(contig) + u64::from(index)
    }

    /// In the order of the FASTA file.
    pub fn contigs(&self) -> &[Contig] {
        self.packed.contigs()
    }

    /// A contig's index in the reference.
    pub fn contig_id(&self, name: &[u8]) -> Option<u32> {
        self.numbers.find(self.contigs(), name)
    }

    /// Replaces `letters` with the bases in `range`, in upper case. Past the contig's end they are
    /// N.
    pub fn read(&self, contig: u32, range: Range<u64>, letters: &mut Vec<u8>) -> Result<()> {
        letters.resize((range.end - range.start) as usize, 0);
        self.read_as(&mut LastBlock::default(), (contig, range.start), letters, |letter| letter)
    }

    /// See `Packed::read`.
    #[inline]
    pub fn read_as(
        &self,
        last: &mut LastBlock,
        from: (u32, u64),
        out: &mut [u8],
        spell: impl Fn(u8) -> u8,
    ) -> Result<()> {
        self.packed.read(last, from, out, spell).map_err(|error| {
            let is_news = !self.is_damaged.swap(true, Relaxed);
            if is_news {
                unpin(&self.pin);
            }
            discard(&self.path, self.hash, self.cache.as_ref().filter(|_| is_news), error)
        })
    }

    /// The contig's checksum as a header's `M5` gives it.
    pub fn md5(&self, contig: u32) -> String {
        format!("{:032x}", u128::from_be_bytes(self.contigs()[contig as usize].md5))
    }

    /// The MD5 of some of a contig's bases, in upper case.
    pub fn md5_of(&self, contig: u32, range: Range<u64>) -> Result<[u8; 16]> {
        let (mut hash, mut letters) = (Md5::new(), Vec::new());
        for start in range.clone().step_by(HASHED_AT_ONCE as usize) {
            self.read(contig, start..range.end.min(start + HASHED_AT_ONCE), &mut letters)?;
            hash.update(&letters);
        }
        Ok(hash.finalize().into())
    }
}

/// A job's reference, which is opened on first use, and again if its packed copy proves damaged.
pub struct LazyReference {
    path: PathBuf,
    hash: ContentHash,
    host: Host,
    /// Tasks may still be using a damaged copy, so each opening has a place of its own.
    openings: [OnceLock<Reference>; 3],
    opening: Mutex<()>,
}

impl LazyReference {
    /// Takes the arguments of [`Reference::open`].
    pub fn new(path: PathBuf, hash: ContentHash, host: Host) -> LazyReference {
        LazyReference { path, hash, host, openings: Default::default(), opening: Mutex::default() }
    }

    /// A failure to open it is not remembered, since its cause may pass.
    pub fn get(&self) -> Result<&Reference> {
        let open = || Reference::open(&self.path, self.hash, &self.host);
        let _alone = self.opening.lock().unwrap_or_else(PoisonError::into_inner);
        let is_sound =
            |it: &&OnceLock<Reference>| it.get().is_none_or(|it| !it.is_damaged.load(Relaxed));
        let opening = self.openings.iter().find(is_sound).ok_or_else(|| {
            Failure::Damaged("the cache keeps damaging the reference; check its disk".into())
        })?;
        match opening.get() {
            Some(reference) => Ok(reference),
            None => open().map(|reference| opening.get_or_init(|| reference)),
        }
    }
}

/// A base as it is written in `REF` and `ALT`: one of `ACGT` in upper case, or else `N`.
#[inline]
pub fn normalize_base(letter: u8) -> u8 {
    match letter.to_ascii_uppercase() {
        upper @ (b'A' | b'C' | b'G' | b'T') => upper,
        _ => b'N',
    }
}

/// The packed form of a FASTA file, and its hash.
fn pack(path: &Path, file: &File, cache: Option<&Cache>) -> Result<(ContentHash, Storage)> {
    let shown = path.display();
    let metadata = check_regular(file.metadata()).map_err(unreadable(path))?;
    let mut write = |out: &mut dyn Write| {
        let mut packer = Packer::new(out);
        fasta::read(file, &mut packer).map_err(|problem| {
            let advice = "give --reference a FASTA file with even lines, plain or from bgzip";
            Failure::Fatal(format!("{shown}: {problem}; {advice}"))
        })?;
        packer.finish().map_err(|error| {
            let advice = "make room for a quarter of its size, or set SLUICE_CACHE";
            Failure::Disk(format!("cannot write a packed copy of {shown}: {error}; {advice}"))
        })
    };
    if metadata.len() <= MAX_UNCACHED_BYTES && !fasta::is_bgzipped(file) {
        let mut bytes = Vec::new();
        write(&mut bytes)?;
        return Ok((ContentHash::of(&bytes), Storage::Memory(bytes.into())));
    }
    let (hash, packed) = match cache {
        Some(cache) => cache.derive(packed::RECIPE, (path, file), &mut write)?,
        None => {
            // The open file outlives its folder.
            let folder = tempfile::tempdir().map_err(disk(&std::env::temp_dir()))?;
            let cache = Cache::open(&folder.path().join("cache"));
            cache.map_err(disk(folder.path()))?.insert(&mut write)?
        }
    };
    Ok((hash, Storage::File(packed)))
}

fn check_regular(metadata: io::Result<Metadata>) -> io::Result<Metadata> {
    Some(metadata?).filter(Metadata::is_file).ok_or(io::Error::other("it is not a regular file"))
}

fn unreadable(path: &Path) -> impl Fn(io::Error) -> Failure {
    let shown = path.display();
    move |error| Failure::Fatal(format!("{shown}: {error}; check the file given as --reference"))
}

fn unpin(pin: &Option<PathBuf>) {
    let _ = pin.as_ref().map(std::fs::remove_file);
}

/// Takes a damaged copy out of the cache, so that the next attempt makes a new one.
fn discard(path: &Path, hash: ContentHash, cache: Option<&Cache>, error: io::Error) -> Failure {
    cache.inspect(|cache| cache.remove(hash));
    let path = path.display();
    Failure::Damaged(format!(
        "the packed copy of {path} was damaged ({error}) and has been dropped; try again"
    ))
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;

    #[test]
    fn a_job_keeps_its_reference_and_blames_the_machine_for_a_damaged_copy() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().canonicalize().unwrap().join(name);
        fs::create_dir(path("job")).unwrap();
        fs::write(path("it.fa"), ">first\nACGT\n").unwrap();
        let hash = Reference::of_fasta(&path("it.fa"), None).unwrap().hash();
        let host =
            Host { roots: vec![path("")], common_folder: Some(path("job")), ..Host::default() };
        let open = || Reference::open(&path("it.fa"), hash, &host).map(|it| it.bases());
        assert_eq!(open(), Ok(4));
        fs::write(path("job").join(hash.to_string()), "damaged").unwrap();
        assert!(matches!(open(), Err(Failure::Damaged(_))));
        assert_eq!(open(), Ok(4));
        fs::write(path("it.fa"), ">second\nA\n").unwrap();
        assert_eq!(open(), Ok(4));
    }

    #[test]
    fn a_job_keeps_a_small_reference_though_its_worker_restarts() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name: &str| folder.path().canonicalize().unwrap().join(name);
        fs::write(path("it.fa"), ">first\nACGT\n").unwrap();
        let hash = Reference::of_fasta(&path("it.fa"), None).unwrap().hash();
        // Each start of a worker gives the job a new folder.
        let open = |job_folder: &str| {
            fs::create_dir(path(job_folder)).unwrap();
            let host = Host {
                roots: vec![path("")],
                common_folder: Some(path(job_folder)),
                cache: Some(Cache::open(&path("cache")).unwrap()),
                small_cache: Some(Cache::open(&path("small-cache")).unwrap()),
                on_demand: vec![sluice_mapreduce::OnDemand { hash, dataset: "hers".into() }],
                ..Host::default()
            };
            Reference::open(&path("it.fa"), hash, &host).map(|it| it.bases())
        };
        assert_eq!(open("1.a"), Ok(4));
        fs::write(path("it.fa"), ">second\nA\n").unwrap();
        assert_eq!(open("1.b"), Ok(4));
        assert!(matches!(open("2.c"), Err(Failure::LacksFile(..))), "another job never read it");
        fs::write(path("it.fa"), ">first\nACGT\n").unwrap();
        let host = Host {
            roots: vec![path("")],
            common_folder: Some(path("2.c")),
            small_cache: Some(Cache::open(&path("small-cache")).unwrap()),
            on_demand: vec![sluice_mapreduce::OnDemand { hash, dataset: "hers".into() }],
            ..Host::default()
        };
        fs::remove_dir_all(path("small-cache")).unwrap();
        let opened = Reference::open(&path("it.fa"), hash, &host).map(|it| it.bases());
        assert_eq!(opened, Ok(4), "a copy that cannot be saved fails no task");
    }

    #[test]
    fn a_link_that_is_swapped_in_does_not_lead_to_a_reference_that_is_not_shared() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().canonicalize().unwrap().join(name);
        fs::create_dir(path("eve")).unwrap();
        fs::write(path("secret.fa"), ">secret\nACGT\n").unwrap();
        let secret = Reference::of_fasta(&path("secret.fa"), None).unwrap().hash();
        let host =
            Host { roots: vec![path("")], shared: Some(vec![path("eve")]), ..Host::default() };
        let (next, hers) = (path("eve/next"), path("eve/hers.fa"));
        std::thread::scope(|scope| {
            let swapping = scope.spawn(|| {
                for _ in 0..20_000 {
                    fs::write(&next, ">own\nA\n").and_then(|()| fs::rename(&next, &hers)).unwrap();
                    std::os::unix::fs::symlink("../secret.fa", &next).unwrap();
                    fs::rename(&next, &hers).unwrap();
                }
            });
            while !swapping.is_finished() {
                assert!(Reference::open(&hers, secret, &host).is_err());
            }
        });
    }
}

//! The lists that a worker keeps for the schedulers, who may lose theirs. It shows them to every leader.

use serde::Serialize;
use serde::de::DeserializeOwned;
use sluice_catalog::hash_of;
use sluice_protocol::encoding::{Version, Versions, encode_versioned};
use sluice_protocol::{Fact, Memo};
use sluice_store::{Health, Store, Volume};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use tokio::sync::watch;
use tokio::task::spawn_blocking;

pub const MEMOS_FILE: &str = "withdrawals";

/// The schedulers begin an epoch whenever most of them have been down at once.
const MAX_EPOCHS: usize = 64;

/// A disk that is full may soon have room again.
const RETRY_PAUSE: Duration = Duration::from_secs(1);

pub struct Remembered<T> {
    /// How often the list has changed, and the list.
    latest: watch::Sender<(u64, Vec<T>)>,
    /// The last of those changes that is on some disk.
    saved: watch::Sender<u64>,
}

impl<T: Clone + Serialize + DeserializeOwned + Send + Sync + 'static> Remembered<T> {
    /// Reads the file of this name on each disk, and from now on keeps on all of them what any had. If none
    /// can be read, the leader sends what it knows again.
    pub fn open(
        store: &Store,
        name: &str,
        migrate: fn(Version, &[u8]) -> io::Result<Vec<T>>,
    ) -> Remembered<T> {
        let lists = Vec::from_iter(
            store.sound().iter().map(|volume| read(volume.root().join(name), migrate)),
        );
        let (mut held, mut seen) = (lists.concat(), BTreeSet::new());
        held.retain(|entry| seen.insert(hash_of(entry)));
        let is_any_behind = lists.iter().any(|list| list.len() < held.len());
        let remembered =
            Remembered { latest: watch::Sender::new((0, held)), saved: watch::Sender::new(0) };
        for volume in store.volumes() {
            tokio::spawn(keep_saving(
                volume.clone(),
                volume.root().join(name),
                remembered.latest.subscribe(),
                remembered.saved.clone(),
            ));
        }
        if is_any_behind {
            remembered.save_again();
        }
        remembered
    }

    /// Some disk may lack the list.
    pub fn save_again(&self) {
        self.latest.send_if_modified(|(_, held)| !held.is_empty());
    }

    /// Ends once some disk has the list as it is now.
    pub fn stored(&self) -> impl Future<Output = Result<(), watch::error::RecvError>> + use<T> {
        let (wanted, mut saved) = (self.latest.borrow().0, self.saved.subscribe());
        if *saved.borrow() < wanted {
            // The last try may have failed.
            self.save_again();
        }
        async move { saved.wait_for(|saved| *saved >= wanted).await.map(drop) }
    }

    pub fn held(&self) -> Vec<T> {
        self.latest.borrow().1.clone()
    }

    pub fn change(&self, change: impl FnOnce(&mut Vec<T>)) {
        self.latest.send_modify(|(number, held)| {
            *number += 1;
            change(held)
        });
    }
}

fn read<T: DeserializeOwned>(
    path: PathBuf,
    migrate: fn(Version, &[u8]) -> io::Result<Vec<T>>,
) -> Vec<T> {
    let read = fs::read(&path).and_then(|bytes| Versions::SUPPORTED.decode_stored(&bytes, migrate));
    read.map(|(_, held)| held).unwrap_or_else(|error| {
        if error.kind() != ErrorKind::NotFound {
            tracing::warn!(%error, "cannot read {}", path.display());
        }
        Vec::new()
    })
}

/// Nothing says under which paths a withdrawn label's files, or copies of them, have been read.
pub fn voids_runs_by_path(memo: &Memo) -> bool {
    matches!(memo.fact, Fact::Consent { files: Some(_), .. } | Fact::PathsRead)
}

/// Whether one of these disks was out when the runs by path were dropped from another.
pub fn has_any_missed_a_withdrawal<'a>(disks: impl Iterator<Item = &'a Volume>) -> bool {
    let lists = BTreeSet::from_iter(disks.map(|disk| {
        let memos = read(disk.root().join(MEMOS_FILE), sluice_migrations::memos);
        BTreeSet::from_iter(memos.into_iter().filter(voids_runs_by_path).map(|memo| memo.id))
    }));
    lists.len() > 1
}

impl Remembered<Memo> {
    pub fn add(&self, more: Vec<Memo>) {
        self.change(|held| {
            let ids = BTreeSet::from_iter(held.iter().map(|it| it.id));
            held.extend(more.into_iter().filter(|it| !ids.contains(&it.id)));
            Memo::trim(held);
        });
    }
}

impl Remembered<u64> {
    /// Adds an epoch, unless it is known.
    pub fn note(&self, epoch: u64) {
        if !self.latest.borrow().1.contains(&epoch) {
            self.change(|held| {
                held.push(epoch);
                held.drain(..held.len().saturating_sub(MAX_EPOCHS));
            });
        }
    }
}

async fn keep_saving<T: Clone + Serialize + Send + 'static>(
    volume: Volume,
    path: PathBuf,
    mut changes: watch::Receiver<(u64, Vec<T>)>,
    saved: watch::Sender<u64>,
) {
    let mut failed = None;
    while changes.changed().await.is_ok() {
        let (file, (number, held)) = (path.clone(), changes.borrow_and_update().clone());
        if volume.health() == Health::Sound
            && let Ok(result) = spawn_blocking(move || save(&file, &held)).await
        {
            match result {
                Ok(()) => saved.send_modify(|saved| *saved = number.max(*saved)),
                Err(error) => {
                    if failed.replace(number) != Some(number) {
                        tracing::warn!(%error, "cannot store {}", path.display());
                    }
                    tokio::time::sleep(RETRY_PAUSE).await;
                    changes.mark_changed();
                }
            }
        }
    }
}

fn save(path: &Path, held: &impl Serialize) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&encode_versioned(Versions::SUPPORTED.newest, held)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

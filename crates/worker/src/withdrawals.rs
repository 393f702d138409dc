//! The worker's copy of the cluster's [`Withdrawal`]s, which it shows to every leader.

use sluice_protocol::Withdrawal;
use sluice_protocol::encoding::{Versions, encode_versioned};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

pub struct Withdrawals(watch::Sender<Vec<Withdrawal>>);

impl Withdrawals {
    /// Reads the file in a worker's folder, and keeps it up to date from now on. If it cannot be
    /// read, the leader sends its content again.
    pub fn open(folder: &Path) -> Withdrawals {
        let path = folder.join("withdrawals");
        let read = fs::read(&path).and_then(|bytes| Versions::SUPPORTED.decode_versioned(&bytes));
        let held = read.map(|(_, held)| held).unwrap_or_else(|error| {
            if error.kind() != ErrorKind::NotFound {
                tracing::warn!(%error, "cannot read {}", path.display());
            }
            Vec::new()
        });
        let (sender, changes) = watch::channel(held);
        tokio::spawn(keep_saving(path, changes));
        Withdrawals(sender)
    }

    pub fn held(&self) -> Vec<Withdrawal> {
        self.0.borrow().clone()
    }

    pub fn add(&self, more: Vec<Withdrawal>) {
        self.0.send_modify(|held| {
            let ids = BTreeSet::from_iter(held.iter().map(|it| it.id));
            held.extend(more.into_iter().filter(|it| !ids.contains(&it.id)));
            Withdrawal::trim(held);
        });
    }
}

async fn keep_saving(path: PathBuf, mut changes: watch::Receiver<Vec<Withdrawal>>) {
    while changes.changed().await.is_ok() {
        let (path, held) = (path.clone(), changes.borrow_and_update().clone());
        if let Ok(Err(error)) = spawn_blocking(move || save(&path, &held)).await {
            tracing::warn!(%error, "cannot store the list of withdrawn rights");
        }
    }
}

fn save(path: &Path, held: &Vec<Withdrawal>) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file =
        File::options().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
    file.write_all(&encode_versioned(Versions::SUPPORTED.newest, held)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    path.parent().map_or(Ok(()), |folder| File::open(folder)?.sync_all())
}

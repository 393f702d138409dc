//! Turns committed entries into the [`State`], and the state into snapshots.
//!
//! The state lives in memory only. After a start it is rebuilt from the last snapshot and the log.
//!
//! Each batch of changes and each snapshot begins with the version of its encoding. The *log
//! version* is the highest that has been applied, or else the oldest that the member speaks.
//! Snapshots are written in it, so a member that can read the log can also read any other
//! member's snapshot.

use crate::compaction::Backlog;
use crate::history::{Claim, Epochs};
use crate::raft::{Entry, LogId, Snapshot, SnapshotMeta, Types};
use crate::store::{LogStore, RaftState, Write};
use crate::{LeaderEvent, State};
use bytes::Bytes;
use futures_util::{Stream, TryStreamExt};
use openraft::alias::StoredMembershipOf;
use openraft::storage::{EntryResponder, RaftStateMachine};
use openraft::{EntryPayload, RaftSnapshotBuilder, StoredMembership};
use sluice_protocol::Term;
use sluice_protocol::encoding::{Version, Versions, decode, encode_versioned};
use std::sync::{Arc, Mutex, MutexGuard};
use std::{io, mem};
use tokio::sync::Notify;
use tokio::sync::mpsc::UnboundedSender;
use tokio::task::spawn_blocking;

/// Changes that are committed together.
pub type Batch<Change> = Vec<Change>;

/// The state, and the chunks so far of a batch that is not yet complete.
pub type SnapshotContent<S> = (S, Vec<u8>);

#[derive(Clone)]
pub struct StateMachine<S: State> {
    applied: Arc<Mutex<Applied<S>>>,
    store: LogStore,
    versions: Versions,
    backlog: Arc<Mutex<Backlog>>,
    /// Is notified after each entry for as long as a snapshot is [due](Backlog::is_due).
    pub snapshot_due: Arc<Notify>,
}

struct Applied<S: State> {
    meta: SnapshotMeta,
    state: S,
    log_version: Version,
    /// The chunks so far of a batch whose last chunk is still to come.
    unfinished: Vec<u8>,
    /// Where the changes of this member's own term as leader are reported.
    listener: Option<(Term, UnboundedSender<LeaderEvent<S::Change>>)>,
}

impl<S: State> StateMachine<S> {
    pub fn new(store: LogStore, versions: Versions) -> StateMachine<S> {
        StateMachine {
            applied: Arc::new(Mutex::new(Applied::new(versions))),
            store,
            versions,
            backlog: Arc::default(),
            snapshot_due: Arc::default(),
        }
    }

    /// Finds the history of a stored log, by applying it to a state of its own.
    pub async fn claim_of(&self, stored: RaftState) -> io::Result<Claim> {
        self.run_blocking(move |StateMachine { versions, .. }| {
            let mut applied = match stored.snapshot {
                Some((meta, bytes)) => Applied::<S>::from_snapshot(meta, &bytes, versions)?,
                None => Applied::new(versions),
            };
            let covered = applied.meta.last_log_id.map(|last| last.index);
            let mut chunks = Vec::from_iter(stored.log.into_values().filter(|entry| {
                Some(entry.log_id.index) > covered
                    && matches!(entry.payload, EntryPayload::Normal(_))
            }));
            // A leader proposes a chunk only once all before it are committed.
            let last = chunks.pop();
            let mut all = Vec::from_iter(applied.state.epoch());
            for entry in chunks {
                applied.apply(entry, versions)?;
                all.extend(applied.state.epoch());
            }
            let (committed, epoch) = (applied.state.history(), applied.state.epoch());
            last.into_iter().try_for_each(|entry| applied.apply(entry, versions))?;
            all.extend(applied.state.epoch());
            all.dedup();
            let epochs = Epochs { all, committed: epoch };
            Ok(Claim { committed, latest: applied.state.history(), is_running: false, epochs })
        })
        .await
    }

    pub fn log_version(&self) -> Version {
        self.lock().log_version
    }

    pub fn read<T>(&self, look: impl FnOnce(&S) -> T) -> T {
        look(&self.lock().state)
    }

    /// Returns the state as it is now, and from now on sends `listener` each change made in `term`.
    pub fn follow(&self, term: Term, listener: UnboundedSender<LeaderEvent<S::Change>>) -> S {
        let mut applied = self.lock();
        applied.listener = Some((term, listener));
        applied.state.clone()
    }

    fn lock(&self) -> MutexGuard<'_, Applied<S>> {
        self.applied.lock().expect("a change that panics stops the member")
    }

    fn backlog(&self) -> MutexGuard<'_, Backlog> {
        self.backlog.lock().expect("nothing panics with the lock")
    }

    /// Runs work that grows with the state on another thread, where it cannot delay a heartbeat.
    async fn run_blocking<T: Send + 'static>(
        &self,
        work: impl FnOnce(Self) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let machine = self.clone();
        spawn_blocking(move || work(machine)).await?
    }
}

impl<S: State> Applied<S> {
    fn new(versions: Versions) -> Applied<S> {
        let (meta, state, unfinished) = Default::default();
        Applied { meta, state, log_version: versions.oldest, unfinished, listener: None }
    }

    fn from_snapshot(meta: SnapshotMeta, bytes: &[u8], versions: Versions) -> io::Result<Self> {
        let (log_version, (state, unfinished)): (Version, SnapshotContent<S>) =
            versions.decode_stored(bytes, S::migrate).map_err(unreadable)?;
        let log_version = log_version.max(versions.oldest);
        Ok(Applied { meta, state, log_version, unfinished, listener: None })
    }

    fn apply(&mut self, Entry { log_id, payload }: Entry, versions: Versions) -> io::Result<()> {
        self.meta.last_log_id = Some(log_id);
        match payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(members) => {
                self.meta.last_membership = StoredMembership::new(Some(log_id), members);
            }
            EntryPayload::Normal(chunk) => {
                if chunk.first {
                    self.unfinished.clear();
                }
                self.unfinished.extend_from_slice(&chunk.bytes);
                if chunk.last {
                    let stored = mem::take(&mut self.unfinished);
                    let (version, body) = versions.split_stored(&stored).map_err(unreadable)?;
                    if version < versions.oldest {
                        // An old batch is of no term in which this member leads, so nobody listens.
                        return self.state.replay(version, body).map_err(unreadable);
                    }
                    let batch: Batch<S::Change> = decode(version, body).map_err(unreadable)?;
                    self.state.upgrade().map_err(unreadable)?;
                    self.log_version = self.log_version.max(version);
                    batch.into_iter().for_each(|change| self.change(log_id.leader_id.term, change));
                }
            }
        }
        Ok(())
    }

    fn change(&mut self, term: Term, change: S::Change) {
        self.state.apply(&change);
        if let Some((_, listener)) = self.listener.as_ref().filter(|(wanted, _)| *wanted == term) {
            // The term may be over.
            let _ = listener.send(LeaderEvent::Applied(change));
        }
    }
}

fn unreadable(error: io::Error) -> io::Error {
    io::Error::new(error.kind(), format!("cannot read the log: {error}"))
}

impl<S: State> RaftStateMachine<Types> for StateMachine<S> {
    type SnapshotData = Bytes;
    type SnapshotBuilder = Self;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        let meta = self.lock().meta.clone();
        Ok((meta.last_log_id, meta.last_membership))
    }

    async fn apply<E>(&mut self, mut entries: E) -> io::Result<()>
    where
        E: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        while let Some((entry, responder)) = entries.try_next().await? {
            self.backlog().add(&entry);
            self.run_blocking(|machine| {
                let mut applied = machine.lock();
                applied.apply(entry, machine.versions)?;
                machine.store.note_committed(applied.meta.last_log_id, applied.state.history());
                Ok(())
            })
            .await?;
            if let Some(responder) = responder {
                responder.send(());
            }
            let snapshot_bytes = self
                .store
                .read(|state| state.snapshot.as_ref().map_or(0, |(_, bytes)| bytes.len()));
            if self.backlog().is_due(snapshot_bytes) {
                self.snapshot_due.notify_one();
            }
        }
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Self {
        *self.backlog() = Backlog::default();
        self.clone()
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, bytes: Bytes) -> io::Result<()> {
        let (meta, snapshot) = (meta.clone(), (meta.clone(), bytes.clone()));
        self.run_blocking(move |machine| {
            let applied = Applied::<S>::from_snapshot(meta, &bytes, machine.versions)?;
            machine.store.note_committed(applied.meta.last_log_id, applied.state.history());
            *machine.lock() = applied;
            Ok(())
        })
        .await?;
        self.store.write(Write::Snapshot(snapshot)).await
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        Ok(self
            .store
            .read(|state| state.snapshot.clone())
            .map(|(meta, snapshot)| Snapshot { meta, snapshot }))
    }
}

impl<S: State> RaftSnapshotBuilder<Types> for StateMachine<S> {
    type SnapshotData = Bytes;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let build = |machine: Self| {
            let applied = machine.lock();
            let meta = applied.meta.clone();
            let version = applied.state.old_version().unwrap_or(applied.log_version);
            let content: SnapshotContent<S> = (applied.state.clone(), applied.unfinished.clone());
            drop(applied);
            Ok((meta, Bytes::from(encode_versioned(version, &content)?)))
        };
        let (meta, snapshot) = self.run_blocking(build).await?;
        self.store.write(Write::Snapshot((meta.clone(), snapshot.clone()))).await?;
        Ok(Snapshot { meta, snapshot })
    }
}

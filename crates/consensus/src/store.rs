//! Raft's persistent state. It is read from memory, and one thread writes it to the disk.
//!
//! Writes reach the disk in order, so a crash leaves some earlier [`RaftState`]. Raft never waits
//! for a sync unless it is about to promise something, which keeps a slow disk from looking like a
//! dead member.

use crate::MemberId;
use crate::disk::{Disk, StoredProcesses};
use crate::duplicate_id::Roster;
use crate::history::{Claim, History};
use crate::raft::{CHUNK_BYTES, Entry, LogId, SnapshotMeta, Types, Vote};
use crate::room::{RETRY_INTERVAL, Room};
use bytes::Bytes;
use openraft::storage::{IOFlushed, RaftLogStorage};
use openraft::{EntryPayload, LogState, RaftLogReader};
use serde::{Deserialize, Serialize};
use sluice_protocol::ContentHash;
use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Debug;
use std::ops::RangeBounds;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex, MutexGuard, mpsc};
use std::time::{Duration, Instant};
use std::{io, iter, thread};
use tokio::sync::oneshot;

/// All that a member stores.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RaftState {
    pub vote: Option<Vote>,
    /// The last entry that was dropped from the log because a snapshot covers it.
    pub purged: Option<LogId>,
    pub log: BTreeMap<u64, Entry>,
    pub snapshot: Option<(SnapshotMeta, Bytes)>,
}

pub enum Write {
    Vote(Vote),
    Append(Vec<Entry>),
    TruncateFrom(u64),
    Purge(LogId),
    Snapshot((SnapshotMeta, Bytes)),
    Replace(Box<RaftState>),
    Roster(Roster),
    Voters(Roster),
    /// Notes which file this is, so that a copy of it can be told from it.
    Home,
    /// Keeps a copy of the file, as it is before the writes that follow.
    KeepCopy {
        for_good: bool,
    },
}

impl RaftState {
    /// The last entry that it holds, in the log or in the snapshot.
    pub fn last(&self) -> Option<LogId> {
        self.last_in_log().max(self.last_in_snapshot())
    }

    fn last_in_log(&self) -> Option<LogId> {
        self.log.values().next_back().map(|entry| entry.log_id).or(self.purged)
    }

    fn last_in_snapshot(&self) -> Option<LogId> {
        self.snapshot.as_ref().and_then(|(meta, _)| meta.last_log_id)
    }

    fn apply(&mut self, write: &Write) {
        match write {
            Write::Vote(vote) => self.vote = Some(*vote),
            Write::Append(entries) => {
                self.log.extend(entries.iter().map(|e| (e.log_id.index, e.clone())))
            }
            Write::TruncateFrom(index) => drop(self.log.split_off(index)),
            Write::Purge(last) => {
                self.log = self.log.split_off(&(last.index + 1));
                self.purged = Some(*last);
            }
            Write::Snapshot(snapshot) => self.snapshot = Some(snapshot.clone()),
            Write::Replace(state) => *self = RaftState::clone(state),
            Write::Roster(_) | Write::Voters(_) | Write::Home | Write::KeepCopy { .. } => {}
        }
    }
}

type OnSynced = Box<dyn FnOnce(io::Result<()>) + Send>;

#[derive(Clone)]
pub struct LogStore(Arc<Mutex<Inner>>);

struct Inner {
    state: RaftState,
    /// The history of `state`, except while that is being worked out or the state is replaced.
    claim: Option<Claim>,
    /// The last entry that this process has applied.
    applied: Option<LogId>,
    voted_at: Instant,
    /// How long the latest batch of writes took.
    sync_micros: Arc<AtomicU64>,
    /// Bounded by Raft, which waits for each vote and snapshot, and compacts the log only after a
    /// snapshot.
    queue: mpsc::Sender<(Write, OnSynced)>,
    /// Comes after `queue`, which is dropped first and so ends the thread.
    writer: Writer,
}

struct Writer {
    thread: Option<thread::JoinHandle<()>>,
    room: Arc<Room>,
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.room.close();
        self.thread.take().map(thread::JoinHandle::join);
    }
}

impl LogStore {
    pub fn open(
        folder: &Path,
        members: &BTreeSet<MemberId>,
    ) -> io::Result<(LogStore, StoredProcesses)> {
        let (disk, state) = Disk::open(folder, members)?;
        let (queue, writes) = mpsc::channel();
        let (processes, sync_micros) = (disk.processes(), Arc::<AtomicU64>::default());
        let (measured, room) = (sync_micros.clone(), disk.room.clone());
        let write = move || write_behind(disk, writes, &measured);
        let thread = Some(thread::Builder::new().name("raft-disk".into()).spawn(write)?);
        let writer = Writer { thread, room };
        let inner = Inner {
            state,
            claim: None,
            applied: None,
            voted_at: Instant::now(),
            sync_micros,
            queue,
            writer,
        };
        Ok((LogStore(Arc::new(Mutex::new(inner))), processes))
    }

    /// Reads the state together with its history, if that is known.
    pub fn read_claimed<T>(&self, look: impl FnOnce(&RaftState, &Claim) -> T) -> Option<T> {
        let inner = self.lock();
        inner.claim.as_ref().map(|claim| look(&inner.state, claim))
    }

    pub fn set_claim(&self, claim: Claim) {
        self.lock().claim = Some(claim);
    }

    /// Notes an entry that has been applied, and the history that is thus known to be committed. A
    /// member that applies its log again after a start passes through earlier ones.
    pub fn note_committed(&self, applied: Option<LogId>, history: History) {
        let mut inner = self.lock();
        inner.applied = applied;
        if let Some(claim) = &mut inner.claim
            && history.continues(&claim.committed)
        {
            claim.committed = history;
        }
    }

    /// Whether a leader whose log has the entry `last`, and then these `entries`, lacks something that
    /// this member has applied. Raft rules that out, unless two processes have voted with one id or
    /// most disks have forgotten, and would then leave the members with different states.
    pub fn is_contradicted(&self, leader: &Vote, last: Option<LogId>, entries: &[Entry]) -> bool {
        let Inner { state, applied, .. } = &*self.lock();
        let is_current = state.vote.is_some_and(|it| it.leader_id.term <= leader.leader_id.term);
        let Some(applied) = applied.filter(|_| is_current) else { return false };
        // Just after a snapshot is installed, the log may still have entries that were never committed.
        let is_applied = state.log.get(&applied.index).is_some_and(|it| it.log_id == applied);
        let bytes = |entry: &Entry| match &entry.payload {
            EntryPayload::Normal(chunk) => Some(chunk.bytes.clone()),
            _ => None,
        };
        let entries = entries.iter().map(|entry| (entry.log_id, Some(entry)));
        let theirs = last.map(|id| (id, None)).into_iter().chain(entries);
        theirs.filter(|(id, _)| id.index <= applied.index).any(|(id, entry)| {
            state.log.get(&id.index).filter(|_| is_applied).map_or(id > applied, |ours| {
                ours.log_id != id || entry.is_some_and(|it| bytes(it) != bytes(ours))
            })
        })
    }

    /// The hash of the chunk in this entry, if the log has it.
    pub fn hash_of(&self, id: LogId) -> Option<ContentHash> {
        let entry = self.read(|state| state.log.get(&id.index).cloned())?;
        match entry.payload {
            EntryPayload::Normal(chunk) if entry.log_id == id => {
                Some(ContentHash::of(&chunk.bytes))
            }
            _ => None,
        }
    }

    /// Queues a write, without waiting for the disk. A failure shows at the next write.
    pub fn write_later(&self, write: Write) {
        _ = self.submit(write, Box::new(drop));
    }

    pub fn room(&self) -> Arc<Room> {
        self.lock().writer.room.clone()
    }

    /// How long the disk took over its latest write.
    pub fn sync_time(&self) -> Duration {
        Duration::from_micros(self.lock().sync_micros.load(Relaxed))
    }

    /// Reads the state, which includes writes that are not yet synced.
    pub fn read<T>(&self, look: impl FnOnce(&RaftState) -> T) -> T {
        look(&self.lock().state)
    }

    /// How long ago the vote was last saved.
    pub fn vote_age(&self) -> Duration {
        self.lock().voted_at.elapsed()
    }

    /// Returns once `write` is synced.
    pub async fn write(&self, write: Write) -> io::Result<()> {
        let (sender, synced) = oneshot::channel();
        self.submit(write, Box::new(|outcome| drop(sender.send(outcome))))?;
        synced.await.map_err(io::Error::other)?
    }

    fn submit(&self, write: Write, on_synced: OnSynced) -> io::Result<()> {
        let mut inner = self.lock();
        // A snapshot that was being built while a later one was installed.
        if let Write::Snapshot((meta, _)) = &write
            && meta.last_log_id < inner.state.last_in_snapshot()
        {
            on_synced(Ok(()));
            return Ok(());
        }
        inner.claim.take_if(|_| matches!(write, Write::Replace(_)));
        inner.state.apply(&write);
        inner
            .queue
            .send((write, on_synced))
            .map_err(|_| io::Error::other("the disk failed an earlier write"))
    }

    fn lock(&self) -> MutexGuard<'_, Inner> {
        self.0.lock().expect("nothing panics while holding the store")
    }
}

/// Syncs whatever has queued up, in one transaction. Stops at the first failure, so as to leave no
/// gap.
fn write_behind(disk: Disk, writes: mpsc::Receiver<(Write, OnSynced)>, sync_micros: &AtomicU64) {
    disk.room.refill();
    loop {
        let first = match writes.recv_timeout(RETRY_INTERVAL) {
            Ok(first) => Some(first),
            Err(mpsc::RecvTimeoutError::Timeout) => None,
            Err(mpsc::RecvTimeoutError::Disconnected) => return,
        };
        if disk.room.is_short() {
            disk.room.refill();
        }
        let Some(first) = first else { continue };
        let batch: Vec<_> = iter::once(first).chain(writes.try_iter()).collect();
        let (began, waits) = (Instant::now(), disk.room.waits());
        let outcome =
            disk.sync(batch.iter().map(|(write, _)| write)).map_err(|error| error.to_string());
        // Elections are paced by this, and a wait for room says nothing about the next write.
        if disk.room.waits() == waits {
            sync_micros.store(began.elapsed().as_micros() as u64, Relaxed);
        }
        for (_, on_synced) in batch {
            on_synced(outcome.clone().map_err(io::Error::other));
        }
        if let Err(error) = outcome {
            return tracing::error!("{error}");
        }
    }
}

impl RaftLogReader<Types> for LogStore {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        Ok(self.read(|state| state.log.range(range).map(|(_, entry)| entry.clone()).collect()))
    }

    /// What one message to a follower carries. A follower that is far behind thus keeps what it
    /// has received if its connection breaks.
    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (mut entries, mut bytes) = (self.try_get_log_entries(start..end).await?, 0);
        entries.retain(|entry| {
            let fits = bytes < CHUNK_BYTES;
            if let EntryPayload::Normal(chunk) = &entry.payload {
                bytes += chunk.bytes.len();
            }
            fits
        });
        Ok(entries)
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.read(|state| state.vote))
    }
}

impl RaftLogStorage<Types> for LogStore {
    type LogReader = LogStore;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        Ok(self.read(|state| LogState {
            last_purged_log_id: state.purged,
            last_log_id: state.last_in_log(),
        }))
    }

    async fn get_log_reader(&mut self) -> LogStore {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        self.write(Write::Vote(*vote)).await?;
        self.lock().voted_at = Instant::now();
        Ok(())
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry> + Send,
    {
        let write = Write::Append(entries.into_iter().collect());
        self.submit(write, Box::new(|outcome| flushed.io_completed(outcome)))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.submit(Write::TruncateFrom(last.map_or(0, |last| last.index + 1)), Box::new(drop))
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        self.submit(Write::Purge(last), Box::new(drop))
    }
}

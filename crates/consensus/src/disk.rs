//! A member's vote, log and snapshot in one `redb` file.
//!
//! Each batch of writes is atomic and synced. The file is read once, at the start, when every page
//! is checked against its checksum.
//!
//! `redb` takes a damaged last commit for one that a crash interrupted, and silently goes back to the
//! one before. So an empty commit follows each batch: going back by one then loses nothing, and
//! damage to the batch itself is found in both.
//!
//! The file names its [`FORMAT`]. One of another format is refused and left as it is, never taken
//! for a damaged one. The changes inside entries and snapshots carry their own versions.

use crate::MemberId;
use crate::duplicate_id::Roster;
use crate::room::{PatientFile, Room};
use crate::store::{RaftState, Write};
use redb::backends::FileBackend;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use serde::Serialize;
use serde::de::DeserializeOwned;
use sluice_protocol::encoding::{self, Version};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::MetadataExt;
use std::panic;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::SystemTime;

const FILE: &str = "raft.redb";
const DAMAGED_FILE: &str = "raft.redb.damaged";
/// The log as it was before it was last brought up to date from a peer's.
const PREVIOUS_FILE: &str = "raft.redb.previous";
const CACHE_BYTES: usize = 16 << 20;
/// `redb` takes no row of over 3 GiB, so a longer value than this goes on in further rows.
const ROW_BYTES: usize = 16 << 20;

/// The version in which the file's values are encoded. It also stands for the layout of its tables.
const FORMAT: Version = 3;

/// The format of a file that names none.
const UNNAMED_FORMAT: Version = 2;

const LOG: TableDefinition<u64, &[u8]> = TableDefinition::new("log");
const VALUES: TableDefinition<&str, &[u8]> = TableDefinition::new("values");

pub struct Disk {
    database: Database,
    path: PathBuf,
    pub room: Arc<Room>,
}

/// Where a damaged file is set aside. While one lies there, an empty log does not mean a new
/// cluster.
pub fn damaged_file(folder: &Path) -> PathBuf {
    folder.join(DAMAGED_FILE)
}

impl Disk {
    /// Opens the file in `folder`. A missing one is made, and a damaged one is set aside for an
    /// empty one.
    pub fn open(folder: &Path, members: &BTreeSet<MemberId>) -> io::Result<(Disk, RaftState)> {
        let (path, room) = (folder.join(FILE), Room::new(folder));
        let failed = |error| io::Error::other(format!("cannot open {}: {error}", path.display()));
        if !path.try_exists()? {
            create(folder, members).map_err(failed)?;
        }
        // `redb` can panic on a damaged file, because it uses some bytes before it checks them.
        let outcome = panic::catch_unwind(|| read(&path, &room));
        match outcome.unwrap_or_else(|_| Err(redb::Error::Corrupted("it cannot be parsed".into())))
        {
            Ok(Contents::OtherFormat(format)) => {
                let (age, advice) = if format > FORMAT {
                    ("a newer", "run that release")
                } else {
                    ("an older", "run that release, fetch your data, and start a new cluster")
                };
                Err(io::Error::new(
                    ErrorKind::Unsupported,
                    format!(
                        "{} was written by {age} release of Sluice, in format {format}, \
                         and this one reads format {FORMAT}; {advice}",
                        path.display()
                    ),
                ))
            }
            Ok(Contents::Readable(database, stored, state)) if stored == *members => {
                Ok((Disk { database, path, room }, *state))
            }
            Ok(Contents::Readable(_, stored, _)) => Err(io::Error::other(format!(
                "{} belongs to a cluster of schedulers {stored:?}, but --peers names {members:?}: \
                 a scheduler's address can change, but the set of ids cannot",
                path.display()
            ))),
            Err(error) if is_damage(&error) => {
                tracing::error!("{} is damaged, and is set aside: {error}", path.display());
                set_aside(&path, folder)?;
                create(folder, members).map_err(failed)?;
                let database = open_database(&path, &room).map_err(failed)?;
                Ok((Disk { database, path, room }, RaftState::default()))
            }
            Err(error) => Err(failed(error)),
        }
    }

    /// What was last stored about the members' processes. Earlier releases stored nothing.
    pub fn processes(&self) -> StoredProcesses {
        fn read<T: DeserializeOwned>(database: &Database, name: &str) -> Result<T, redb::Error> {
            get(&database.begin_read()?.open_table(VALUES)?, name)
        }
        let home = read::<Home>(&self.database, "home");
        StoredProcesses {
            roster: read(&self.database, "roster").unwrap_or_default(),
            voters: read(&self.database, "voters").unwrap_or_default(),
            is_copy: home.is_ok_and(|home| home_of(&self.path).ok() != Some(home)),
        }
    }

    /// Makes all of these writes durable, or none.
    pub fn sync<'a>(&self, writes: impl IntoIterator<Item = &'a Write>) -> io::Result<()> {
        let commit = || -> Result<(), redb::Error> {
            let transaction = self.database.begin_write()?;
            for write in writes {
                match write {
                    Write::Home => set(&transaction, "home", &home_of(&self.path)?)?,
                    // The file still has the last commit, whatever this transaction has done.
                    Write::KeepCopy { for_good } => {
                        self.room.insist(|| keep_copy(&self.path, *for_good))?
                    }
                    _ => record(&transaction, write)?,
                }
            }
            transaction.commit()?;
            Ok(self.database.begin_write()?.commit()?)
        };
        commit().map_err(|error| {
            io::Error::other(format!("cannot write {}: {error}", self.path.display()))
        })
    }
}

/// What a file says about the members' processes.
pub struct StoredProcesses {
    pub roster: Roster,
    /// Like the roster, but only of processes that had caught up.
    pub voters: Roster,
    /// Whether this is not the file with which its member last caught up, but a copy of it.
    pub is_copy: bool,
}

/// A file's inode and its time of birth, neither of which a copy has.
type Home = (u64, Option<SystemTime>);

fn home_of(path: &Path) -> io::Result<Home> {
    fs::metadata(path).map(|file| (file.ino(), file.created().ok()))
}

/// Copies the file. A copy that is kept for good is never overwritten.
fn keep_copy(path: &Path, for_good: bool) -> io::Result<()> {
    let mut kept = path.with_file_name(PREVIOUS_FILE);
    for number in (1..).take_while(|_| for_good) {
        kept = path.with_file_name(format!("{FILE}.replaced-{number}"));
        if !kept.try_exists()? {
            break;
        }
    }
    let draft = path.with_extension("copy");
    let copied = fs::copy(path, &draft).and_then(|_| File::open(&draft)?.sync_all());
    copied.inspect_err(|_| _ = fs::remove_file(&draft))?;
    fs::rename(&draft, &kept)?;
    File::open(path.with_file_name("."))?.sync_all()?;
    if for_good {
        tracing::warn!(
            "the cluster has gone on without this log, which may hold what no other does; it is \
             kept as {}",
            kept.display()
        );
    }
    Ok(())
}

/// Renames a damaged file. One that was set aside before may know more, so this one then gets a number.
fn set_aside(path: &Path, folder: &Path) -> io::Result<()> {
    let (mut aside, mut number) = (damaged_file(folder), 1);
    while aside.try_exists()? {
        number += 1;
        aside = folder.join(format!("{DAMAGED_FILE}-{number}"));
    }
    fs::rename(path, aside)
}

fn is_damage(error: &redb::Error) -> bool {
    match error {
        redb::Error::Io(error) => {
            matches!(error.kind(), ErrorKind::InvalidData | ErrorKind::UnexpectedEof)
        }
        redb::Error::DatabaseAlreadyOpen => false,
        _ => true,
    }
}

/// Makes the file under another name first, so that a crash cannot leave one that looks damaged.
fn create(folder: &Path, members: &BTreeSet<MemberId>) -> Result<(), redb::Error> {
    fs::create_dir_all(folder)?;
    let draft = folder.join(FILE).with_extension("new");
    File::create(&draft)?;
    let database = Database::create(&draft)?;
    let transaction = database.begin_write()?;
    set(&transaction, "format", &FORMAT)?;
    set(&transaction, "members", members)?;
    record(&transaction, &Write::Replace(Box::default()))?;
    transaction.commit()?;
    drop(database);
    fs::rename(&draft, folder.join(FILE))?;
    Ok(File::open(folder)?.sync_all()?)
}

enum Contents {
    Readable(Database, BTreeSet<MemberId>, Box<RaftState>),
    OtherFormat(Version),
}

fn open_database(path: &Path, room: &Arc<Room>) -> Result<Database, redb::Error> {
    let file = File::options().read(true).write(true).open(path)?;
    // `redb` would make a new database of it.
    if file.metadata()?.len() == 0 {
        return Err(redb::Error::Corrupted("it is empty".into()));
    }
    Ok(Database::builder()
        .set_cache_size(CACHE_BYTES)
        .set_check_integrity_on_open(true)
        .create_with_backend(PatientFile::new(FileBackend::new(file), room.clone()))?)
}

fn read(path: &Path, room: &Arc<Room>) -> Result<Contents, redb::Error> {
    let database = open_database(path, room)?;
    let transaction = database.begin_read()?;
    let values = transaction.open_table(VALUES)?;
    let format =
        if values.get("format")?.is_some() { get(&values, "format")? } else { UNNAMED_FORMAT };
    if format != FORMAT {
        return Ok(Contents::OtherFormat(format));
    }
    let mut state = RaftState {
        vote: get(&values, "vote")?,
        purged: get(&values, "purged")?,
        snapshot: get(&values, "snapshot")?,
        log: Default::default(),
    };
    for row in transaction.open_table(LOG)?.range(..)? {
        let (index, entry) = row?;
        state.log.insert(index.value(), decode(entry.value())?);
    }
    Ok(Contents::Readable(database, get(&values, "members")?, Box::new(state)))
}

fn record(transaction: &WriteTransaction, write: &Write) -> Result<(), redb::Error> {
    match write {
        Write::Vote(vote) => set(transaction, "vote", &Some(vote)),
        Write::Roster(roster) => set(transaction, "roster", roster),
        Write::Voters(voters) => set(transaction, "voters", voters),
        Write::Home | Write::KeepCopy { .. } => Ok(()),
        Write::Snapshot(snapshot) => set(transaction, "snapshot", &Some(snapshot)),
        Write::Append(entries) => {
            let mut log = transaction.open_table(LOG)?;
            for entry in entries {
                log.insert(entry.log_id.index, &encode(entry)?[..])?;
            }
            Ok(())
        }
        Write::TruncateFrom(index) => {
            Ok(transaction.open_table(LOG)?.retain_in(*index.., |_, _| false)?)
        }
        Write::Purge(last) => {
            transaction.open_table(LOG)?.retain_in(..=last.index, |_, _| false)?;
            set(transaction, "purged", &Some(last))
        }
        Write::Replace(state) => {
            let RaftState { vote, purged, snapshot, log } = &**state;
            record(transaction, &Write::TruncateFrom(0))?;
            record(transaction, &Write::Append(log.values().cloned().collect()))?;
            set(transaction, "vote", vote)?;
            set(transaction, "purged", purged)?;
            set(transaction, "snapshot", snapshot)
        }
    }
}

fn get<T: DeserializeOwned>(
    values: &impl ReadableTable<&'static str, &'static [u8]>,
    name: &str,
) -> Result<T, redb::Error> {
    let first =
        values.get(name)?.ok_or_else(|| redb::Error::Corrupted(format!("it has no {name}")))?;
    let mut bytes = first.value().to_vec();
    for key in row_keys(name).skip(1) {
        let Some(row) = values.get(&*key)? else { break };
        bytes.extend_from_slice(row.value());
    }
    decode(&bytes)
}

fn set(
    transaction: &WriteTransaction,
    name: &str,
    value: &impl Serialize,
) -> Result<(), redb::Error> {
    let mut values = transaction.open_table(VALUES)?;
    let mut keys = row_keys(name);
    for (row, key) in encode(value)?.chunks(ROW_BYTES).zip(&mut keys) {
        values.insert(&*key, row)?;
    }
    // The value may have been longer before.
    for key in keys {
        if values.remove(&*key)?.is_none() {
            break;
        }
    }
    Ok(())
}

fn row_keys(name: &str) -> impl Iterator<Item = String> {
    std::iter::once(name.to_owned()).chain((1..).map(move |row: u64| format!("{name}/{row}")))
}

fn encode(value: &impl Serialize) -> io::Result<Vec<u8>> {
    encoding::encode(FORMAT, value)
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, redb::Error> {
    encoding::decode(FORMAT, bytes).map_err(|error| redb::Error::Corrupted(error.to_string()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_snapshot_of_several_rows_is_read_back_and_leaves_none_behind() {
        let folder = tempfile::tempdir().unwrap();
        let open = || Disk::open(folder.path(), &[1].into()).unwrap();
        for length in [2 * ROW_BYTES + 5, ROW_BYTES, 7] {
            let snapshot = bytes::Bytes::from_iter((0..length).map(|at| (at % 251) as u8));
            let write = Write::Snapshot((Default::default(), snapshot.clone()));
            open().0.sync([&Write::Replace(Box::default()), &write]).unwrap();
            assert!(open().1.snapshot.is_some_and(|(_, read)| read == snapshot), "{length}");
        }
    }

    #[test]
    fn a_second_damaged_log_does_not_replace_the_first() {
        let folder = tempfile::tempdir().unwrap();
        for content in ["first", "second"] {
            fs::write(folder.path().join(FILE), content).unwrap();
            Disk::open(folder.path(), &BTreeSet::from([1])).unwrap();
        }
        assert_eq!(fs::read(damaged_file(folder.path())).unwrap(), b"first");
        assert_eq!(fs::read(folder.path().join("raft.redb.damaged-2")).unwrap(), b"second");
    }

    #[test]
    fn no_flipped_bit_silently_undoes_the_last_write() {
        let (folder, members) = (tempfile::tempdir().unwrap(), BTreeSet::from([1]));
        let (disk, _) = Disk::open(folder.path(), &members).unwrap();
        let snapshot = |text| Write::Snapshot((Default::default(), bytes::Bytes::from(text)));
        disk.sync([&snapshot("earlier")]).unwrap();
        disk.sync([&snapshot("precious")]).unwrap();
        // This is the file as a crash leaves it.
        let sound = fs::read(&disk.path).unwrap();
        let text = sound.windows(8).position(|bytes| bytes == b"precious").unwrap();
        // The header says which of two commits is the later, and where each begins.
        for at in [text, 9].into_iter().chain((64..320).step_by(16)) {
            let (folder, mut damaged) = (tempfile::tempdir().unwrap(), sound.clone());
            damaged[at] ^= 1;
            fs::write(folder.path().join(FILE), damaged).unwrap();
            let (_, state) = Disk::open(folder.path(), &members).unwrap();
            let is_whole = state.snapshot.is_some_and(|(_, bytes)| bytes == "precious");
            assert!(is_whole || damaged_file(folder.path()).exists(), "byte {at}");
        }
    }

    #[test]
    fn a_file_of_another_format_is_refused_and_not_set_aside() {
        for (format, expected) in
            [(Some(FORMAT + 1), "a newer release"), (None, "an older release")]
        {
            let (folder, members) = (tempfile::tempdir().unwrap(), BTreeSet::from([1]));
            let (disk, _) = Disk::open(folder.path(), &members).unwrap();
            let transaction = disk.database.begin_write().unwrap();
            match format {
                Some(format) => set(&transaction, "format", &format).unwrap(),
                None => drop(transaction.open_table(VALUES).unwrap().remove("format").unwrap()),
            }
            set(&transaction, "vote", &"not a vote of this format").unwrap();
            transaction.commit().unwrap();
            drop(disk);

            let refusal = Disk::open(folder.path(), &members).err().unwrap().to_string();
            assert!(refusal.contains(expected), "{refusal}");
            assert!(!damaged_file(folder.path()).exists());
        }
    }
}

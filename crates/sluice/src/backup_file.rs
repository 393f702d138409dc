//! Saves a backup without losing anything that the file held before.

use anyhow::{Result, bail, ensure};
use sluice_coordinator::MetaState;
use sluice_protocol::ContentHash;
use std::fs::{self, File, TryLockError};
use std::io::{self, Read, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};
use tempfile::NamedTempFile;

/// How long another command's backup to the same file is waited for.
const LOCK_TIMEOUT: Duration = Duration::from_secs(30);

/// Writes `backup` durably and in one step, to the file that `path` leads to. If an earlier backup
/// there may know more, that is kept under another name, which is returned.
pub fn save(path: &Path, backup: &[u8]) -> Result<Option<PathBuf>> {
    const ONLY_FILES: &str = "a backup goes only to an ordinary file; make one, and send that on";
    ensure!(path != Path::new("-"), ONLY_FILES);
    if path.symlink_metadata().is_err() {
        write_new(&std::path::absolute(path)?, backup)?;
        return Ok(None);
    }
    let Some(path) = path.canonicalize().ok().filter(|real| real.is_file()) else {
        bail!(ONLY_FILES)
    };
    let _lock = open_locked(&path)?;
    let draft = only_draft(&path)?;
    let (mut file, mut old) = (File::open(&path)?, Vec::new());
    (&file).take(1024).read_to_end(&mut old)?;
    ensure!(
        old.is_empty() || MetaState::begins_backup(&old),
        "it exists and is not a backup; choose another name"
    );
    file.read_to_end(&mut old)?;
    let is_obsolete = match (
        sluice_migrations::read_backup(&old),
        sluice_migrations::read_backup(backup),
    ) {
        (Ok(old), Ok(new)) if old.cluster() != new.cluster() => bail!(
            "it holds a backup of another cluster. If the schedulers have lost their disks, start \
             them from it with --restore; otherwise choose another name"
        ),
        (Ok(old), Ok(new)) => new.continues(&old),
        _ => old.is_empty(),
    };
    let kept = (!is_obsolete).then(|| {
        let mut name = path.clone().into_os_string();
        name.push(format!(".kept-{:.16}", ContentHash::of(&old).to_string()));
        PathBuf::from(name)
    });
    if let Some(kept) = kept.as_ref().filter(|kept| !fs::read(kept).is_ok_and(|it| it == old)) {
        write_new(kept, &old)?;
    }
    replace(&path, draft, backup)?;
    Ok(kept)
}

/// Makes the file that is to replace `path`, and deletes those of all other commands, which can then
/// replace nothing. So what is read afterwards stays there, even where locks do not work.
fn only_draft(path: &Path) -> io::Result<NamedTempFile> {
    let name = ContentHash::of(path.file_name().unwrap_or_default().as_encoded_bytes());
    let prefix = format!(".sluice-backup-{:.16}-", name.to_string());
    let draft = NamedTempFile::with_prefix_in(&prefix, folder_of(path))?;
    for entry in fs::read_dir(folder_of(path))? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(&prefix) && entry.path() != draft.path()
        {
            match fs::remove_file(entry.path()) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => {}
            }
        }
    }
    Ok(draft)
}

fn replace(path: &Path, draft: NamedTempFile, content: &[u8]) -> Result<()> {
    match fill(draft, content)?.persist(path) {
        Err(failed) if failed.error.kind() == io::ErrorKind::NotFound => {
            bail!("another command has written a backup to it meanwhile; try again")
        }
        persisted => persisted?,
    };
    Ok(File::open(folder_of(path))?.sync_all()?)
}

/// Locks the earlier backup until it is closed, so that commands take turns and both succeed.
fn open_locked(path: &Path) -> Result<File> {
    let began = Instant::now();
    while began.elapsed() < LOCK_TIMEOUT {
        // NFS locks only a file that is open for writing.
        let file =
            File::options().read(true).write(true).open(path).or_else(|_| File::open(path))?;
        // Some file systems have no locks, and a backup must still be made there.
        let is_taken = matches!(file.try_lock(), Err(TryLockError::WouldBlock));
        if !is_taken && file.metadata()?.ino() == path.metadata()?.ino() {
            return Ok(file);
        }
        std::thread::sleep(Duration::from_millis(50));
    }
    bail!("another command is writing a backup to it; end that one, or choose another name")
}

fn write_new(path: &Path, content: &[u8]) -> io::Result<()> {
    fill(NamedTempFile::new_in(folder_of(path))?, content)?.persist_noclobber(path)?;
    File::open(folder_of(path))?.sync_all()
}

fn fill(mut file: NamedTempFile, content: &[u8]) -> io::Result<NamedTempFile> {
    file.write_all(content)?;
    file.as_file().sync_all().map(|()| file)
}

fn folder_of(path: &Path) -> &Path {
    path.parent().unwrap_or(path)
}

#[cfg(test)]
#[test]
fn a_backup_judges_the_file_that_another_command_has_just_put_there() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup");
    let of_the_other = File::create(&path).unwrap();
    of_the_other.lock().unwrap();
    std::thread::scope(|scope| {
        let saving = scope.spawn(|| save(&path, b"older"));
        std::thread::sleep(Duration::from_millis(500));
        replace(&path, only_draft(&path).unwrap(), b"newer").unwrap();
        drop(of_the_other);
        saving.join().unwrap().unwrap_err();
    });
    assert_eq!(fs::read(&path).unwrap(), b"newer");
}

#[cfg(test)]
#[test]
fn without_locks_a_paused_command_cannot_replace_the_backup_of_a_later_one() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("backup");
    File::create(&path).unwrap();
    let of_the_paused = only_draft(&path).unwrap();
    save(&path, b"newer").unwrap();
    replace(&path, of_the_paused, b"older").unwrap_err();
    assert_eq!(fs::read(&path).unwrap(), b"newer");
    assert_eq!(fs::read_dir(&folder).unwrap().count(), 1);
}

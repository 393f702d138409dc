//! Saves a backup without losing anything that the file held before.

use anyhow::{Result, bail, ensure};
use sluice_coordinator::MetaState;
use sluice_protocol::ContentHash;
use std::fs::{self, File};
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};

/// Writes `backup` durably and in one step, to the file that `path` leads to. If an earlier backup
/// there may know more, that is kept under another name, which is returned.
pub fn save(path: &Path, backup: &[u8]) -> Result<Option<PathBuf>> {
    const ONLY_FILES: &str = "a backup goes only to an ordinary file; make one, and send that on";
    ensure!(path != Path::new("-"), ONLY_FILES);
    if path.symlink_metadata().is_err() {
        write(&std::path::absolute(path)?, backup, false)?;
        return Ok(None);
    }
    let Some(path) = path.canonicalize().ok().filter(|real| real.is_file()) else {
        bail!(ONLY_FILES)
    };
    let (mut file, mut old) = (File::open(&path)?, Vec::new());
    (&file).take(1024).read_to_end(&mut old)?;
    ensure!(
        old.is_empty() || MetaState::begins_backup(&old),
        "it exists and is not a backup; choose another name"
    );
    file.read_to_end(&mut old)?;
    let is_obsolete = match (MetaState::from_backup(&old), MetaState::from_backup(backup)) {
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
        write(kept, &old, false)?;
    }
    write(&path, backup, true)?;
    Ok(kept)
}

fn write(path: &Path, content: &[u8], replaces: bool) -> io::Result<()> {
    let folder = path.parent().unwrap_or(path);
    let mut file = tempfile::NamedTempFile::new_in(folder)?;
    file.write_all(content)?;
    file.as_file().sync_all()?;
    if replaces { file.persist(path) } else { file.persist_noclobber(path) }?;
    File::open(folder)?.sync_all()
}

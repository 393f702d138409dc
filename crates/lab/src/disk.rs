//! Looking through a node's folder, and what can happen to it.

use anyhow::{Context, Result};
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

pub fn empty(folder: &Path) -> Result<()> {
    if folder.exists() {
        fs::remove_dir_all(folder)?;
    }
    Ok(fs::create_dir_all(folder)?)
}

/// Leaves a folder empty without unlinking its files. Those may be hard links that stand for other
/// machines' copies, which the loss of this machine must not touch.
pub fn take_away(folder: &Path) -> Result<()> {
    let parent = folder.parent().unwrap_or(folder);
    let aside = tempfile::Builder::new().prefix("destroyed-").tempdir_in(parent)?.keep();
    fs::rename(folder, aside)?;
    empty(folder)
}

/// Makes `to` a copy of `from`.
pub fn copy(from: &Path, to: &Path) -> Result<()> {
    empty(to)?;
    for entry in fs::read_dir(from)? {
        let entry = entry?;
        let (kind, target) = (entry.file_type()?, to.join(entry.file_name()));
        if kind.is_dir() {
            copy(&entry.path(), &target)?;
        } else if kind.is_symlink() {
            std::os::unix::fs::symlink(fs::read_link(entry.path())?, target)?;
        } else if kind.is_file() {
            fs::copy(entry.path(), target)?;
        }
    }
    Ok(())
}

/// What is directly in `folder`, in order.
pub fn listing(folder: &Path) -> Result<Vec<PathBuf>> {
    let mut files =
        folder.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    files.sort();
    Ok(files)
}

/// The plain files under `folder` and their sizes, in order. Those that vanish meanwhile are passed
/// over.
pub fn files(folder: &Path) -> Vec<(PathBuf, u64)> {
    let mut found = Vec::new();
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.metadata() {
            Ok(about) if about.is_dir() => found.extend(files(&entry.path())),
            Ok(about) if about.is_file() => found.push((entry.path(), about.len())),
            _ => {}
        }
    }
    found.sort();
    found
}

/// Flips one bit under `folder`, as a disk would: the file's size and time stay. Says which.
pub fn flip_a_bit(folder: &Path, seed: u64) -> Result<String> {
    let (mut random, mut files) = (StdRng::seed_from_u64(seed), files(folder));
    files.retain(|&(_, bytes)| bytes > 0);
    let (path, bytes) = files
        .choose(&mut random)
        .with_context(|| format!("{} has no file to damage", folder.display()))?;
    let (offset, bit) = (random.random_range(0..*bytes), random.random_range(0..8));
    let file = File::options().read(true).write(true).open(path)?;
    let (modified, mut byte) = (file.metadata()?.modified()?, [0]);
    file.read_exact_at(&mut byte, offset)?;
    file.write_all_at(&[byte[0] ^ 1 << bit], offset)?;
    file.set_modified(modified)?;
    Ok(format!("flipped bit {bit} of byte {offset} in {}", path.display()))
}

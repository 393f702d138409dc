//! Expands the folders and the lists among a job's inputs into the files that they stand for.

use anyhow::{Context, Result, bail, ensure};
use sluice_mapreduce::folder::{
    HEAD_BYTES, RECEIPT, doubt_of_empty, is_hidden, is_input, is_left_by_overwrite, shows_use,
};
use sluice_mapreduce::{Failure, open_argument};
use sluice_protocol::{FileKind, INDEX_EXTENSIONS, Subfolders, has_extension};
use std::fs::{self, File};
use std::io::{ErrorKind, Read};
use std::path::{Path, PathBuf};

/// Replaces each folder among `inputs` with those of its files that are [input](is_input). Returns
/// those paths, and what `stamp` has noted of them. The folder for the job's `output` is rightly empty.
pub fn expand<T>(
    inputs: Vec<PathBuf>,
    output: Option<&Path>,
    kind: &FileKind,
    subfolders: Subfolders,
    stamp: impl FnOnce(&[PathBuf]) -> Result<T>,
) -> Result<(Vec<PathBuf>, T)> {
    let paths = expand_folders(&inputs, output, kind, subfolders)?;
    let stamps = stamp(&paths)?;
    // If a folder was replaced in between, the stamps are of only some of the new one's files.
    ensure!(
        expand_folders(&inputs, output, kind, subfolders)? == paths,
        "a folder among the inputs changed while it was listed; run again once it is complete"
    );
    Ok((paths, stamps))
}

fn expand_folders(
    inputs: &[PathBuf],
    output: Option<&Path>,
    kind: &FileKind,
    subfolders: Subfolders,
) -> Result<Vec<PathBuf>> {
    let mut expanded = Vec::new();
    for input in inputs {
        let name = input.to_string_lossy();
        let is_path = !sluice_client::is_s3(input) && !name.starts_with("data:");
        if is_path && input.is_dir() {
            expanded.extend(files_in(input, output, kind, subfolders)?);
        } else {
            ensure!(
                name.contains(['/', '.', ':']) || input.symlink_metadata().is_ok(),
                "{name}: No such file or directory; check the path, or write data:{name} for a data set"
            );
            expanded.push(input.clone());
        }
    }
    Ok(expanded)
}

/// As with `samtools mpileup --bam-list`, a relative path starts from the current folder.
pub fn read_list(list: &Path) -> Result<Vec<PathBuf>> {
    let name = list.display();
    let text = open_argument(list)
        .and_then(std::io::read_to_string)
        .with_context(|| format!("cannot read {name}; give --input-list a text file of paths"))?;
    // A page that reads as zeros could otherwise hide paths in a comment.
    ensure!(
        !text.contains('\0'),
        "{name} holds a zero byte, so it is damaged or is not plain text; write one path on each line"
    );
    let lines = text
        .lines()
        .map(|line| line.trim_start_matches('\u{feff}').trim())
        .filter(|line| !line.is_empty() && !line.starts_with('#'));
    let inputs = Vec::from_iter(lines.map(PathBuf::from));
    ensure!(!inputs.is_empty(), "{name} names no input; write one path on each line");
    Ok(inputs)
}

/// The input in a folder, sorted. A broken link stays in, so that it is reported instead of silently
/// costing a sample.
fn files_in(
    top: &Path,
    output: Option<&Path>,
    kind: &FileKind,
    subfolders: Subfolders,
) -> Result<Vec<PathBuf>> {
    let (mut files, mut folders, mut doubt) = (Vec::new(), vec![PathBuf::new()], None);
    let is_for_output = |folder: &Path| {
        let nearest = output
            .and_then(|output| output.ancestors().find_map(|above| above.canonicalize().ok()));
        nearest.is_some() && nearest == folder.canonicalize().ok()
    };
    while let Some(folder) = folders.pop() {
        let (here, is_top) = (top.join(&folder), folder.as_os_str().is_empty());
        let advice = if is_top { "" } else { " (--flat leaves subfolders out)" };
        let mut names: Vec<_> = fs::read_dir(&here)
            .and_then(|entries| entries.map(|entry| Ok(entry?.file_name())).collect())
            .with_context(|| format!("cannot list the folder {}{advice}", here.display()))?;
        names.sort();
        if !is_top && !names.iter().any(|name| shows_use(name)) && !is_for_output(&here) {
            doubt = doubt.or_else(|| doubt_of_empty(&here));
        }
        for below in names.iter().map(|name| folder.join(name)).filter(|below| !is_hidden(below)) {
            let path = top.join(&below);
            if !is_folder(&path, subfolders)? {
                let is_taken = is_input(kind, subfolders, top, &below, || head(&path, kind))?;
                files.extend(is_taken.then_some(path));
            } else if subfolders != Subfolders::Skip
                && !leads_back(&path, top)
                && !is_left_by_overwrite(&path, || path.join(RECEIPT).try_exists())?
            {
                folders.push(below);
            }
        }
    }
    let endings = match kind.extensions().join(" or *.") {
        endings if endings.is_empty() => endings,
        endings => format!(" named *.{endings}"),
    };
    ensure!(!files.is_empty(), "{} holds no file{endings}", top.display());
    if let Some(doubt) = doubt {
        bail!(doubt);
    }
    files.sort();
    Ok(files)
}

/// Whether an entry is a folder, or a link to one. It fails if that cannot be told, and matters.
fn is_folder(path: &Path, subfolders: Subfolders) -> Result<bool> {
    let name = path.to_string_lossy();
    match path.metadata() {
        Ok(found) => Ok(found.is_dir()),
        Err(_) if subfolders == Subfolders::Skip || has_extension(&name, &INDEX_EXTENSIONS) => {
            Ok(false)
        }
        Err(error) if error.kind() == ErrorKind::NotFound && path.is_symlink() => bail!(
            "{name} is a broken link, perhaps to a folder of input; mend or remove it, or give --flat"
        ),
        Err(error) => bail!("{name}: {error}"),
    }
}

/// Whether a subfolder is a link to a folder through which it was reached from `top`.
fn leads_back(folder: &Path, top: &Path) -> bool {
    let Ok(real) = folder.canonicalize() else { return false };
    let mut above = folder.ancestors().skip(1).take_while(|above| above.starts_with(top));
    above.any(|above| above.canonicalize().is_ok_and(|above| above == real))
}

/// The first bytes of a file whose name is not that of input. What is no file has none.
fn head(path: &Path, kind: &FileKind) -> Result<Vec<u8>, Failure> {
    let mut head = Vec::new();
    let read = path.metadata().and_then(|metadata| match metadata.is_file() {
        true => File::open(path)?.take(HEAD_BYTES).read_to_end(&mut head),
        false => Ok(0),
    });
    match read {
        // It is a broken link, and subfolders are left out. Only sequences are read under any name.
        Err(error) if error.kind() == ErrorKind::NotFound && *kind != FileKind::Sequences => {
            Ok(head)
        }
        Err(error) => Err(Failure::Input(format!(
            "{}: {error}, and it may hold input; mend it, move it away, or name the files to read",
            path.display()
        ))),
        Ok(_) => Ok(head),
    }
}

#[test]
fn a_folder_that_has_other_files_by_the_time_of_the_stamps_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name| Ok(fs::write(folder.path().join(name), "")?);
    let expand_while_writing = |name| {
        expand(vec![folder.path().into()], None, &FileKind::Any, Subfolders::Refuse, |_| {
            write(name)
        })
    };
    write("part-0").unwrap();
    expand_while_writing(".hidden").unwrap();
    assert!(expand_while_writing("part-1").unwrap_err().to_string().contains("changed"));
}

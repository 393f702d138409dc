//! Expands the folders and the lists among a job's inputs into the files that they stand for.

use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};

/// Adds the lines of `lists` to `inputs`, and replaces each folder with those of its files that
/// have one of `extensions`, or with all if there are none. Returns those paths, and what `stamp`
/// has noted of them.
pub fn expand<T>(
    mut inputs: Vec<PathBuf>,
    lists: &[PathBuf],
    extensions: &[&str],
    stamp: impl FnOnce(&[PathBuf]) -> Result<T>,
) -> Result<(Vec<PathBuf>, T)> {
    for list in lists {
        inputs.extend(read_list(list)?);
    }
    let paths = expand_folders(&inputs, extensions)?;
    let stamps = stamp(&paths)?;
    // If a folder was replaced in between, the stamps are of only some of the new one's files.
    ensure!(
        expand_folders(&inputs, extensions)? == paths,
        "a folder among the inputs changed while it was listed; run again once it is complete"
    );
    Ok((paths, stamps))
}

fn expand_folders(inputs: &[PathBuf], extensions: &[&str]) -> Result<Vec<PathBuf>> {
    let mut expanded = Vec::new();
    for input in inputs {
        if input.is_dir() {
            expanded.extend(files_in(input, extensions)?);
        } else {
            expanded.push(input.clone());
        }
    }
    Ok(expanded)
}

/// As with `samtools mpileup --bam-list`, a relative path starts from the current folder.
pub fn read_list(list: &Path) -> Result<Vec<PathBuf>> {
    let name = list.display();
    let text = fs::read_to_string(list)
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

/// The files directly in a folder, sorted, without the hidden ones. A broken link stays in, so that
/// it is reported instead of silently costing a sample.
fn files_in(folder: &Path, extensions: &[&str]) -> Result<Vec<PathBuf>> {
    let name = folder.display();
    let mut files: Vec<_> = fs::read_dir(folder)
        .and_then(|entries| entries.map(|entry| Ok(entry?.path())).collect())
        .with_context(|| format!("cannot list the folder {name}"))?;
    files.retain(|file| {
        let is_hidden = file.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"."));
        let has =
            |wanted: &&str| file.extension().is_some_and(|it| it.eq_ignore_ascii_case(wanted));
        !is_hidden && (extensions.is_empty() || extensions.iter().any(has)) && !file.is_dir()
    });
    let endings = match extensions {
        [] => String::new(),
        _ => format!(" named *.{}", extensions.join(" or *.")),
    };
    ensure!(
        !files.is_empty(),
        "{name} holds no file{endings}; folders inside it are not searched, so name those"
    );
    files.sort();
    Ok(files)
}

#[test]
fn a_folder_that_has_other_files_by_the_time_of_the_stamps_is_refused() {
    let folder = tempfile::tempdir().unwrap();
    let write = |name| Ok(fs::write(folder.path().join(name), "")?);
    let expand_while_writing = |name| expand(vec![folder.path().into()], &[], &[], |_| write(name));
    write("part-0").unwrap();
    expand_while_writing(".hidden").unwrap();
    assert!(expand_while_writing("part-1").unwrap_err().to_string().contains("changed"));
}

//! The files that travel to the workers inside a job's options.

use super::refusals::Quotable;
use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Failure, Result, TempFolder, disk};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::Read;
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

/// Every worker holds the options in memory, outside its budget.
const MAX_BYTES: u64 = 8 << 20;

/// Contents in base64, by name.
#[derive(Default, Serialize, Deserialize)]
pub struct Shipped(BTreeMap<String, String>);

impl Shipped {
    pub fn pack(paths: &[PathBuf]) -> Result<Self> {
        let (mut files, mut left_bytes) = (BTreeMap::new(), MAX_BYTES);
        for path in paths {
            let refuse =
                |why: &str| Failure::Fatal(format!("cannot ship {}: {why}", path.display()));
            let name = path
                .file_name()
                .and_then(|name| name.to_str())
                .ok_or_else(|| refuse("it has no usable name"))?;
            let mut contents = Vec::new();
            File::open(path)
                .and_then(|file| file.take(left_bytes + 1).read_to_end(&mut contents))
                .map_err(|error| refuse(&error.to_string()))?;
            left_bytes = left_bytes.checked_sub(contents.len() as u64).ok_or_else(|| {
                refuse(
                    "the files come to over 8 MiB; install large ones on the workers, under /opt",
                )
            })?;
            if files.insert(name.to_owned(), BASE64_STANDARD.encode(contents)).is_some() {
                return Err(refuse("another file has the same name"));
            }
        }
        Ok(Shipped(files))
    }

    /// Writes the files, all executable, to a new folder within `parent`. It does not trust their
    /// names.
    pub fn unpack(&self, parent: &Path, quotable: &mut Quotable) -> Result<TempFolder> {
        let folder = TempFolder::create("shipped-", parent)?;
        for (name, contents) in &self.0 {
            let invalid = || Failure::Fatal(format!("the shipped file {name:?} is not valid"));
            if Path::new(name).file_name().is_none_or(|last| last != name.as_str())
                || name.len() > 255
                || name.contains('\0')
            {
                return Err(invalid());
            }
            let contents = BASE64_STANDARD.decode(contents).map_err(|_| invalid())?;
            // A compiled program holds the texts of errors in order to report them.
            if !contents.contains(&0) {
                quotable.add(&contents);
            }
            let path = folder.path().join(name);
            let file = fs::File::options().write(true).create_new(true).mode(0o700).open(&path);
            file.and_then(|mut file| file.write_all(&contents)).map_err(disk(&path))?;
        }
        Ok(folder)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use sluice_mapreduce::Blame;

    #[test]
    fn a_name_that_no_file_can_have_is_not_taken_for_a_bad_disk() {
        let folder = tempfile::tempdir().unwrap();
        for name in ["x".repeat(300), "a\0b".into()] {
            let path = folder.path().join(&name);
            assert_eq!(fs::write(&path, "").map_err(disk(&path)).unwrap_err().blame(), Blame::Job);
            let shipped = Shipped([(name, String::new())].into());
            assert!(matches!(
                shipped.unpack(folder.path(), &mut Quotable::default()),
                Err(Failure::Fatal(_))
            ));
        }
    }
}

//! Writing credentials and settings so that a power cut does not take back what a command has confirmed.

use crate::at;
use std::fs::File;
use std::io::ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
use std::io::{self, Write};
use std::path::Path;

/// Writes a file, and returns once its content and its name are on the disk.
pub fn write_durably(path: &Path, content: impl AsRef<[u8]>) -> io::Result<()> {
    let write = || {
        let mut file = File::create(path)?;
        file.write_all(content.as_ref())?;
        file.sync_all()
    };
    write().map_err(|error| at(path.display(), error))?;
    sync_folder(&path.with_file_name("."))
}

/// Puts the names in a folder on the disk, unless this user or this file system cannot ask for that.
pub fn sync_folder(folder: &Path) -> io::Result<()> {
    match File::open(folder).and_then(|it| it.sync_all()) {
        Err(error) if matches!(error.kind(), InvalidInput | PermissionDenied | Unsupported) => {
            Ok(())
        }
        synced => synced.map_err(|error| at(folder.display(), error)),
    }
}

//! Inputs that come through pipes, for a job without a cluster.
//!
//! A job reads the end of a file first, and its splits side by side. So each pipe is copied to a temporary file.

use anyhow::{Context, Result};
use sluice_mapreduce::{is_standard_input, open_argument};
use std::fs::{self, File};
use std::os::unix::fs::FileTypeExt;
use std::path::{Path, PathBuf};

/// The copies, which last as long as this.
#[derive(Default)]
pub struct PipedInputs {
    _folder: Option<tempfile::TempDir>,
}

fn is_pipe(input: &Path) -> bool {
    let is_stream = |kind: fs::FileType| kind.is_fifo() || kind.is_socket();
    is_standard_input(input) || input.metadata().is_ok_and(|found| is_stream(found.file_type()))
}

impl PipedInputs {
    /// Replaces each pipe among the inputs with a copy that has its name. They are read side by side, since one
    /// program may write to several.
    pub fn copy(inputs: &mut [PathBuf]) -> Result<PipedInputs> {
        let pipes = Vec::from_iter(inputs.iter_mut().filter(|input| is_pipe(input)));
        if pipes.is_empty() {
            return Ok(PipedInputs::default());
        }
        let folder = sluice_client::private_folder()?;
        let copy_one = |place: usize, pipe: &mut PathBuf| {
            let name =
                pipe.file_name().filter(|_| !is_standard_input(pipe)).unwrap_or("stdin".as_ref());
            let copy = folder.path().join(place.to_string()).join(name);
            let write = || {
                fs::create_dir(folder.path().join(place.to_string()))?;
                std::io::copy(&mut open_argument(pipe)?, &mut File::create(&copy)?)
            };
            write().with_context(|| {
                format!("cannot copy {} to {}; $TMPDIR says where", pipe.display(), copy.display())
            })?;
            *pipe = copy;
            anyhow::Ok(())
        };
        std::thread::scope(|scope| {
            let copy_one = &copy_one;
            let spawn = |(place, pipe)| scope.spawn(move || copy_one(place, pipe));
            let threads = Vec::from_iter(pipes.into_iter().enumerate().map(spawn));
            threads
                .into_iter()
                .try_for_each(|thread| thread.join().expect("copying does not panic"))
        })?;
        Ok(PipedInputs { _folder: Some(folder) })
    }
}

//! A command line may have `-` in place of one file that it reads.

use std::fs::File;
use std::io;
use std::os::fd::AsFd;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

static IS_TAKEN: AtomicBool = AtomicBool::new(false);

/// Whether an argument stands for standard input.
pub fn is_standard_input(argument: &Path) -> bool {
    argument.as_os_str() == "-"
}

/// Opens the file that an argument names. A second reader of standard input would find it empty, and is refused.
pub fn open_argument(argument: &Path) -> io::Result<File> {
    match is_standard_input(argument) {
        false => File::open(argument),
        true if IS_TAKEN.swap(true, Relaxed) => {
            Err(io::Error::other("only one argument can be standard input"))
        }
        true => Ok(io::stdin().as_fd().try_clone_to_owned()?.into()),
    }
}

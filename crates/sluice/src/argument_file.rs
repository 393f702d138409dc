//! `sluice --arguments-from FILE`, by which the Python client gives more arguments than a command line holds.

use anyhow::{Context, Result, ensure};
use std::ffi::{OsStr, OsString};
use std::os::unix::ffi::OsStrExt;

/// If the only option names such a file, puts its words in that place. Each ends with a zero byte.
pub fn expand(arguments: Vec<OsString>) -> Result<Vec<OsString>> {
    let [program, option, path] = &arguments[..] else { return Ok(arguments) };
    if option != "--arguments-from" {
        return Ok(arguments);
    }
    let words = std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    ensure!(words.ends_with(&[0]), "{} does not end with a zero byte", path.display());
    let words = words[..words.len() - 1].split(|byte| *byte == 0).map(OsStr::from_bytes);
    Ok([program.as_os_str()].into_iter().chain(words).map(OsString::from).collect())
}

//! Lets any option of a job that names a file, such as `--reference`, name an object on S3.
//!
//! Jobs read such files with ordinary calls, so the object is copied to the user's cache, and the
//! job is given the copy.

use anyhow::{Result, ensure};
use clap::ArgMatches;
use sluice_client::{cached_copy, is_s3};
use std::ffi::OsString;
use std::path::PathBuf;

/// Replaces each such URL among the `arguments`, of which `matches` were made, with its copy.
/// Returns those URLs.
pub fn localize(arguments: &mut [OsString], matches: &ArgMatches) -> Result<Vec<PathBuf>> {
    let Some(("run" | "submit" | "plan" | "cohort", verb)) = matches.subcommand() else {
        return Ok(Vec::new());
    };
    let Some((_, job)) = verb.subcommand() else { return Ok(Vec::new()) };
    let paths = |id: &str| job.try_get_many::<PathBuf>(id).ok().flatten().into_iter().flatten();
    let options = job.ids().filter(|id| !["inputs", "output", "url"].contains(&id.as_str()));
    let urls = Vec::from_iter(options.flat_map(|id| paths(id.as_str())).filter(|it| is_s3(it)));
    for url in &urls {
        let text = url.to_string_lossy();
        let is_in_output = paths("output").any(|output| url.starts_with(output));
        ensure!(!is_in_output, "the output prefix holds {text}; choose another prefix");
        let copy = cached_copy(&text)?;
        for argument in &mut *arguments {
            let flag = argument.to_str().and_then(|word| word.strip_suffix(&*text));
            if let Some(flag) = flag.filter(|flag| flag.is_empty() || flag.ends_with('=')) {
                *argument = OsString::from_iter([flag.as_ref(), copy.as_os_str()]);
            }
        }
    }
    Ok(urls.into_iter().cloned().collect())
}

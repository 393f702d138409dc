//! `sluice cohort add`: lists the files, and takes this task's share of them.

use super::Session;
use super::args::{AddArgs, KIND, Part};
use crate::local_run::Clear;
use crate::outcome::{Outcome, on_one_line, say};
use crate::progress::Progress;
use crate::samples::warn_of;
use crate::{input_args, show};
use anyhow::{Result, bail};
use sluice_folder::{Addition, Source};
use sluice_mapreduce::Registry;
use sluice_protocol::units::show_bytes;
use sluice_protocol::{DataFile, Input, Location, Subfolders, name_hash};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

pub async fn run(args: AddArgs, registry: &Registry) -> Result<Outcome> {
    let session = Session::new(&args.at.url, args.machine, registry)?;
    let progress = Progress::new();
    let _clear = Clear(progress.clone());
    let registry = registry.clone();
    let add = move |cohort: &sluice_folder::Cohort| {
        let sheet = args.sample_sheet.as_ref().map(|path| registry.read_sheet(path)).transpose()?;
        let (sources, other_shares) =
            args.sources(&registry)?.into_iter().partition(|source| args.is_in_share(source));
        let addition = Addition {
            sources,
            other_shares,
            replaces: args.replace,
            sheet,
            remarks: args.sexes,
            skips_unknown: args.skip_unknown,
            sets_aside_bad_files: args.set_aside_bad_files,
        };
        let mapped = AtomicU64::new(0);
        let show = |more, total_bytes| {
            progress.bytes("mapped", mapped.fetch_add(more, Relaxed) + more, total_bytes)
        };
        Ok(cohort.add(&addition, &show)?)
    };
    let added = session.call(add).await?;
    warn_of(&added.withdrawn_files, "these files stay out, since they are withdrawn");
    warn_of(&added.unnamed_files, "no sample sheet names these files, so they go by their headers");
    for warning in added.bad_files.warnings() {
        say(format_args!("warning: {}", on_one_line(&warning)));
    }
    let text = format!(
        "added {} to {}, which had {} of those given; read {}",
        show::count(added.new_files as u64, "file"),
        session.url,
        added.known_files,
        show_bytes(added.read_bytes),
    );
    Ok(Outcome::new(added, text))
}

impl AddArgs {
    fn sources(&self, registry: &Registry) -> Result<Vec<Source>> {
        let mut named = self.inputs.clone();
        for list in &self.input_list {
            named.extend(input_args::read_list(list)?);
        }
        let [on_s3, on_disk] =
            [Subfolders::Read, Subfolders::Refuse].map(|usual| match (self.recursive, self.flat) {
                (true, _) => Subfolders::Read,
                (_, true) => Subfolders::Skip,
                _ => usual,
            });
        let kind = registry.file_kind(KIND)?;
        let may_be_folder = |path: &&PathBuf| sluice_client::is_s3(path) || path.is_dir();
        let whole = |path: &PathBuf| {
            if sluice_client::is_s3(path) { Ok(path.clone()) } else { std::path::absolute(path) }
        };
        let folders = named
            .iter()
            .filter(may_be_folder)
            .map(whole)
            .collect::<Result<std::collections::HashSet<_>, _>>()?;
        let stamp = |paths: &[PathBuf]| Ok(sluice_client::inputs_of_kind(paths, &kind, on_s3)?);
        let mut sources = Vec::new();
        for input in input_args::expand(named, None, &kind, on_disk, stamp)?.1 {
            let Input::File(DataFile { location: Location::Shared(file), bytes, .. }) = input
            else {
                bail!("a data set lies on a cluster; name files, folders or s3:// URLs");
            };
            let path = Path::new(&file.path);
            let above = || path.ancestors().skip(1);
            let folder = above().find(|above| folders.contains(*above)).or(above().next());
            let name = path.strip_prefix(folder.unwrap_or("".as_ref()))?.display().to_string();
            sources.push(Source { name, path: file.path, bytes, stamp: file.stamp });
        }
        sluice_folder::check_names_differ(&sources)?;
        Ok(sources)
    }

    /// A file's share depends on its name alone. So none is missed if files arrive while the tasks start.
    fn is_in_share(&self, source: &Source) -> bool {
        let hash = name_hash(&source.name);
        self.part.is_none_or(|Part { place, count }| hash % count as u64 == place as u64)
    }
}

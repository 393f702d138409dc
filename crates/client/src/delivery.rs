//! Puts a data set, a job's output or a piece of that output where the user wants it.
//!
//! The workers that hold an output's parts write them straight to the destination, side by side.
//! Unless the parts are the user's files as they are, the holders first render them, so that each
//! one's length and place are known.
//! The client makes the empty files in between, and afterwards adds the index and publishes.

use crate::download::below;
use crate::error::{Error, Result, at};
use crate::export::{Output, blocking};
use crate::{Client, Destination, Notice};
use sluice_mapreduce::{Host, Layout, PartFile, Placement, Registry, assemble, disk};
use sluice_protocol::{
    Dataset, ExportStep, Exported, Program, Rendering, Selection, Target, UploadAs, Written,
};
use sluice_storage::{Renderings, plan_upload, rendered_differently};
use std::collections::BTreeMap;
use std::fs::{File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::PathBuf;
use std::sync::Arc;

impl Client {
    /// Fetches a data set. If it is a job's output, `registry` must know that job.
    pub async fn fetch(
        &mut self,
        name: &str,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<()> {
        let (dataset, program) = self.dataset(name).await?;
        let Some(program) = program else {
            let staging = destination.stage()?;
            let paths = dataset.files.iter().map(|file| below(&staging.folder(), &file.name));
            self.download(&dataset, &paths.collect::<Result<Vec<_>>>()?).await?;
            return staging.publish(|_| Ok(())).await;
        };
        match self.deliver(&dataset, &program, destination, registry).await {
            // A part's place was chosen by one machine's rendering, and no other can repeat it.
            Err(error) if is_rendered_differently(&error) && !destination.through_client => {
                let why = "the workers render the output differently, so this machine does it all";
                (self.observer)(Notice::Detour(why.into()));
                let mut destination = destination.clone();
                destination.through_client = true;
                self.deliver(&dataset, &program, &destination, registry).await
            }
            delivered => delivered,
        }
    }

    /// Fetches a piece of a job's output, in the same format as the whole. The workers cut it out,
    /// so that nothing else crosses the network.
    pub async fn fetch_piece(
        &mut self,
        name: &str,
        selection: &Selection,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<()> {
        let staging = destination.stage()?;
        let (output, parts) = self.select(name, selection, registry, staging.host()).await?;
        staging.publish(move |folder| assemble(&*output.format, &parts, folder)).await
    }

    /// Writes a piece of a job's output to `out`, once all of it has arrived in a temporary folder.
    /// A reader that goes away early is no error.
    pub async fn print_piece(
        &mut self,
        name: &str,
        selection: &Selection,
        registry: &Registry,
        mut out: impl Write + Send + 'static,
    ) -> Result<()> {
        let private = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
        let scratch = private.map_err(at(&std::env::temp_dir()))?;
        let host = Host { folder: scratch.path().into(), ..Host::of_user() };
        let (output, parts) = self.select(name, selection, registry, host).await?;
        blocking(move || {
            let print = |part: &PathBuf| {
                output
                    .format
                    .print(PartFile::open(part).map_err(io::Error::other)?.bytes(), &mut out)
            };
            match parts.iter().try_for_each(print).and_then(|()| out.flush()) {
                Err(error) if error.kind() != io::ErrorKind::BrokenPipe => {
                    Err(Error::Local(format!("cannot print the output: {error}")))
                }
                _ => Ok(()),
            }
        })
        .await
    }

    /// Opens the job that made an output, to learn its format. Temporary files go in its folder.
    async fn open_output(
        &mut self,
        dataset: Dataset,
        mut program: Program,
        registry: &Registry,
        host: Host,
    ) -> Result<Output> {
        if dataset.files.is_empty() {
            return Err(Error::InvalidReply(format!("{} has no parts", dataset.name)));
        }
        let scratch = tempfile::tempdir_in(&host.folder).map_err(at(&host.folder))?.keep();
        self.restore_options(&mut program, &scratch).await?;
        let format = registry.open(&program, &host)?.output_format();
        // A worker has only the format's name. If that leads to another format, it cannot help.
        let by_name = registry.output_format(&program.kind, &format.name())?;
        let through_client =
            (by_name.layout(), by_name.is_verbatim()) != (format.layout(), format.is_verbatim());
        let (kind, format) = (program.kind, format.into());
        let (revision, renderings) =
            (registry.revision(&kind)?, Arc::new(Renderings::new(scratch.clone())));
        Ok(Output {
            dataset,
            kind,
            revision,
            format,
            destination: None,
            scratch,
            renderings,
            through_client,
        })
    }

    /// Downloads what is selected of each part, and returns the files that hold any of it.
    async fn select(
        &mut self,
        name: &str,
        selection: &Selection,
        registry: &Registry,
        host: Host,
    ) -> Result<(Output, Vec<PathBuf>)> {
        let (dataset, program) = self.dataset(name).await?;
        let program = program.ok_or_else(|| Error::Local(format!("no job made data:{name}")))?;
        let output = self.open_output(dataset, program, registry, host).await?;
        let parts = 0..output.dataset.files.len() as u32;
        let mut paths = Vec::from_iter(parts.clone().map(|part| output.selected(part)));
        if *selection == Selection::default() {
            self.download(&output.dataset, &paths).await?;
        } else {
            let mut selection = selection.clone();
            output.format.prepare_selection(&mut selection)?;
            let plan = self.context(&output, ExportStep::PlanSelection(selection)).await?;
            self.export(&output, plan, parts.map(|it| (it, ExportStep::Select)).collect()).await?;
            paths.retain(|path| !matches!(path.try_exists(), Ok(false)));
        }
        Ok((output, paths))
    }

    async fn context(&mut self, output: &Output, step: ExportStep) -> Result<Vec<u8>> {
        match self.export(output, Vec::new(), vec![(0, step)]).await?.pop() {
            Some(Exported::Context(context)) => Ok(context),
            _ => Err(Error::InvalidReply("expected what the first part says".into())),
        }
    }

    async fn render(&mut self, output: &Output, header: &[u8]) -> Result<Vec<Rendering>> {
        let steps = (0..output.dataset.files.len() as u32).map(|part| (part, ExportStep::Render));
        let rendering = |result| match result {
            Exported::Rendered(rendering) => Ok(rendering),
            _ => Err(Error::InvalidReply("expected a part to have been rendered".into())),
        };
        self.export(output, header.into(), steps.collect())
            .await?
            .into_iter()
            .map(rendering)
            .collect()
    }

    async fn deliver(
        &mut self,
        dataset: &Dataset,
        program: &Program,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<()> {
        let mut staging = destination.stage()?;
        let mut output =
            self.open_output(dataset.clone(), program.clone(), registry, staging.host()).await?;
        output.through_client |= destination.through_client;
        output.destination = Some(destination.path().to_string_lossy().into_owned());
        let header = match output.format.needs_header() {
            true => self.context(&output, ExportStep::ReadHeader).await?,
            false => Vec::new(),
        };
        let is_verbatim = output.format.is_verbatim();
        let renderings =
            if is_verbatim { Vec::new() } else { self.render(&output, &header).await? };
        let mut lengths = Vec::from_iter(dataset.files.iter().enumerate().map(|(part, file)| {
            renderings.get(part).map_or(file.bytes, |rendering| rendering.bytes)
        }));
        let layout = output.format.layout();
        let places = layout.place(&lengths);
        let mut names = Vec::new();
        for (place, bytes) in places.iter().zip(&mut lengths).filter(|(place, _)| place.ends_file) {
            *bytes += layout.trailer().len() as u64;
            names.push(place.name.clone());
        }
        let mut targets = targets_of_parts(&staging.create(names)?, &places, &lengths);

        // On S3 the short parts go first, so that the others can gather them.
        let is_fragment =
            |part: &usize| matches!(targets[*part], Target::Upload(_, UploadAs::Fragment));
        let (short, others): (Vec<_>, Vec<_>) = (0..places.len()).partition(is_fragment);
        let mut pieces = vec![Vec::new(); places.len()];
        for parts in [short, others] {
            let steps = parts.iter().map(|&part| {
                let Placement { offset, ends_file, .. } = places[part];
                let (target, expected) = (targets[part].clone(), renderings.get(part).copied());
                (part as u32, ExportStep::Write { target, offset, ends_file, expected })
            });
            let results = self.export(&output, header.clone(), steps.collect()).await?;
            for (part, result) in parts.into_iter().zip(results) {
                let Written { bytes, index, chunks, fragment } = written(result)?;
                if bytes != lengths[part] {
                    return Err(Error::InvalidReply(format!("part {part} changed its length")));
                }
                pieces[part] = index;
                staging.record(&places[part].name, bytes, chunks);
                let Some(fragment) = fragment else { continue };
                let gatherer = targets[part..].iter_mut().find_map(|target| match target {
                    Target::Upload(_, UploadAs::Chunks { fragments, .. }) => Some(fragments),
                    _ => None,
                });
                gatherer.into_iter().for_each(|fragments| fragments.push(fragment));
            }
        }

        let write_index = move |folder: &std::path::Path| {
            let Layout::Joined { index, .. } = layout else { return Ok(()) };
            let path = folder.join(index);
            let file = File::create(&path);
            file.and_then(|mut it| output.format.write_index(pieces, &mut it)).map_err(disk(&path))
        };
        staging.publish(write_index).await
    }
}

/// Where each part is written, given the target of each file.
fn targets_of_parts(
    files: &BTreeMap<String, Target>,
    places: &[Placement],
    lengths: &[u64],
) -> Vec<Target> {
    let mut targets = Vec::new();
    for of_file in places.split_inclusive(|place| place.ends_file) {
        let lengths = &lengths[targets.len()..][..of_file.len()];
        match &files[&of_file[0].name] {
            Target::Upload(upload, _) => targets.extend(
                plan_upload(lengths).into_iter().map(|it| Target::Upload(upload.clone(), it)),
            ),
            file => targets.extend(vec![file.clone(); lengths.len()]),
        }
    }
    targets
}

fn is_rendered_differently(error: &Error) -> bool {
    matches!(error, Error::Local(why) if *why == rendered_differently().to_string())
}

fn written(result: Exported) -> Result<Written> {
    match result {
        Exported::Written(written) => Ok(written),
        _ => Err(Error::InvalidReply("expected a part to have been written".into())),
    }
}

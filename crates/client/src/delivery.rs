//! Puts a data set, a job's output or a piece of that output where the user wants it.
//!
//! The workers that hold an output's parts write them straight to the destination, side by side.
//! If the parts go into one file, the holders first render them, so that each one's place is known.
//! The client makes the empty files in between, and afterwards adds the index and publishes.

use crate::download::below;
use crate::error::{Error, Result, at};
use crate::export::{Output, blocking};
use crate::{Client, Destination, StagingFolder};
use sluice_mapreduce::{Host, Layout, PartFile, Placement, Registry, assemble, disk};
use sluice_protocol::{
    Dataset, ExportStep, Exported, Program, Rendering, Selection, Target, Written,
};
use sluice_storage::Renderings;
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
        let staging = destination.stage()?;
        let Some(program) = program else {
            let paths = dataset.files.iter().map(|file| below(&staging.folder(), &file.name));
            self.download(&dataset, &paths.collect::<Result<Vec<_>>>()?).await?;
            return staging.publish(|_| Ok(())).await;
        };
        let mut output = self.open_output(dataset, program, registry, staging.host()).await?;
        output.through_client |= destination.through_client;
        output.destination = Some(destination.path().to_string_lossy().into_owned());
        self.deliver(output, staging).await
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
        let host = Host { folder: scratch.path().into(), ..crate::destination::own_host() };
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

    async fn deliver(&mut self, output: Output, mut staging: StagingFolder) -> Result<()> {
        let header = match output.format.needs_header() {
            true => self.context(&output, ExportStep::ReadHeader).await?,
            false => Vec::new(),
        };
        let layout = output.format.layout();
        let renderings = match layout {
            Layout::Joined { .. } => self.render(&output, &header).await?,
            Layout::Separate { .. } => Vec::new(),
        };
        // A file of one part need not be known to the byte.
        let lengths =
            Vec::from_iter(output.dataset.files.iter().enumerate().map(|(part, file)| {
                renderings.get(part).map_or(file.bytes, |rendering| rendering.bytes)
            }));
        let places = layout.place(&lengths);
        let ends = places.iter().zip(&lengths).filter(|(place, _)| place.ends_file);
        let files = ends.map(|(place, bytes)| (place.name.clone(), place.offset + bytes)).collect();
        let targets = staging.create(files)?;

        let steps = (0..).zip(&places).map(|(part, place)| {
            let target = targets[&place.name].clone();
            let Placement { offset, ends_file, .. } = *place;
            let expected = renderings.get(part as usize).copied();
            (part, ExportStep::Write { target, offset, ends_file, expected })
        });
        let results = self.export(&output, header, steps.collect()).await?;
        let mut pieces = Vec::new();
        // For each chunk of an upload that several parts share: one of them, and the fragments.
        let mut shared_chunks = BTreeMap::<_, (u32, Vec<_>)>::new();
        for ((part, place), result) in (0..).zip(&places).zip(results) {
            let Written { bytes, index, chunks, fragments } = written(result)?;
            let trailer = if place.ends_file { layout.trailer().len() as u64 } else { 0 };
            if matches!(layout, Layout::Joined { .. }) && bytes != lengths[part as usize] + trailer
            {
                return Err(Error::InvalidReply(format!("part {part} changed its length")));
            }
            pieces.push(index);
            staging.record(&place.name, bytes, chunks);
            let Target::Upload(upload) = &targets[&place.name] else { continue };
            for fragment in fragments {
                let chunk = (&place.name, fragment.offset / upload.chunk_bytes);
                shared_chunks.entry(chunk).or_insert((part, Vec::new())).1.push(fragment);
            }
        }

        let gathers = shared_chunks.into_iter().filter_map(|((name, _), (part, fragments))| {
            let Target::Upload(upload) = targets[name].clone() else { return None };
            Some((name, (part, ExportStep::Gather { upload, fragments })))
        });
        let (names, steps): (Vec<_>, _) = gathers.unzip();
        for (name, result) in names.into_iter().zip(self.export(&output, Vec::new(), steps).await?)
        {
            staging.record(name, 0, written(result)?.chunks);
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

fn written(result: Exported) -> Result<Written> {
    match result {
        Exported::Written(written) => Ok(written),
        _ => Err(Error::InvalidReply("expected a part to have been written".into())),
    }
}

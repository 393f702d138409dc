//! Puts a data set, a job's output or a piece of that output where the user wants it.
//!
//! The workers that hold an output's parts write them straight to the destination, side by side.
//! Unless the parts are the user's files as they are, the holders first render them, so that each
//! one's length and place are known.
//! The client makes the empty files in between, and afterwards checks them, adds the index and publishes.

use crate::blocking;
use crate::error::{Error, Result, at};
use crate::output::destination::LOST_WRITE;
use crate::output::export::Output;
use crate::output::read_back::Piece;
use crate::transfer::download::below;
use crate::{Client, Destination, Notice, StagingFolder};
use sluice_mapreduce::{Host, Layout, PartFile, Placement, Registry, assemble, disk};
use sluice_protocol::{
    DataFile, Dataset, ExportStep, Exported, JobId, Program, Rendering, Selection, Target, Written,
};
use sluice_storage::{Renderings, UploadPlan, rendered_differently};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Write};
use std::ops::Range;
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
        self.spare_inputs(job_of(name), destination).await?;
        let Some(program) = program else {
            let staging = destination.stage()?;
            dataset.files.iter().try_for_each(|file| staging.check_name(&file.name))?;
            let paths = dataset.files.iter().map(|file| below(&staging.folder(), &file.name));
            self.download(&dataset, &paths.collect::<Result<Vec<_>>>()?).await?;
            return self.publish(name, staging, |_| Ok(())).await;
        };
        let why = match self.deliver(&dataset, &program, destination, registry).await {
            delivered if destination.through_client => return delivered,
            // A part's place was chosen by one machine's rendering, and no other can repeat it.
            Err(Error::Local(why)) if why == rendered_differently().to_string() => {
                "the workers render the output differently"
            }
            Err(Error::Local(why)) if why == LOST_WRITE => {
                "some of what the workers wrote has not reached the output's folder"
            }
            delivered => return delivered,
        };
        (self.observer)(Notice::Detour(format!("{why}, so this machine does it all")));
        let mut destination = destination.clone();
        destination.through_client = true;
        self.deliver(&dataset, &program, &destination, registry).await
    }

    /// Refuses a destination whose replacement would move an adopted file, the input of this job,
    /// or that of a job which has yet to end. An earlier output can be any of those.
    pub async fn spare_inputs(
        &mut self,
        job: Option<JobId>,
        destination: &Destination,
    ) -> Result<()> {
        if !destination.may_replace() {
            return Ok(());
        }
        destination.check_holds_none_of(
            &self.input_paths(job, destination.path(), destination.doomed_files()?).await?,
        )?;
        destination.spare_adopted(self.cluster)
    }

    /// Publishes the data set of this name.
    async fn publish(
        &mut self,
        name: &str,
        staging: StagingFolder,
        fill: impl FnOnce(&std::path::Path) -> sluice_mapreduce::Result<()> + Send + 'static,
    ) -> Result<()> {
        staging.publish_if(fill, Some((self, job_of(name)))).await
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
        self.spare_inputs(job_of(name), destination).await?;
        let staging = destination.stage()?;
        let (output, parts) = self.select(name, selection, registry, staging.host()).await?;
        self.publish(name, staging, move |folder| assemble(&*output.format, &parts, folder)).await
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
        let scratch = crate::private_folder()?;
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
            is_committed: true,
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
            self.check_unambiguous(&output, &selection.regions).await?;
            let mut selection = selection.clone();
            output.format.prepare_selection(&mut selection)?;
            let plan = self.context(&output, ExportStep::PlanSelection(selection)).await?;
            self.export(&output, plan, parts.map(|it| (it, ExportStep::Select)).collect()).await?;
            paths.retain(|path| !matches!(path.try_exists(), Ok(false)));
        }
        Ok((output, paths))
    }

    /// Fails if a file of regions is named like a region of this output.
    async fn check_unambiguous(&mut self, output: &Output, regions: &[String]) -> Result<()> {
        for text in regions.iter().filter(|it| !it.contains('/') && PathBuf::from(it).is_file()) {
            let as_region = Selection { regions: vec![text.clone()], samples: Vec::new() };
            if self.context(output, ExportStep::PlanSelection(as_region)).await.is_ok() {
                return Err(Error::Local(format!(
                    "--regions {text}: this is both a file and a region; \
                     write ./{text} for the file, or the contig's name in braces"
                )));
            }
        }
        Ok(())
    }

    async fn context(&mut self, output: &Output, step: ExportStep) -> Result<Vec<u8>> {
        match self.export(output, Vec::new(), vec![(0, step)]).await?.pop() {
            Some(Exported::Context(context)) => Ok(context),
            _ => Err(Error::InvalidReply("expected what the first part says".into())),
        }
    }

    async fn render(
        &mut self,
        output: &Output,
        header: &[u8],
        parts: Range<usize>,
    ) -> Result<Vec<Rendering>> {
        let steps = parts.map(|part| (part as u32, ExportStep::Render));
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
        let delivery =
            Delivery::begin(self, dataset.clone(), program.clone(), destination, registry);
        delivery.await?.finish(self).await
    }
}

/// An output on its way to a destination. Its parts are written in order, in one round or several.
pub(crate) struct Delivery {
    pub output: Output,
    staging: StagingFolder,
    /// The target of each file that has been begun.
    files: BTreeMap<String, Target>,
    /// For each part that has been written, its length and its piece of the index.
    lengths: Vec<u64>,
    pieces: Vec<Vec<u8>>,
    /// On S3, how each file is cut into chunks.
    plans: BTreeMap<String, UploadPlan>,
}

impl Delivery {
    pub async fn begin(
        client: &mut Client,
        dataset: Dataset,
        program: Program,
        destination: &Destination,
        registry: &Registry,
    ) -> Result<Delivery> {
        let staging = destination.stage()?;
        let mut output = client.open_output(dataset, program, registry, staging.host()).await?;
        output.through_client |= destination.through_client;
        output.destination = Some(destination.path().to_string_lossy().into_owned());
        let (files, lengths, pieces, plans) = Default::default();
        Ok(Delivery { output, staging, files, lengths, pieces, plans })
    }

    /// Writes the parts that are left, adds the index and publishes.
    pub async fn finish(mut self, client: &mut Client) -> Result<()> {
        self.write(client, 0).await?;
        let Delivery { output: Output { format, dataset, .. }, staging, pieces, .. } = self;
        let write_index = move |folder: &std::path::Path| {
            let Layout::Joined { index, .. } = format.layout() else { return Ok(()) };
            let path = folder.join(index);
            let file = File::create(&path);
            file.and_then(|mut it| format.write_index(pieces, &mut it)).map_err(disk(&path))
        };
        client.publish(&dataset.name, staging, write_index).await
    }

    /// Writes the output's parts that have not been written. About `more_parts` will follow them, and
    /// none if that is 0.
    pub async fn write(&mut self, client: &mut Client, more_parts: u32) -> Result<()> {
        let (output, first) = (&self.output, self.lengths.len());
        let parts = first..output.dataset.files.len();
        let header = match output.format.needs_header() {
            true => client.context(output, ExportStep::ReadHeader).await?,
            false => Vec::new(),
        };
        let is_verbatim = output.format.is_verbatim();
        let renderings = match is_verbatim {
            true => output.dataset.files[first..].iter().map(verbatim).collect::<Result<_>>()?,
            false => client.render(output, &header, parts.clone()).await?,
        };
        let trailer = Piece::from(Rendering::of(output.format.layout().trailer()));
        self.lengths.extend(renderings.iter().map(|it| it.bytes));
        self.pieces.resize(parts.end, Vec::new());
        let (places, targets) = self.place(first, more_parts)?;

        let steps = places.iter().zip(&targets).enumerate().map(|(at, (place, target))| {
            let (Placement { offset, ends_file, .. }, target) = (place.clone(), target.clone());
            let expected = (!is_verbatim).then_some(renderings[at]);
            ((first + at) as u32, ExportStep::Write { target, offset, ends_file, expected })
        });
        let results = client.export(&self.output, header, steps.collect()).await?;
        // On S3 the chunks that lie across parts are made next, from the fragments of those.
        let (mut names, mut steps) = (Vec::new(), Vec::new());
        for (at, result) in results.into_iter().enumerate() {
            let (part, written) = (first + at, written(result)?);
            let Placement { ref name, ends_file, .. } = places[at];
            if written.bytes != self.lengths[part] {
                return Err(Error::InvalidReply(format!("part {part} changed its length")));
            }
            if let (Target::Upload(upload, _), Some(plan)) =
                (&targets[at], self.plans.get_mut(name))
                && let Some(role) = plan.gather(&written, ends_file)
            {
                let target = Target::Upload(upload.clone(), role);
                let step =
                    ExportStep::Write { target, offset: 0, ends_file: false, expected: None };
                names.push(name);
                steps.push((part as u32, step));
            }
            self.pieces[part] = written.index;
            let piece = Piece { expected: renderings[at], read_back: written.read_back };
            let pieces: &[_] = if ends_file { &[piece, trailer] } else { &[piece] };
            self.staging.record(name, pieces, written.chunks);
        }
        let results = client.export(&self.output, Vec::new(), steps).await?;
        for (name, result) in names.into_iter().zip(results) {
            self.staging.record(name, &[], written(result)?.chunks);
        }
        Ok(())
    }

    /// Says where each part from the `first` on is written, and begins the files that are new.
    fn place(&mut self, first: usize, more_parts: u32) -> Result<(Vec<Placement>, Vec<Target>)> {
        let layout = self.output.format.layout();
        let mean_bytes = self.lengths.iter().fold(0, |sum: u64, it| sum.saturating_add(*it))
            / self.lengths.len() as u64;
        let more_bytes = (more_parts > 0).then(|| mean_bytes.saturating_mul(more_parts.into()));
        let places = layout.place(&Vec::from_iter(self.lengths.iter().copied().chain(more_bytes)));
        let places = &places[first..self.lengths.len()];
        let mut names = Vec::from_iter(places.iter().map(|place| place.name.clone()));
        names.dedup();
        names.retain(|name| !self.files.contains_key(name));
        self.files.extend(self.staging.create(names)?);

        let mut targets = Vec::new();
        for of_file in places.split_inclusive(|place| place.ends_file) {
            let lengths = &mut self.lengths[first + targets.len()..][..of_file.len()];
            let ends_file = of_file[of_file.len() - 1].ends_file;
            if ends_file {
                lengths[of_file.len() - 1] += layout.trailer().len() as u64;
            }
            match &self.files[&of_file[0].name] {
                Target::Upload(upload, _) => {
                    let more_bytes = more_bytes.filter(|_| !ends_file);
                    let bytes = lengths.iter().chain(&more_bytes);
                    let bytes = bytes.fold(0, |sum: u64, it| sum.saturating_add(*it));
                    let plan = self.plans.entry(of_file[0].name.clone());
                    let plan = plan.or_insert_with(|| UploadPlan::new(bytes, !ends_file));
                    for (bytes, place) in lengths.iter().zip(of_file) {
                        targets.push(Target::Upload(
                            upload.clone(),
                            plan.cut(*bytes, place.ends_file)?,
                        ));
                    }
                }
                file => targets.extend(vec![file.clone(); lengths.len()]),
            }
        }
        Ok((places.to_vec(), targets))
    }
}

/// The job whose output has this name.
fn job_of(name: &str) -> Option<JobId> {
    name.strip_prefix("job-")?.parse().ok().map(JobId)
}

/// What the user gets of a part that is delivered as it is.
fn verbatim(part: &DataFile) -> Result<Rendering> {
    let hash =
        part.hash.ok_or_else(|| Error::InvalidReply(format!("{} has no hash", part.name)))?;
    Ok(Rendering { bytes: part.bytes, hash })
}

fn written(result: Exported) -> Result<Written> {
    match result {
        Exported::Written(written) => Ok(written),
        _ => Err(Error::InvalidReply("expected a part to have been written".into())),
    }
}

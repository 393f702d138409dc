//! The samples in a job's report. Whatever `fetch --sample-stats` would warn of goes with them, so that a
//! check which was not made never looks like one that has found nothing.

use crate::global::Global;
use sluice_client::{Client, Inquiry};
use sluice_mapreduce::{Answer, Holders, LookUp, OutputFormat, Registry, Result};
use sluice_protocol::{JobId, JobStatus, Reach, Selection, StoredRecords};
use sluice_web::Samples;
use sluice_web::health::{self, Safety};
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{Sender, channel};
use std::time::Duration;

/// How often the output's copies are looked at meanwhile.
const LOOK_EVERY: Duration = Duration::from_secs(2);

/// The output's holders make the table now, so it has cost the job nothing.
pub async fn samples_of(global: &Global, status: &JobStatus, registry: &Registry) -> Samples {
    let Some(inner) = registry.reported_look_up(&status.kind) else { return Samples::default() };
    let (warnings, heard) = channel();
    let table = tokio::select! {
        table = table(global, status.job, Box::new(Overheard { inner, warnings }), registry) => table,
        lost = until_unreadable(global, status) => lost,
    };
    match table {
        Ok(table) => Samples { table: Some(table), warnings: heard.try_iter().collect() },
        Err(error) => Samples::missing(error),
    }
}

fn quiet_client(global: &Global) -> anyhow::Result<Client> {
    let mut client = global.client()?;
    client.observe(drop);
    Ok(client)
}

/// A question would wait for the holders to return, but a report is wanted most while they are away.
async fn until_unreadable(global: &Global, status: &JobStatus) -> anyhow::Result<String> {
    let mut client = quiet_client(global)?;
    loop {
        let datasets = client.datasets().await?;
        let safety = health::output_of(status, &datasets).map(Safety::of);
        anyhow::ensure!(
            safety != Some(Safety::Unreadable),
            "some part of the output is on no worker that is up"
        );
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

async fn table(
    global: &Global,
    job: JobId,
    look_up: Box<dyn LookUp>,
    registry: &Registry,
) -> anyhow::Result<String> {
    let mut client = quiet_client(global)?;
    let Some(output) = client.topic(&format!("job-{job}")).await?.output else {
        anyhow::bail!("the cluster has no output of this job")
    };
    let folder = sluice_client::private_folder()?;
    let path = folder.path().join("samples");
    let inquiry = Inquiry { job, output, look_up: Some(look_up), registry };
    client.print_answer(inquiry, File::create(&path)?).await?;
    Ok(std::fs::read_to_string(path)?)
}

/// A look-up, or its holders, whose warnings are collected.
struct Overheard<T> {
    inner: T,
    warnings: Sender<String>,
}

impl LookUp for Overheard<Box<dyn LookUp>> {
    fn files(&self) -> &[PathBuf] {
        self.inner.files()
    }

    fn answered_by(&self) -> Box<dyn OutputFormat> {
        self.inner.answered_by()
    }

    fn answer(&self, inner: &mut dyn Holders, is_printed: bool) -> Result<Answer> {
        self.inner.answer(&mut Overheard { inner, warnings: self.warnings.clone() }, is_printed)
    }
}

impl Holders for Overheard<&mut dyn Holders> {
    fn warn(&self, warning: &str) {
        _ = self.warnings.send(warning.into());
    }

    fn job(&self) -> JobId {
        self.inner.job()
    }

    fn scratch(&self) -> &Path {
        self.inner.scratch()
    }

    fn records(&self) -> &StoredRecords {
        self.inner.records()
    }

    fn options(&mut self) -> Result<String> {
        self.inner.options()
    }

    fn ask(&mut self, reach: Reach, selection: Selection) -> Result<Vec<PathBuf>> {
        self.inner.ask(reach, selection)
    }

    fn last_plan(&self) -> Option<&[u8]> {
        self.inner.last_plan()
    }

    fn also_hold(&mut self, other: JobId) -> Result<bool> {
        self.inner.also_hold(other)
    }

    fn ask_about(&mut self, other: JobId, selection: Selection) -> Result<Vec<PathBuf>> {
        self.inner.ask_about(other, selection)
    }
}

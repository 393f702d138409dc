//! Asks the holder of an output's first part which labels the output has.

use crate::Client;
use crate::error::{Result, at};
use crate::output::export::Output;
use sluice_mapreduce::{OutputLabels, Registry};
use sluice_protocol::{ExportStep, JobId, Reach};

impl Client {
    /// The labels of a committed job of this kind, unless such jobs cannot tell them.
    pub(crate) async fn labels_of(
        &mut self,
        job: JobId,
        kind: &str,
        registry: &Registry,
    ) -> Result<Option<OutputLabels>> {
        let Some(format) = registry.labels_format(kind) else { return Ok(None) };
        let scratch = crate::private_folder()?;
        let (dataset, _) = self.dataset(&format!("job-{job}")).await?;
        let output = Output::new(
            dataset,
            (kind.into(), registry.revision(kind)?),
            format.into(),
            scratch.path().into(),
        );
        let output = Output {
            is_version: self.status(job).await?.is_version,
            look_up: Some(Reach::Rows),
            ..output
        };
        self.export(&output, Vec::new(), vec![(0, ExportStep::Select)]).await?;
        let list = output.selected(0);
        Ok(Some(OutputLabels::decode(&std::fs::read(&list).map_err(at(&list))?)?))
    }
}

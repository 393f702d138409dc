//! Reads a file of a data set, for its header or to learn whether it has records that the header gives to no label.
//!
//! An adopted file is read where it lies. No worker has all of an upload, so that is read here.

use crate::Client;
use crate::error::{Error, Result, at};
use crate::session::call::Deadline;
use crate::session::requests::expect_reply;
use sluice_mapreduce::{Opened, Registry};
use sluice_protocol::{DataFile, Dataset, Inspection, Location, Reply, Request, Shown, Sought};
use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;

impl Client {
    pub(super) async fn has_undeclared(
        &mut self,
        dataset: &Dataset,
        file: &DataFile,
        registry: &Registry,
    ) -> Result<bool> {
        // Only a clear answer lets a file be dropped.
        Ok(self.search(dataset, file, Sought::Ungrouped, registry).await?
            != Shown::Ungrouped(false))
    }

    pub(super) async fn read_header(
        &mut self,
        dataset: &Dataset,
        file: &DataFile,
        registry: &Registry,
    ) -> Result<Inspection> {
        Ok(match self.search(dataset, file, Sought::Header, registry).await? {
            Shown::Header(inspection) => inspection,
            Shown::Ungrouped(_) => Inspection::Unknown,
        })
    }

    /// `file` is one of those of `dataset`.
    async fn search(
        &mut self,
        dataset: &Dataset,
        file: &DataFile,
        sought: Sought,
        registry: &Registry,
    ) -> Result<Shown> {
        let name = dataset.name.clone();
        if !matches!(file.location, Location::Blocks(_)) {
            let request = Request::Undeclared { name, file: file.name.clone(), sought };
            let reply = self.call(request, Deadline::SinceContact).await?;
            return expect_reply!(reply, Reply::Undeclared(shown) => shown);
        }
        let private = Permissions::from_mode(0o700);
        let folder = tempfile::Builder::new().prefix("sluice-").permissions(private).tempdir();
        let folder = folder.map_err(at(&std::env::temp_dir()))?;
        let path = folder.path().join("upload");
        let alone = Dataset { name, files: vec![file.clone()], copies: dataset.copies };
        self.download(&alone, std::slice::from_ref(&path)).await?;
        let copy = File::open(&path).map_err(at(&path))?;
        // From here on, not even a killed command leaves her reads behind.
        drop(folder);
        let (registry, name, bytes) = (registry.clone(), file.name.clone(), file.bytes);
        let search = move || registry.search(&name, &Opened(&copy), bytes, sought);
        let found = tokio::task::spawn_blocking(search).await;
        Ok(found.map_err(|error| Error::Local(error.to_string()))??)
    }
}

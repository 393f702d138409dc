//! Reads a file of a data set, to learn whether it has records that its header gives to no label.
//!
//! An adopted file is read where it lies. No worker has all of an upload, so that is read here.

use crate::Client;
use crate::error::{Error, Result, at};
use crate::session::call::Deadline;
use crate::session::requests::expect_reply;
use sluice_mapreduce::{Opened, Registry};
use sluice_protocol::{DataFile, Dataset, Location, Reply, Request};
use std::fs::{File, Permissions};
use std::os::unix::fs::PermissionsExt;

impl Client {
    /// `file` is one of those of `dataset`.
    pub(super) async fn has_undeclared(
        &mut self,
        dataset: &Dataset,
        file: &DataFile,
        registry: &Registry,
    ) -> Result<bool> {
        let name = dataset.name.clone();
        if !matches!(file.location, Location::Blocks(_)) {
            let request = Request::Undeclared { name, file: file.name.clone() };
            let reply = self.call(request, Deadline::SinceContact).await?;
            return expect_reply!(reply, Reply::Undeclared(has_any) => has_any);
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
        let search = move || registry.has_undeclared(&name, &Opened(&copy), bytes);
        let found = tokio::task::spawn_blocking(search).await;
        Ok(found.map_err(|error| Error::Local(error.to_string()))??)
    }
}

//! Gets adopted files back from their stand-ins, which may be all that is left of them.

use crate::error::{Error, Result};
use crate::output::files::verbatim;
use crate::transfer::download::below;
use crate::{Client, Destination};
use sluice_mapreduce::Manifest;
use sluice_protocol::{Block, DataFile, Dataset, Location};
use std::collections::{BTreeMap, BTreeSet};

impl Client {
    /// Fetches the files of a data set that have these names. Each adopted one must have a stand-in.
    pub async fn fetch_stand_ins(
        &mut self,
        name: &str,
        names: &BTreeSet<String>,
        destination: &Destination,
    ) -> Result<()> {
        let (all, program) = self.dataset(name).await?;
        let inputs = all.files.iter().filter(|_| program.is_none());
        let listed = BTreeMap::from_iter(inputs.map(|file| (&file.name, file)));
        let files = names.iter().map(|wanted| {
            listed.get(wanted).and_then(|file| as_blocks(file)).ok_or_else(|| {
                Error::Local(format!(
                    "data:{name} has no uploaded or adopted file {wanted} with a hash; `sluice data ls {name}` \
                     lists its files"
                ))
            })
        });
        let of_files = |files| Dataset { name: name.into(), files, copies: all.copies };
        let chosen = of_files(files.collect::<Result<_>>()?);
        self.spare_inputs(None, destination).await?;
        destination.check_files(&chosen)?;
        let mut staging = destination.stage()?;
        // One at a time, since files with equal content share a blob.
        for file in &chosen.files {
            staging.check_name(&file.name)?;
            let path = below(&staging.folder(), &file.name)?;
            self.download(&of_files(vec![file.clone()]), &[path]).await?;
        }
        let manifest = chosen.files.iter().map(|file| Ok((file.name.clone(), verbatim(file)?)));
        let manifest = manifest.collect::<Result<Manifest>>()?;
        staging.identify(&(self.cluster, name, &manifest));
        self.publish(name, staging, |_| Ok(manifest)).await
    }
}

/// An adopted file is as if it had been uploaded in one block, which is its stand-in.
fn as_blocks(file: &DataFile) -> Option<DataFile> {
    if let Location::Blocks(_) = file.location {
        return Some(file.clone());
    }
    let hash = file.adopted_copies().next().and(file.hash)?;
    let block = Block { blob: hash.stand_in(), hash, range: 0..file.bytes, holders: Vec::new() };
    Some(DataFile::new(file.name.clone(), file.bytes, Some(hash), Location::Blocks(vec![block])))
}

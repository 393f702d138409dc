//! The client's steps of an [export or an import](Carry).

use crate::error::{Error, Result};
use crate::session::requests::expect_reply;
use crate::{Client, Command, LocalFile, private_folder};
use sluice_mapreduce::{Cache, disk};
use sluice_protocol::{
    BasePart, Block, Carry, Copies, DataFile, Dataset, ImportedBatch, JobSpec, Location, Program,
    Reply, Request, Transcript, WhichStore,
};
use std::path::PathBuf;

impl Client {
    /// Takes a step that moves no bulk bytes, and whose only answer is that it is done.
    pub async fn carry(&mut self, name: &str, step: Carry) -> Result<()> {
        self.change(Request::Carry { name: name.into(), step }).await
    }

    /// All pages of a data set's transcript, as of one moment.
    pub async fn transcript(&mut self, name: &str, store: &WhichStore) -> Result<Transcript> {
        let mut all = self.transcript_page(name, store, 0).await?;
        while let Some(from) = all.next {
            let page = self.transcript_page(name, store, from).await?;
            if !all.absorb(page) {
                all = self.transcript_page(name, store, 0).await?;
            }
        }
        match all.stored.len() == all.roll.files.len() {
            true => Ok(all),
            false => Err(Error::InvalidReply("a transcript lacks some of its files".into())),
        }
    }

    /// Whether one of a data set's stores is known to be about to take in what a job has counted.
    pub async fn is_filling(&mut self, name: &str, store: &WhichStore) -> bool {
        self.transcript_page(name, store, u64::MAX).await.is_ok_and(|page| page.is_filling)
    }

    async fn transcript_page(
        &mut self,
        name: &str,
        store: &WhichStore,
        from: u64,
    ) -> Result<Transcript> {
        let step = Carry::Transcript { store: store.clone(), from };
        let reply = self.ask(Request::Carry { name: name.into(), step }).await?;
        expect_reply!(reply, Reply::Transcript(page) => *page)
    }

    /// Gives a store's program its options, and puts those of its files that the cluster has into this user's cache.
    pub async fn complete_program(&mut self, program: &mut Program) -> Result<()> {
        let folder = private_folder()?;
        self.restore_options(program, folder.path()).await?;
        let Some(cache) = Cache::of_user() else { return Ok(()) };
        for file in program.on_demand.iter().filter(|file| cache.get(file.hash).is_none()) {
            let dataset = match self.dataset(&file.dataset).await {
                // Its workers have found it by its path, or another user has uploaded it.
                Err(Error::Refused(refusal)) if !refusal.code.is_temporary() => continue,
                found => found?.0,
            };
            let path = folder.path().join(file.hash.to_string());
            self.download(&dataset, std::slice::from_ref(&path)).await?;
            cache.insert(&mut |out| {
                let copied =
                    std::fs::File::open(&path).and_then(|mut file| std::io::copy(&mut file, out));
                copied.map(drop).map_err(disk(&path))
            })?;
        }
        Ok(())
    }

    /// Makes the store that a job over this data set would use.
    pub async fn open_store(&mut self, name: &str, spec: &JobSpec) -> Result<()> {
        let request =
            |spec| Request::Carry { name: name.into(), step: Carry::Open(Box::new(spec)) };
        self.send_with_attachments(&Command::new(None), spec, request).await.map(drop)
    }

    /// Downloads some blobs of one batch into new files.
    pub async fn fetch_batch(
        &mut self,
        name: &str,
        store: u64,
        blobs: &[BasePart],
        paths: &[PathBuf],
    ) -> Result<()> {
        let file = |&BasePart { blob, bytes, hash }: &BasePart| {
            let block = Block { blob, hash, range: 0..bytes, holders: Vec::new() };
            DataFile::new(blob.to_string(), bytes, Some(hash), Location::Blocks(vec![block]))
        };
        let files = blobs.iter().map(file).collect();
        let dataset = Dataset { name: name.into(), files, copies: Copies::Default };
        let request =
            |blobs| Request::Carry { name: name.into(), step: Carry::Fetch { store, blobs } };
        self.download_by(&dataset, paths, request).await
    }

    /// Uploads a batch, whose blobs are these files.
    pub async fn put_batch(
        &mut self,
        name: &str,
        batch: ImportedBatch,
        paths: &[PathBuf],
    ) -> Result<()> {
        let request = Request::Carry { name: name.into(), step: Carry::Put(batch.into()) };
        self.send_files(request, LocalFile::list(paths)?).await
    }
}

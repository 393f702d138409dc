//! Options that are too large for the control port travel as an attachment of their job. This
//! happens below the jobs, which see their options as they gave them.
//!
//! A job's on-demand files are uploaded later, and only if a worker turns out to lack them. A client
//! that will not wait for its job asks the workers before it leaves. Files that no worker can have are
//! uploaded first. A cohort store asks for the others too, once it can drop old sums by having them.

use crate::error::{Error, Result, at};
use crate::{Client, LocalFile, Notice};
use sluice_mapreduce::{Cache, Registry, disk};
use sluice_protocol::{
    Attachment, ContentHash, Copies, JobId, JobSpec, OnDemand, Program, Reply, Request, Settlement,
    SharedOptions, Sighting, units::show_bytes,
};
use std::fs;
use std::io::{self, Seek};
use std::path::{Path, PathBuf};

/// Small enough that a transfer which fails loses a few seconds.
const ON_DEMAND_BLOCK_BYTES: u64 = 128 << 20;
const MAX_UPLOAD_TO_KEEP: std::time::Duration = std::time::Duration::from_secs(120);

/// Splits a job into what is submitted and, if they are large, the options to upload first, each after its data set's name.
pub(crate) fn detach_options(spec: &JobSpec) -> Result<(JobSpec, Vec<(String, String)>)> {
    let (mut spec, mut attached) = (spec.clone(), Vec::new());
    if spec.program.options.len() > Program::MAX_OPTIONS_BYTES {
        let options = std::mem::take(&mut spec.program.options);
        attached.push(attach(&mut spec, Attachment::OPTIONS, options)?);
    }
    if let SharedOptions::Other(options) = &mut spec.program.shared_options
        && options.len() > Program::MAX_OPTIONS_BYTES
    {
        let options = std::mem::take(options).to_string();
        attached.push(attach(&mut spec, Attachment::SHARED_OPTIONS, options)?);
    }
    Ok((spec, attached))
}

fn attach(spec: &mut JobSpec, name: &str, options: String) -> Result<(String, String)> {
    if options.len() as u64 > Attachment::MAX_BYTES {
        let most = show_bytes(Attachment::MAX_BYTES);
        return Err(Error::Local(format!("a job's options may take {most} at most")));
    }
    // A repeated submission finds its attachment under the same name, and one with other options
    // differs from the first, so that the leader refuses to take it for a repeat.
    let identity = format!("{:?}", (&spec.user, &spec.token, ContentHash::of(options.as_bytes())));
    let dataset = format!("{}{}", Attachment::DATASET_PREFIX, ContentHash::of(identity.as_bytes()));
    spec.program.attachments.push(Attachment::new(name, &dataset));
    Ok((dataset, options))
}

/// An on-demand file that [`Client::submit`] is to upload before it submits the job. The leader
/// completes the name of its data set, since only it knows who the user is.
pub fn uploaded_first(hash: ContentHash) -> OnDemand {
    OnDemand { hash, dataset: OnDemand::DATASET_PREFIX.into() }
}

impl Client {
    /// Uploads an attachment through slots, unless the cluster has it already.
    pub(crate) async fn put_attachment(
        &mut self,
        dataset: &str,
        content: &[u8],
        copies: Copies,
    ) -> Result<()> {
        let folder = crate::private_folder()?;
        let path = folder.path().join("attachment");
        fs::write(&path, content).map_err(at(&path))?;
        let files = LocalFile::list(&[path])?;
        self.put(dataset, &files, Some(Attachment::MAX_BYTES), copies, "", None).await
    }

    /// Makes the options for the readers of a job's output, if an earlier release has run it and made none.
    pub async fn settle_shared_options(&mut self, job: JobId, registry: &Registry) -> Result<()> {
        let (output, program) = match self.dataset(&format!("job-{job}")).await {
            Err(Error::Refused(refusal))
                if refusal.code == sluice_protocol::RefusalCode::NotFound =>
            {
                return Ok(());
            }
            found => found?,
        };
        let Some(mut program) =
            program.filter(|program| program.shared_options == SharedOptions::Unknown)
        else {
            return Ok(());
        };
        self.restore_options(&mut program, crate::private_folder()?.path()).await?;
        let mut options = registry.shared_options(&program)?;
        let mut attached = None;
        if options.bytes() > Program::MAX_OPTIONS_BYTES
            && let SharedOptions::Other(large) = options.take()
        {
            let identity = format!("{:?}", (&self.user, job, ContentHash::of(large.as_bytes())));
            let dataset =
                format!("{}{}", Attachment::DATASET_PREFIX, ContentHash::of(identity.as_bytes()));
            self.put_attachment(&dataset, large.as_bytes(), output.copies).await?;
            attached = Some(dataset);
        }
        self.change(Request::Settle(Settlement::SharedOptions { job, options, attached })).await
    }

    /// Keeps these files of the cache open, since anybody may empty that while their job waits.
    pub(crate) fn hold(&mut self, files: &[OnDemand]) {
        let open = |it: &OnDemand| Some((it.hash, Cache::of_user()?.get(it.hash)?));
        self.held = files.iter().filter_map(open).collect();
    }

    /// Uploads those of a submitted job's on-demand files whose sources most workers lack, so that the
    /// job can do without this client.
    pub async fn supply_if_lacked(&mut self, sources: &[(ContentHash, PathBuf)]) -> Result<()> {
        for (hash, source) in sources {
            let bytes = source.metadata().map_err(at(source))?.len();
            let question = Request::Examine(vec![source.to_string_lossy().into()]);
            let Reply::Sightings(answers) = self.ask(question).await? else { continue };
            let is_alike = |found: &Sighting| found.bytes == bytes;
            let having = answers.iter().flatten().flatten().filter(|found| is_alike(found)).count();
            // With fewer workers the upload would wait for more.
            if answers.len() < Copies::MIN.into() || 2 * having > answers.len() {
                continue;
            }
            let holder = self.security.identity().filter(|holder| !holder.is_shared());
            let user = holder.map_or(&self.user, |holder| &holder.name);
            let file = OnDemand { hash: *hash, dataset: OnDemand::dataset_of(user, *hash) };
            if self.dataset(&file.dataset).await.is_err() {
                self.supply(&file).await?;
            }
        }
        Ok(())
    }

    /// Uploads files that the cluster would like to keep. That only saves room, so it is left to the next job if it fails
    /// or takes long.
    pub(crate) async fn supply_to_keep(&mut self, files: &[OnDemand]) {
        for file in files {
            let why = match tokio::time::timeout(MAX_UPLOAD_TO_KEEP, self.supply(file)).await {
                Ok(Ok(())) => continue,
                Ok(Err(error)) => error.to_string(),
                Err(_) => "the upload takes too long".into(),
            };
            (self.observer)(Notice::Detour(format!(
                "this version will keep its sums, since the cluster has no copy of the reference: {why}"
            )));
        }
    }

    /// Uploads a file that a worker lacks, from this user's cache.
    pub(crate) async fn supply(&mut self, file: &OnDemand) -> Result<()> {
        let cache = Cache::of_user();
        if let Some(cache) = cache.as_ref().filter(|cache| cache.get(file.hash).is_none())
            && let Some((_, held)) = self.held.iter_mut().find(|it| it.0 == file.hash)
        {
            cache.insert(&mut |out| {
                let copied = held.rewind().and_then(|()| io::copy(held, out));
                copied.map(drop).map_err(disk(&cache.path(file.hash)))
            })?;
        }
        let cache = cache.filter(|cache| cache.get(file.hash).is_some());
        let cache = cache.ok_or_else(|| Error::Local("this machine does not have it".into()))?;
        let files = LocalFile::list(&[cache.path(file.hash)])?;
        self.put(&file.dataset, &files, Some(ON_DEMAND_BLOCK_BYTES), Copies::Default, "", None)
            .await
    }

    /// Downloads a program's options, if they are attached, by way of a file in `scratch`.
    pub(crate) async fn restore_options(
        &mut self,
        program: &mut Program,
        scratch: &Path,
    ) -> Result<()> {
        if let Some(attachment) = program.attachment(Attachment::OPTIONS) {
            let (dataset, _) = self.dataset(&attachment.dataset).await?;
            let path = scratch.join(Attachment::OPTIONS);
            self.download(&dataset, std::slice::from_ref(&path)).await?;
            program.options = fs::read_to_string(&path).map_err(at(&path))?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn options_wait_in_a_folder_that_no_other_user_can_enter() {
        let folder = crate::private_folder().unwrap();
        assert_eq!(folder.path().metadata().unwrap().permissions().mode() & 0o077, 0);
    }
}

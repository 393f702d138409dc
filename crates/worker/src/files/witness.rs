//! Showing that all runs of a shared file were read from the same bytes.
//!
//! Machines may have different files at one path, with one length and time of writing. So each run
//! names the [`view`] of the file that it was read from. Equal views are the very same file, and
//! nothing more need be read. If the leader meets two views of one file, it has the workers hash all of
//! it, which each does once for as long as its view stays the same. The leader may also [ask](answer)
//! for the witnesses of files that other workers have mapped.

use crate::files::file_hashes::Stamp;
use crate::files::sightings::Sightings;
use crate::input::Input;
use crate::lock;
use crate::worker::Worker;
use rustix::fs::{major, minor};
use sluice_mapreduce::Result;
use sluice_protocol::{
    ContentHasher, ContentId, Failure, HASH_CHUNK_BYTES, JobId, Source, ToLeader, Witness,
    WitnessQuery, short_hash,
};
use sluice_wire::Uplink;
use std::collections::BTreeMap;
use std::fs;
use std::sync::{Arc, LazyLock, Mutex};
use std::time::{Duration, Instant};

/// The file systems that show the same files to every machine which mounts the same source.
const SHARED_KINDS: [&str; 12] = [
    "beegfs",
    "ceph",
    "cifs",
    "fuse.ceph-fuse",
    "fuse.glusterfs",
    "gpfs",
    "lustre",
    "nfs",
    "nfs4",
    "panfs",
    "smb3",
    "wekafs",
];
/// Each takes 4 kB.
const MAX_HASHES: usize = 10_000;
const READ_BYTES: usize = 4 * HASH_CHUNK_BYTES;
const ANSWER_EVERY: Duration = Duration::from_secs(1);

/// The witness of an open file, if it is an ordinary one. `wants_hash` is given its view.
pub fn of(
    worker: &Worker,
    seen: &Sightings,
    input: &Input,
    shows_changes: bool,
    wants_hash: impl FnOnce(u64) -> bool,
    go_on: impl FnMut() -> Result<()>,
) -> Result<Option<Witness>> {
    let Some((view, found)) = input.view(seen).zip(input.seen()) else { return Ok(None) };
    let hashes = if shows_changes { &worker.view_hashes } else { &seen.view_hashes };
    let hash = wants_hash(view).then(|| hashes.hash(view, input, go_on)).transpose()?;
    Ok(Some(Witness { view, hash, stamp: (found.inode, found.file.changed_ns) }))
}

/// Tells a job what this worker has at the paths of its shared files. It stops if the job is closed.
pub fn answer(worker: &Arc<Worker>, job: JobId, queries: Vec<WitnessQuery>, uplink: &Uplink) {
    let (mut answers, mut sent_at) = (Vec::new(), Instant::now());
    for WitnessQuery { file, listed, bytes, known_view } in queries {
        let mut go_on = || {
            if sent_at.elapsed() >= ANSWER_EVERY {
                uplink.send(ToLeader::Witnessed((job, std::mem::take(&mut answers))));
                sent_at = Instant::now();
            }
            worker.context(job)
        };
        let found = go_on().and_then(|context| {
            let input = Input::open(worker, job, &Source::Plain(listed), bytes)?;
            let wants_hash = |view| known_view.is_some_and(|known| known != view);
            let (seen, shows_changes) = (&context.sightings, input.would_show_changes());
            of(worker, seen, &input, shows_changes, wants_hash, || go_on().map(drop))?
                .ok_or_else(|| Failure::Retryable("an object on S3 has no witness".into()))
        });
        answers.push((file, found));
    }
    uplink.send(ToLeader::Witnessed((job, answers)));
}

/// What names a file in one state, on the [file system](file_system) that has it.
pub fn view(file_system: &str, file: Stamp) -> u64 {
    let Stamp { changed_ns, modified_ns, bytes, .. } = file;
    let text = format!("{file_system} {} {changed_ns} {modified_ns} {bytes}", file.inode());
    short_hash(text.as_bytes()) as u64
}

/// A name for the file system on a device, which another machine has only for the same file system.
pub fn file_system(device: u64) -> String {
    static KERNEL: LazyLock<String> = LazyLock::new(|| {
        let id = fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        if id.trim().is_empty() { rand::random::<u128>().to_string() } else { id }
    });
    let mounts = fs::read("/proc/self/mountinfo").unwrap_or_default();
    shared_source(&String::from_utf8_lossy(&mounts), device)
        .unwrap_or_else(|| format!("{} {device}", *KERNEL))
}

/// What is mounted on a device, if other machines can mount it too. See proc_pid_mountinfo(5).
fn shared_source(mounts: &str, device: u64) -> Option<String> {
    let device = format!("{}:{}", major(device), minor(device));
    let line = mounts.lines().find(|line| line.split(' ').nth(2) == Some(&device))?;
    let fields = Vec::from_iter(line.split_once(" - ")?.1.split(' '));
    let [kind, source, options] = fields[..] else { return None };
    // Such a name means another server on each machine.
    let is_own = |host: &str| {
        let host = host.trim_start_matches(['/', '[']);
        ["localhost", "127.", "::1"].iter().any(|own| host.starts_with(own))
    };
    let mut hosts = options.split(',').filter_map(|it| it.strip_prefix("addr=")).chain([source]);
    (SHARED_KINDS.contains(&kind) && !hosts.any(is_own)).then(|| format!("{kind} {source}"))
}

/// How far the file behind each view has been hashed. Tasks share that work, and one that is
/// stopped leaves it for the next.
#[derive(Default)]
pub struct ViewHashes(Mutex<BTreeMap<u64, Arc<Mutex<ContentHasher>>>>);

impl ViewHashes {
    /// The hash of all of a file that has this view. `go_on` is asked before each read.
    pub fn hash(
        &self,
        view: u64,
        input: &Input,
        mut go_on: impl FnMut() -> Result<()>,
    ) -> Result<ContentId> {
        let hasher = {
            let mut all = lock(&self.0);
            if all.len() >= MAX_HASHES && !all.contains_key(&view) {
                all.pop_first();
            }
            all.entry(view).or_default().clone()
        };
        let mut buffer = vec![0; READ_BYTES];
        loop {
            go_on()?;
            let mut hasher = lock(&hasher);
            match input.read_at(hasher.bytes(), &mut buffer, None)? {
                // After a write the file never has this view again, so no wrong hash is ever used.
                0 => return input.check_unchanged().map(|()| hasher.clone().finish().id()),
                bytes => hasher.update(&buffer[..bytes]),
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use rustix::fs::makedev;

    #[test]
    fn only_a_file_system_on_a_server_has_one_name_on_two_machines() {
        let mounts = "22 1 8:1 / / rw shared:1 - ext4 /dev/sda1 rw\n\
            30 22 0:51 / /a rw shared:9 - nfs4 filer:/reads rw,clientaddr=127.0.0.1,addr=10.0.0.9\n\
            31 22 0:52 / /b rw - nfs4 filer:/reads rw,addr=127.0.0.1\n\
            32 22 0:53 / /c rw - cifs //localhost/reads rw\n\
            33 22 0:54 / /d rw - tmpfs tmpfs rw\n";
        let source = |major, minor| shared_source(mounts, makedev(major, minor));
        assert_eq!(source(0, 51).as_deref(), Some("nfs4 filer:/reads"));
        for (major, minor) in [(8, 1), (0, 52), (0, 53), (0, 54), (0, 5)] {
            assert_eq!(source(major, minor), None, "{major}:{minor}");
        }
    }

    #[test]
    fn one_inode_and_ctime_on_two_file_systems_are_two_views() {
        let file = Stamp::of(&tempfile::tempfile().unwrap().metadata().unwrap());
        let [one, other] = [1, 2].map(|it| file_system(makedev(4000, it)));
        assert_eq!(view(&one, file), view(&file_system(makedev(4000, 1)), file));
        assert_ne!(view(&one, file), view(&other, file));
    }
}

//! Keeping a job from committing on two files that have become one since they were listed.
//!
//! The catalog has each copy's inode as it was. A copy that is restored, or moved to another disk
//! behind a link, has a new one, under which it may be adopted again. So if files of a job's input may
//! have equal content, their holders say where those lie now. This reads nothing. As for
//! [`comparison`](super::comparison), a worker that is down or stuck is not waited for.

use super::*;

#[derive(Default)]
pub(super) struct Twins {
    /// The adopted files that may have the content of another.
    files: Vec<u32>,
    /// The shared ones among those others, by their lengths, inodes and times of birth.
    shared: BTreeMap<(u64, u64, i64), u32>,
    inquiries: BTreeMap<NodeId, Inquiry>,
}

/// What one worker was asked in its present session, and has answered.
#[derive(Default)]
struct Inquiry {
    asked: BTreeSet<u32>,
    awaited: BTreeSet<u32>,
    last_news: Time,
    /// The files by their devices and inodes.
    found: BTreeMap<(u64, u64), u32>,
}

impl Twins {
    /// Takes in the job's input as it now is.
    pub fn find(&mut self, files: &[&DataFile]) {
        // Any other file is looked at when it has its hash.
        let is_due = |(_, file): &(u32, &DataFile)| match &file.location {
            Location::Adopted(copies) => copies.iter().any(|(_, copy)| copy.changed_ns != 0),
            Location::Shared(_) => true,
            Location::Blocks(_) => false,
        };
        let mut all = Vec::from_iter((0..).zip(files.iter().copied()).filter(is_due));
        all.sort_by_key(|(_, file)| (file.bytes, file.hash));
        (self.files, self.shared) = Default::default();
        for alike in all.chunk_by(|a, b| a.1.bytes == b.1.bytes).filter(|it| it[0].1.bytes > 0) {
            // A file without a hash comes first, and may be any of the others.
            let may_be_equal = |a: &(u32, &DataFile), b: &(u32, &DataFile)| {
                alike[0].1.hash.is_none() || a.1.hash == b.1.hash
            };
            for (number, file) in alike.chunk_by(may_be_equal).filter(|it| it.len() > 1).flatten() {
                if let Location::Adopted(_) = file.location {
                    self.files.push(*number);
                } else if let Some(FileId { inode, born_ns: Some(born), .. }) =
                    file.ids.get(FileId::CLIENT)
                {
                    self.shared.insert((file.bytes, *inode, *born), *number);
                }
            }
        }
    }

    pub fn forget(&mut self, worker: NodeId) {
        self.inquiries.remove(&worker);
    }
}

impl MapStage {
    /// Asks what has yet to be asked. Returns a worker whose answer is worth waiting for.
    pub(super) fn tell_twins_apart(&mut self, cx: &mut Context) -> Option<NodeId> {
        let (now, workers) = (cx.now(), cx.cluster.workers());
        let (mut questions, mut awaited) = (BTreeMap::<NodeId, Vec<_>>::new(), None);
        for &file in &self.twins.files {
            for (worker, copy) in self.locality.file(file).proved_copies() {
                let Some(id) = workers.find(worker) else { continue };
                if !workers[id].up {
                    awaited = awaited.or(comparison::may_return(cx, id).then_some(id));
                    continue;
                }
                let inquiry = self.twins.inquiries.entry(id).or_default();
                if inquiry.asked.insert(file) {
                    inquiry.awaited.insert(file);
                    inquiry.last_news = now;
                    questions.entry(id).or_default().push((file, copy.path.clone()));
                }
            }
        }
        for (id, paths) in questions {
            for some in paths.chunks(COPIES_PER_HASH_ORDER) {
                cx.cluster.send(id, FromLeader::Identify((cx.job.id, some.to_vec())));
            }
        }
        let is_awaited = |(_, it): &(&NodeId, &Inquiry)| {
            !it.awaited.is_empty() && now - it.last_news < HASHING_IS_STUCK_AFTER
        };
        self.twins.inquiries.iter().find(is_awaited).map(|(id, _)| *id).or(awaited)
    }

    /// Fails the job if a worker has two of its files in one inode.
    pub fn identified(
        &mut self,
        cx: &mut Context,
        worker: NodeId,
        ids: Vec<(u32, Option<FileId>)>,
    ) {
        let Twins { shared, inquiries, .. } = &mut self.twins;
        let Some(Inquiry { awaited, last_news, found, .. }) = inquiries.get_mut(&worker) else {
            return;
        };
        (*last_news, self.comparison.look_at) = (cx.now(), cx.now());
        for (number, id) in ids.into_iter().filter(|(number, _)| awaited.remove(number)) {
            let (Some(id), file) = (id, self.locality.file(number)) else { continue };
            let as_shared = id.born_ns.and_then(|born| shared.get(&(file.bytes, id.inode, born)));
            if let Some(other) = found.insert((id.device, id.inode), number).or(as_shared.copied())
            {
                let name = &cx.cluster.workers()[worker].name;
                let path = |file: &DataFile| {
                    let copy = file.proved_copies().iter().find(|(on, _)| on == name);
                    copy.map_or(file.name.clone(), |(_, copy)| copy.path.clone())
                };
                let (one, other) = (path(self.locality.file(other)), path(file));
                return cx.job.fail(format!(
                    "{one} is given twice, also as {other}, which has become the same file on \
                     {name}; leave one of them out"
                ));
            }
        }
    }
}

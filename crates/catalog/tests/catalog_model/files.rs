//! How files come into the catalog: adopted with their hashes, uploaded, or listed first and hashed later.

use crate::cluster::{Cluster, OWNER, label_of, name_of};
use crate::disks::Bytes;
use sluice_catalog::blobs::Maker;
use sluice_catalog::{AdoptionState, AdoptionStep, Change, LazyAdoption, PendingUpload, blocks};
use sluice_model::{Content, Dataset, File, FileName, Lane, Life, Refused};
use sluice_protocol::{
    BasePart, Block, ContentHash, DataFile, DeclaredGroup, FileLabels, FoundFile, HashedCopy,
    Inspection, Location, PlainFile,
};
use std::collections::BTreeMap;

const WORKER: &str = "worker";

pub fn group_id(lane: Lane) -> Vec<u8> {
    format!("{:?} {}", lane.content, lane.group).into()
}

pub fn file_name(file: &DataFile) -> FileName {
    FileName(file.name.parse().expect("it is a number"))
}

fn hash_of(content: Content) -> ContentHash {
    let mut hash = ContentHash::default();
    hash.0.fill(content as u8 + 1);
    hash
}

fn header_of(content: Content) -> Inspection {
    let group =
        |lane: Lane| DeclaredGroup { id: group_id(lane), sample: label_of(lane.declared()) };
    Inspection::Declares(content.lanes(Life(0)).map(group).collect())
}

fn copy_of(content: Content) -> PlainFile {
    PlainFile { path: (content as u8).to_string(), ..PlainFile::default() }
}

/// What a worker finds in a file, which the catalog may not know yet.
pub fn content_of(file: &DataFile) -> Content {
    let is_it = |content: &Content| match file.hash {
        Some(hash) => hash == hash_of(*content),
        None => file.adopted_copies().any(|(_, copy)| *copy == copy_of(*content)),
    };
    Content::ALL.into_iter().find(is_it).expect("each file has one of them")
}

impl Cluster {
    pub fn begin_upload(&mut self, life: Life, content: Content) -> BasePart {
        let part =
            self.store(1, None, Maker::Upload, Bytes::Upload(content.lanes(life).collect()))[0];
        let upload =
            PendingUpload { owner: OWNER.into(), request: part.hash, first: part.blob, blocks: 1 };
        self.meta.apply(&Change::BeginUpload(upload));
        part
    }

    /// An upload that is added again has the blobs of its earlier self.
    pub fn data_file(
        &mut self,
        dataset: Dataset,
        life: Life,
        name: FileName,
        file: File,
    ) -> DataFile {
        let hash = Some(hash_of(file.content));
        let name = name.0.to_string();
        let entry = self.meta.datasets.get(&name_of(dataset));
        let present = entry.into_iter().flat_map(|entry| &entry.dataset.files);
        let earlier = blocks(present.filter(|old| old.name == name && old.hash == hash)).next();
        let location = match earlier {
            _ if !file.is_upload => Location::Adopted(vec![(WORKER.into(), copy_of(file.content))]),
            Some((old, block)) if self.disks.contains_key(&block.hash) => old.location.clone(),
            _ => stored_in(self.begin_upload(life, file.content)),
        };
        DataFile {
            labels: FileLabels::from(&header_of(file.content)),
            ..DataFile::new(name, 1, hash, location)
        }
    }

    /// Makes a data set of files whose hashes and headers are not known.
    pub fn list_files(
        &mut self,
        dataset: Dataset,
        life: Life,
        files: &BTreeMap<FileName, File>,
    ) -> Result<(), Refused> {
        let adoption = LazyAdoption {
            folder: "/reads".into(),
            options: Default::default(),
            by_operator: true,
            answered: Default::default(),
            state: AdoptionState::Growing,
            edited: None,
            in_part: Default::default(),
        };
        let begin = AdoptionStep::Begin {
            name: name_of(dataset),
            owner: OWNER.into(),
            token: life.0.to_string(),
            adoption,
        };
        self.request(Change::Adoption(begin.into()))?;
        let found = |(name, file): (&FileName, &File)| FoundFile {
            local_disk: None,
            name: name.0.to_string(),
            bytes: 1,
            hash: Default::default(),
            file: copy_of(file.content),
            id: None,
            inspection: Inspection::Unknown,
        };
        let listings = [(WORKER.into(), files.iter().map(found).collect())].into();
        let identity = self.meta.datasets[&name_of(dataset)].adopted_as();
        let steps = [
            AdoptionStep::Listed(identity, listings),
            AdoptionStep::Seal(identity),
            AdoptionStep::Close(identity),
        ];
        steps.into_iter().try_for_each(|step| self.commit(Change::Adoption(step.into())))
    }

    /// Hashes one content of which some file has no hash, and says whether there was any.
    pub fn hash_a_file(&mut self) -> bool {
        let files = self.meta.datasets.values().flat_map(|entry| entry.unsettled_files());
        let unhashed = files.filter(|file| file.hash.is_none());
        let Some(content) = unhashed.map(content_of).min() else { return false };
        let copy = HashedCopy {
            listed: copy_of(content),
            found: copy_of(content),
            bytes: 1,
            hash: hash_of(content),
            id: None,
            inspection: header_of(content),
        };
        let step = AdoptionStep::Hashed(vec![(WORKER.into(), copy)]);
        self.commit(Change::Adoption(step.into())).expect("it is never refused");
        true
    }

    /// Does what an edit, a night or a commit waits for.
    pub fn hash_all_files(&mut self) {
        while self.hash_a_file() {}
    }
}

/// The location of a file of one block.
pub fn stored_in(part: BasePart) -> Location {
    Location::Blocks(vec![Block {
        blob: part.blob,
        hash: part.hash,
        range: 0..1,
        holders: Vec::new(),
    }])
}

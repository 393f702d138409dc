//! What a cohort consists of after one commit. This is a stored format.
//!
//! A manifest is a line of JSON, and a line with the hash of that. It has only numbers and hashes, so it can stay for
//! ever. That is what makes a commit safe: a number that was once taken can never be taken again. A long one is
//! stored as a [patch](crate::patches) to an earlier one.

use crate::deliveries::Deliveries;
use crate::pack::{Layers, Pack};
use crate::patches::Patch;
use serde::{Deserialize, Serialize};
use sluice_protocol::{ContentHash, LEDGER, MemberId, Members, Partition};
use std::collections::{BTreeMap, BTreeSet};

/// The register has the catalog's stored types, so a cohort's format is that of the protocol.
pub const FORMAT: u32 = 9;
const _: () = assert!(
    sluice_protocol::encoding::Versions::SUPPORTED.newest as u64 == FORMAT as u64,
    "see that this release reads the manifests and the registers of the last, and then raise FORMAT"
);
/// The oldest format that is read. The next commit raises it, after which the old release refuses the cohort.
pub const OLDEST_FORMAT: u32 = 8;
/// Tells the released format 8 from the builds before it. It is never raised.
pub const DRAFT: u32 = 1;

/// A longer manifest is compressed. Its versions mostly repeat each other's members.
const MAX_PLAIN_BYTES: usize = 32 << 10;

/// The number of the manifest that has opened it.
pub type TicketId = u64;
/// Versions count from 1.
pub type VersionId = u64;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Manifest {
    pub format: u32,
    pub draft: u32,
    /// Tells this cohort from all others but its copies.
    pub cohort: String,
    pub number: u64,
    /// The hash of the manifest before it, as that is stored. The first has none, nor has any of format 8.
    #[serde(default)]
    pub previous: Option<String>,
    /// A random number, by which a writer knows its own manifest.
    pub nonce: u64,
    pub settings: Layers,
    /// Its segments, the newest first.
    pub register: Vec<Layers>,
    pub next_member: MemberId,
    /// The members of the cohort's present files.
    pub current: Members,
    /// The further members that those files have, [for other references](crate::register::Spare).
    #[serde(default)]
    pub spares: Members,
    /// The members that have had a withdrawn person's reads or name. No version with any of them can be read.
    pub erased: Members,
    /// The members that lacked the reads on a new contig when the reference last grew.
    #[serde(default)]
    pub outgrown: Members,
    /// Counts the changes to whose reads may be counted. Work that was planned before one is begun again.
    pub consents: u64,
    /// Grows with every change to whose the reads are, or to what is said of a sample.
    #[serde(default)]
    pub naming: u64,
    /// Whether a withdrawal has left something for the next update to take out.
    pub is_erasing: bool,
    pub batches: Vec<Batch>,
    /// A cache for the head's questions. See [`sluice_protocol::IndexOrder`].
    pub index: Vec<IndexLayers>,
    /// The last is the *head*.
    pub versions: BTreeMap<VersionId, Version>,
    /// By the hash of their user's name.
    #[serde(default)]
    pub deliveries: BTreeMap<u64, Deliveries>,
    /// Those that format 8 has recorded for all users together.
    #[serde(flatten)]
    pub unclaimed: Deliveries,
    pub tickets: BTreeMap<TicketId, Holder>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub members: Members,
    pub layers: Layers,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Version {
    pub members: Members,
    pub samples: u64,
    /// The revision of the register that it was made from.
    pub as_of: u64,
    /// The [`Manifest::naming`] at that time.
    #[serde(default)]
    pub naming: u64,
    /// The hashes of the names of the bad files that it lacks. Format 8 has not recorded them.
    #[serde(default)]
    pub set_aside: Option<BTreeSet<u64>>,
    pub unix_s: u64,
    /// See [`sluice_protocol::CohortSpec::summary_key`].
    pub summary_key: u64,
    /// Its own, and then those of earlier versions that lie under them. It has none if it is kept only so that changes
    /// can count from it.
    pub sums: Vec<Sums>,
    /// Whether it has kept only its own summary of the ledger, so that a reader [makes the others](crate::old_versions).
    pub is_thin: bool,
    /// What its review has settled.
    pub judged: sluice_protocol::Judged,
}

/// One layer of the index, in each range.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct IndexLayers {
    /// The members whose records it was made from, and those for whose labels it was made.
    pub members: Members,
    pub covers: Members,
    pub floor: u64,
    pub layers: Layers,
}

/// The summaries that one version has written.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Sums {
    pub members: Members,
    pub layers: Layers,
}

impl Version {
    pub fn has_sums(&self) -> bool {
        !self.sums.is_empty()
    }

    /// The summaries with which one of its parts begins. The ledger's are always whole.
    pub fn stack(&self, range: Partition) -> impl Iterator<Item = &Layers> {
        let depth = match range {
            LEDGER => 1,
            _ if self.is_thin => 0,
            _ => usize::MAX,
        };
        self.sums.iter().take(depth).map(|sums| &sums.layers)
    }
}

/// Who has opened a ticket. This only tells a sweep which tickets are worth leaving open.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Holder {
    pub unix_s: u64,
    /// Stands for one boot of one machine, and a namespace of processes on it.
    pub machine: u64,
    pub process: u32,
    /// When that began, in ticks since the boot. Its number soon goes to another process or thread.
    pub start: u64,
}

/// Why some bytes are no manifest.
pub enum Unreadable {
    Damaged,
    Format(u32),
    /// It has the oldest format, but another [draft](DRAFT) of it.
    Draft,
}

/// The stored form of a manifest's JSON, or of a [patch](crate::patches).
pub fn seal(json: &str) -> Vec<u8> {
    let text = format!("{json}\n{}\n", ContentHash::of(json.as_bytes()));
    match text.len() <= MAX_PLAIN_BYTES {
        true => text.into(),
        false => zstd::encode_all(text.as_bytes(), 1).expect("a vector can grow"),
    }
}

/// The JSON in such bytes, if this release can read it, and its patch if it is one.
pub fn unseal(bytes: &[u8]) -> Result<(String, Option<Patch>), Unreadable> {
    #[derive(Deserialize)]
    struct Start {
        format: u32,
        #[serde(default)]
        draft: u32,
        patch: Option<serde_json::Value>,
    }
    let unzipped = (!bytes.starts_with(b"{")).then(|| zstd::decode_all(bytes).unwrap_or_default());
    let bytes = unzipped.as_deref().unwrap_or(bytes);
    let lines = str::from_utf8(bytes).ok().and_then(|text| text.split_once('\n'));
    let (json, hash) = lines.ok_or(Unreadable::Damaged)?;
    if hash != format!("{}\n", ContentHash::of(json.as_bytes())) {
        return Err(Unreadable::Damaged);
    }
    match serde_json::from_str(json).or(Err(Unreadable::Damaged))? {
        Start { format: OLDEST_FORMAT..=FORMAT, draft: DRAFT, patch } => {
            let patch = patch.map(serde_json::from_value).transpose();
            Ok((json.into(), patch.or(Err(Unreadable::Damaged))?))
        }
        Start { format: OLDEST_FORMAT, .. } => Err(Unreadable::Draft),
        Start { format, .. } => Err(Unreadable::Format(format)),
    }
}

impl Manifest {
    pub fn to_json(&self) -> String {
        serde_json::to_string(self).expect("its keys are numbers")
    }

    pub fn head(&self) -> Option<(VersionId, &Version)> {
        self.versions.last_key_value().map(|(id, version)| (*id, version))
    }

    pub fn is_barred(&self, version: &Version) -> bool {
        version.members.intersects(&self.erased)
    }

    /// The members that the batches have.
    pub fn stored(&self) -> Members {
        self.batches.iter().fold(Members::default(), |all, batch| all.union(&batch.members))
    }

    /// Those that they must keep.
    pub fn needed(&self) -> Members {
        let summed = self.versions.values().filter(|version| version.has_sums());
        summed.fold(self.current.union(&self.spares), |all, version| all.union(&version.members))
    }

    pub fn layers_of<'a>(&'a self, members: &Members) -> Vec<&'a Layers> {
        let batches = self.batches.iter().filter(|batch| batch.members.intersects(members));
        batches.map(|batch| &batch.layers).collect()
    }

    /// Each pack that it names, once.
    pub fn packs(&self) -> BTreeSet<&Pack> {
        self.all_layers().flat_map(|layers| &layers.0).collect()
    }

    /// Those that cannot be made again.
    pub fn irreplaceable_packs(&self) -> BTreeSet<&Pack> {
        let batches = self.batches.iter().map(|batch| &batch.layers);
        [&self.settings]
            .into_iter()
            .chain(&self.register)
            .chain(batches)
            .flat_map(|layers| &layers.0)
            .collect()
    }

    fn all_layers(&self) -> impl Iterator<Item = &Layers> {
        let batches = self.batches.iter().map(|batch| &batch.layers);
        let sums =
            self.versions.values().flat_map(|version| &version.sums).map(|sums| &sums.layers);
        [&self.settings]
            .into_iter()
            .chain(&self.register)
            .chain(batches)
            .chain(sums)
            .chain(self.index.iter().map(|index| &index.layers))
    }

    /// Gives up the versions that fail a test, except the head. Changes can still count from those that were delivered.
    pub fn keep_versions(&mut self, is_kept: impl Fn(VersionId, &Version) -> bool) {
        let head = self.head().map(|(id, _)| id);
        let handed_out = BTreeSet::from_iter(self.handed_out());
        self.versions.retain(|id, version| {
            if Some(*id) != head && !is_kept(*id, version) {
                version.sums.clear();
            }
            version.has_sums() || handed_out.contains(id)
        });
    }

    /// No commit may break these.
    pub fn check_invariants(&self) -> Result<(), &'static str> {
        let stored = self.stored();
        let in_batches: usize = self.batches.iter().map(|batch| batch.members.len()).sum();
        let rules = [
            (in_batches == stored.len(), "each member is in one batch"),
            (self.needed().difference(&stored).is_empty(), "every needed member is stored"),
            (self.is_erasing || !stored.intersects(&self.erased), "an erasure leaves no member"),
            (
                self.is_erasing
                    || self.index.iter().all(|index| !index.members.intersects(&self.erased)),
                "an erasure leaves no index",
            ),
            (
                self.handed_out().all(|id| self.versions.contains_key(&id)),
                "delivered versions are known",
            ),
            (
                self.head().is_none_or(|(_, head)| head.has_sums() && !head.is_thin),
                "the head has its sums",
            ),
        ];
        rules.into_iter().find(|(holds, _)| !holds).map_or(Ok(()), |(_, rule)| Err(rule))
    }
}

pub fn unix_s() -> u64 {
    std::time::UNIX_EPOCH.elapsed().map_or(0, |since| since.as_secs())
}

#[cfg(test)]
#[test]
fn a_year_of_versions_makes_a_small_manifest_that_reads_back() {
    let mut manifest = Manifest { format: FORMAT, draft: DRAFT, ..Manifest::default() };
    for night in 1..=365 {
        let members = Members::from_iter((0..night * 100).filter(|member| member % 100 != 7));
        let sums = vec![Sums { members: members.clone(), layers: Layers::default() }];
        let version = Version {
            members,
            samples: 0,
            as_of: 0,
            naming: 0,
            set_aside: None,
            unix_s: 0,
            summary_key: 0,
            sums,
            is_thin: false,
            judged: Default::default(),
        };
        manifest.versions.insert(night.into(), version);
    }
    let bytes = seal(&manifest.to_json());
    assert!(bytes.len() < 100_000, "{}", bytes.len());
    assert!(
        unseal(&bytes).is_ok_and(|(json, _)| serde_json::from_str(&json).ok() == Some(manifest))
    );
    assert!(unseal(&bytes[..bytes.len() - 1]).is_err());
}

#[cfg(test)]
#[test]
fn a_manifest_from_before_the_release_of_its_format_is_refused() {
    let json = r#"{"format":8,"cohort":"0e76ba85e9c06f273c0a818d8e67f013","number":0}"#;
    let text = format!("{json}\n{}\n", ContentHash::of(json.as_bytes()));
    assert!(matches!(unseal(text.as_bytes()), Err(Unreadable::Draft)));
}

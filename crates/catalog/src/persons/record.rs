//! The lanes of one file, and on what grounds each is somebody's.

use serde::{Deserialize, Serialize};
use sluice_protocol::encoding::since;
use sluice_protocol::{ContentHash, FilePart, Header, LaneId};
use std::collections::BTreeSet;

/// The hash of a person's name.
pub type NameHash = u64;

/// One content that a data set has, or has had. Two files with equal content have a record each.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct FileRecord {
    /// The hash of the name that it has, or had last.
    pub name: NameHash,
    /// Its hash, unless that is yet to be found.
    pub content: Option<ContentHash>,
    pub is_present: bool,
    /// Whether it was present once, and is no more. Other records come from a memo, or from another table.
    pub has_left: bool,
    pub detail: Detail,
    /// The last is [`FilePart::Rest`].
    pub lanes: Vec<Lane>,
    /// The withdrawn persons who have reads in it, of which nobody has recorded which they are.
    pub unplaced: Vec<NameHash>,
    /// Whether it stays though all of it is withdrawn, because no user has yet seen it named as theirs.
    pub is_spared: bool,
    /// How often it has come back after it had left.
    #[serde(with = "since::Field::<9>")]
    pub returns: u32,
}

/// How much of a file's [`Header`] is known.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Detail {
    #[default]
    Nothing,
    Samples,
    Groups,
}

impl Detail {
    pub fn of(header: &Header) -> Detail {
        match header {
            Header::Unknown => Detail::Nothing,
            Header::Samples(_) => Detail::Samples,
            Header::Groups(_) => Detail::Groups,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Lane {
    pub id: LaneId,
    pub part: FilePart,
    /// The name that it has without a sheet.
    pub declared: Option<NameHash>,
    /// Whose it is.
    pub holder: Option<NameHash>,
    pub basis: Basis,
    pub reads: Presence,
    pub is_withdrawn: bool,
    /// What stands for it among the [marks](sluice_protocol::FileLabels::withdrawn) of its file.
    pub mark: u64,
    /// The lanes that had its reads before they were split. Older jobs and blobs know it by those.
    pub within: Vec<LaneId>,
    /// The person who was withdrawn already when it came or was first stored, for as long as it has been withheld as theirs.
    /// No store has it then, so its withdrawal needs no mark, and changes nobody else in its file.
    pub came_withheld: Option<NameHash>,
    /// The names that it has had before a relabel, or in a job, as far as they are recorded.
    #[serde(with = "since::Field::<9>")]
    pub other_names: Vec<NameHash>,
    /// The name under which its sample has gone on, in a job or after a relabel that could not name its file.
    #[serde(with = "since::Field::<9>")]
    pub later_name: Option<NameHash>,
    /// The [reserved](super::reserved) name with which it came, or its later name if that was withdrawn, until a relabel.
    #[serde(with = "since::Field::<9>")]
    pub came_reserved: Option<NameHash>,
}

/// Why a lane is taken for its holder's.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Basis {
    /// The header says so. The first sheet overrules that.
    Header,
    /// A sheet that is not on record has said otherwise, or may have. It gave this name, if that is known.
    Disputed(Option<NameHash>),
    /// It may be this withdrawn person's, since the header of a file that this one follows was wrong about that person,
    /// or may have been. No job may count it unless its sheet says.
    Suspect(NameHash),
    /// A sheet or a withdrawal has settled it. Only a relabel overrules that.
    Settled,
    /// Its holder is withdrawn, but that withdrawal did not take it, in a lost history that had a relabel. A sheet of
    /// before that relabel must not give it back to that person.
    #[serde(with = "since::Variant::<9>")]
    Contested(()),
}

/// Whether a lane has reads.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Presence {
    /// It has a column, even if it has none.
    Certain,
    /// Only reading the file would show.
    Presumed,
    Empty,
}

impl Lane {
    /// A lane of which nothing is known.
    pub fn new(id: LaneId, part: FilePart) -> Lane {
        let mark = match part {
            FilePart::Group(hash) | FilePart::Sample(hash) => hash,
            FilePart::Rest => sluice_protocol::name_hash(""),
        };
        Lane {
            id,
            part,
            declared: None,
            holder: None,
            basis: Basis::Header,
            reads: Presence::Certain,
            is_withdrawn: false,
            mark,
            within: Vec::new(),
            came_withheld: None,
            other_names: Vec::new(),
            later_name: None,
            came_reserved: None,
        }
    }

    /// Its number, and those by which it was known before.
    pub fn ids(&self) -> impl Iterator<Item = LaneId> {
        self.within.iter().copied().chain([self.id])
    }

    pub fn is_certain(&self) -> bool {
        self.reads == Presence::Certain
    }

    pub fn is_settled(&self) -> bool {
        self.basis == Basis::Settled
    }

    pub fn is_suspect(&self) -> bool {
        matches!(self.basis, Basis::Suspect(_))
    }

    pub fn is_contested(&self) -> bool {
        self.basis == Basis::Contested(())
    }

    pub fn give_to(&mut self, holder: NameHash) {
        self.holder = Some(holder);
        self.basis = Basis::Settled;
    }

    pub fn withdraw_as(&mut self, holder: NameHash) {
        self.give_to(holder);
        self.is_withdrawn = true;
    }

    /// Whether it is withdrawn, and was never counted.
    pub fn needs_no_mark(&self) -> bool {
        self.is_withdrawn && self.came_withheld.is_some()
    }

    /// Whether a job that reads it leaves it out as this person's.
    pub fn is_plainly_of(&self, name: NameHash) -> bool {
        self.holder == Some(name) && matches!(self.basis, Basis::Header | Basis::Settled)
    }

    /// Without a sheet, only the withdrawal has settled what the header says.
    pub fn readmit(&mut self, has_sheet: bool) {
        self.is_withdrawn = false;
        self.mark = Lane::new(self.id, self.part).mark;
        if self.holder == self.declared && !has_sheet {
            self.basis = Basis::Header;
        }
    }
}

impl FileRecord {
    pub fn lane(&self, part: FilePart) -> Option<&Lane> {
        self.lanes.iter().find(|lane| lane.part == part)
    }

    /// The lanes that may have reads.
    pub fn filled(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().filter(|lane| lane.reads != Presence::Empty)
    }

    pub fn certain(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().filter(|lane| lane.is_certain())
    }

    pub fn withdrawn(&self) -> impl Iterator<Item = &Lane> {
        self.lanes.iter().filter(|lane| lane.is_withdrawn)
    }

    pub fn has_withdrawn(&self) -> bool {
        self.withdrawn().next().is_some() || !self.unplaced.is_empty()
    }

    /// Whether all of its reads are withdrawn, so that it may not be in the data set.
    pub fn is_barred(&self) -> bool {
        self.withdrawn().next().is_some() && self.filled().all(|lane| lane.is_withdrawn)
    }

    /// Whether it has several persons' reads.
    pub fn is_shared(&self) -> bool {
        let mut holders = self.certain().map(|lane| lane.holder);
        holders.next().is_some_and(|first| holders.any(|other| other != first))
    }

    /// Whether reads that have one name in its header may be different persons'.
    pub fn is_split(&self) -> bool {
        if !self.is_shared() {
            return false;
        }
        // Reads without a group have the file's name, which may be a group's sample too.
        let pairs = BTreeSet::from_iter(self.filled().map(|lane| (lane.declared, lane.holder)));
        let names = BTreeSet::from_iter(pairs.iter().map(|(declared, _)| *declared));
        names.len() < pairs.len() || self.certain().any(|lane| lane.declared.is_none())
    }

    pub fn marks(&self) -> Box<[u64]> {
        let marked = self.withdrawn().filter(|lane| !lane.needs_no_mark());
        let marks = marked.map(|lane| lane.mark).chain(self.unplaced.iter().copied());
        BTreeSet::from_iter(marks).into_iter().collect()
    }

    /// Gives some read groups lanes of their own, in a file whose groups are not known. They may have been in any
    /// lane that is not a group's, so those get new numbers too.
    pub fn split_off(&mut self, parts: &[FilePart], mut number: impl FnMut() -> LaneId) {
        let new = Vec::from_iter(parts.iter().filter(|part| self.lane(**part).is_none()));
        if new.is_empty() {
            return;
        }
        let mut within = BTreeSet::new();
        for lane in self.lanes.iter_mut().filter(|lane| !matches!(lane.part, FilePart::Group(_))) {
            within.extend(lane.ids());
            lane.within.push(std::mem::replace(&mut lane.id, number()));
            if lane.is_certain() && lane.declared.is_some() {
                lane.reads = Presence::Presumed;
            }
        }
        let within = Vec::from_iter(within);
        let lane = |part: &FilePart| Lane { within: within.clone(), ..Lane::new(number(), *part) };
        self.lanes.splice(..0, Vec::from_iter(new.into_iter().map(lane)));
    }
}

//! One data set as the model knows it: its files, whose their reads are, and who is withdrawn.

use crate::checks::{Broken, Promise};
use crate::history::Kind;
use crate::home::{Refused, Request};
use crate::reads::{Content, Dataset, File, FileName, Lane, Life, Person, Reads, Sheet};
use crate::referee::pick;
use crate::truth::{Record, Upload};
use std::collections::{BTreeMap, BTreeSet};

#[derive(Clone)]
pub(crate) struct Cohort {
    pub name: Dataset,
    pub life: Life,
    pub files: BTreeMap<FileName, File>,
    /// Whether its first files came without their headers.
    pub is_lazy: bool,
    /// The contents that it has ever had.
    seen: BTreeSet<Content>,
    /// The content that each step has added.
    pub additions: BTreeMap<usize, Content>,
    /// Whose each lane is that it has ever had.
    pub holders: BTreeMap<Lane, Person>,
    /// Every name that a sheet has given to each lane.
    given_names: BTreeSet<(Lane, Person)>,
    /// The lanes that came with a name in their headers that withdrawn reads have in theirs.
    late: Reads,
    /// What has said so. A lane that is not here goes by its header.
    grounds: BTreeMap<Lane, Grounds>,
    /// Whether any job has had a sheet, and whether one is certain to be on record.
    has_sheet: bool,
    has_recorded_sheet: bool,
    /// The steps at which it was relabelled, in this timeline or in one whose loss it has followed.
    relabels: BTreeSet<usize>,
    /// The contents that it has had under two names at once. No sheet corrects those, since it could call each copy otherwise.
    doubled: BTreeSet<Content>,
    pub withdrawals: BTreeMap<Person, Withdrawal>,
    /// The contents that a withdrawal has dropped.
    pub barred: BTreeSet<Content>,
    /// The contents that a recalled withdrawal knew to be another's, whatever this timeline takes them for.
    vouched: BTreeSet<Content>,
    /// What each kind of night is known to have in its store of each file.
    pub counted: BTreeMap<(Kind, FileName), Reads>,
}

#[derive(Clone, Copy, PartialEq)]
enum Grounds {
    /// A sheet, a relabel or a withdrawal has recorded it.
    Recorded,
    /// A sheet has named it that may or may not be on record.
    InDoubt,
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Withdrawal {
    /// The latest step at which a user asked for it in this timeline. There is none if it was only recalled.
    pub asked_at: Option<usize>,
    /// The person's lanes then.
    pub asked_for: Reads,
    /// Those, and the ones that a later edit has shown to be the person's. Any others are left out only by their name.
    lanes: Reads,
}

/// What a job's sheet does to the lanes that are recorded.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Verdict {
    Sound,
    /// It gives one a name that nobody has now, which may be no more than a new name for a column.
    MayRename,
    /// It gives one to another person.
    Relabels,
}

/// Whether a job has to be refused for a name that withdrawn reads have had.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Reservation {
    None,
    /// Others' reads have the name too, or had it first.
    Possible,
    Certain,
}

impl Reservation {
    /// Says whether the job was rightly refused, and fails if it was wrongly accepted.
    pub fn excuses(self, outcome: &Result<(), Refused>) -> Result<bool, Broken> {
        Promise::RightAnswer.require(self != Reservation::Certain || outcome.is_err(), || {
            "a lane is counted under the name in a withdrawn person's header".into()
        })?;
        let is_for_a_name = |why: &String| why.contains("as the reads of a withdrawn sample were");
        Ok(self != Reservation::None && outcome.as_ref().is_err_and(is_for_a_name))
    }
}

impl Cohort {
    pub fn new(name: Dataset, life: Life) -> Cohort {
        Cohort {
            name,
            life,
            files: BTreeMap::new(),
            is_lazy: false,
            seen: BTreeSet::new(),
            additions: BTreeMap::new(),
            holders: BTreeMap::new(),
            given_names: BTreeSet::new(),
            late: Reads::new(),
            grounds: BTreeMap::new(),
            has_sheet: false,
            has_recorded_sheet: false,
            relabels: BTreeSet::new(),
            doubled: BTreeSet::new(),
            withdrawals: BTreeMap::new(),
            barred: BTreeSet::new(),
            vouched: BTreeSet::new(),
            counted: BTreeMap::new(),
        }
    }

    // Files.

    fn present_lanes(&self) -> Reads {
        self.files.values().flat_map(|file| file.content.lanes(self.life)).collect()
    }

    pub fn uploads(&self) -> impl Iterator<Item = Upload> {
        let uploaded = self.files.iter().filter(|(_, file)| file.is_upload);
        uploaded.map(|(name, file)| Upload { life: self.life, name: *name, content: file.content })
    }

    fn has_under_another_name(&self, name: FileName, content: Content) -> bool {
        self.files.iter().any(|(other, file)| *other != name && file.content == content)
    }

    /// Whether the model knows what it means to add this file. It does not for a copy of one that a sheet has corrected.
    pub fn may_get(&self, name: FileName, file: File) -> bool {
        let is_plain = |lane: Lane| {
            self.holder(lane) == lane.declared()
                && self.grounds.get(&lane) != Some(&Grounds::InDoubt)
        };
        !self.has_under_another_name(name, file.content)
            || file.content.lanes(self.life).all(is_plain)
    }

    /// Adds a file, unless it must be left out or the home has chosen to. Nothing is promised of a new file with only
    /// withdrawn people, but that no job counts it.
    pub fn add(&mut self, name: FileName, file: File, is_in_the_home: bool) -> bool {
        if self.barred.contains(&file.content)
            || self.is_all_withdrawn(file.content) && !is_in_the_home
        {
            return false;
        }
        if self.has_under_another_name(name, file.content) {
            self.doubled.insert(file.content);
        }
        match self.files.get_mut(&name) {
            // An adoption does not take the place of an equal upload.
            Some(old) if old.content == file.content => old.is_upload |= file.is_upload,
            _ => {
                self.take_out(name);
                self.files.insert(name, file);
            }
        }
        self.seen.insert(file.content);
        for lane in file.content.lanes(self.life) {
            if !self.holders.contains_key(&lane) && self.heads_withdrawn_reads(lane.declared()) {
                self.late.insert(lane);
            }
            self.holders.entry(lane).or_insert(lane.declared());
        }
        true
    }

    pub fn take_out(&mut self, name: FileName) -> Option<File> {
        self.counted.retain(|(_, other), _| *other != name);
        self.files.remove(&name)
    }

    // Whose the reads are.

    fn holder(&self, lane: Lane) -> Person {
        self.holders.get(&lane).copied().unwrap_or(lane.declared())
    }

    fn is_recorded(&self, lane: Lane) -> bool {
        self.grounds.get(&lane) == Some(&Grounds::Recorded)
    }

    pub fn lanes_of(&self, person: Person) -> Reads {
        let theirs = self.holders.iter().filter(|(_, holder)| **holder == person);
        theirs.map(|(lane, _)| *lane).collect()
    }

    /// The sheet of a job: the recorded names, but for one line. There is none until a job has had one.
    pub fn sheet_for(&self, kind: Kind, line: Option<(usize, Person)>) -> Option<Sheet> {
        let mut sheet = Sheet::from_iter(
            self.present_lanes().into_iter().map(|lane| (lane, self.holder(lane))),
        );
        if let Some((place, person)) = line {
            let is_clear = |lane: &Lane| {
                lane.content != Content::Zoe
                    && !self.doubled.contains(&lane.content)
                    && self.grounds.get(lane) != Some(&Grounds::InDoubt)
            };
            let lanes = Vec::from_iter(sheet.keys().copied().filter(is_clear));
            sheet.extend(pick(&lanes, place).map(|lane| (lane, person)));
        }
        let is_corrected = sheet.iter().any(|(lane, person)| lane.declared() != *person);
        (kind != Kind::Sort && (self.has_sheet || is_corrected || line.is_some())).then_some(sheet)
    }

    pub fn judge(&self, sheet: &Sheet) -> Verdict {
        let moved = sheet
            .iter()
            .find(|(lane, person)| self.is_recorded(**lane) && self.holder(**lane) != **person);
        let Some((lane, person)) = moved else { return Verdict::Sound };
        let is_present = !self.lanes_of(*person).is_disjoint(&self.present_lanes());
        if is_present && !self.is_withdrawn(*lane) { Verdict::Relabels } else { Verdict::MayRename }
    }

    /// Follows the commit of a job with a sheet, and says whether that has overruled a header.
    pub fn follow_sheet(&mut self, sheet: &Sheet, kind: Kind, verdict: Verdict) -> bool {
        if kind.only().is_some() || verdict != Verdict::Sound {
            self.doubt(sheet);
            return false;
        }
        self.record_sheet(sheet)
    }

    /// Follows a sheet that may or may not come on record.
    pub fn doubt(&mut self, sheet: &Sheet) {
        self.has_sheet = true;
        self.given_names.extend(sheet.clone());
        self.counted.clear();
        for lane in sheet.keys() {
            self.grounds.entry(*lane).or_insert(Grounds::InDoubt);
        }
    }

    /// Says whether any lane has moved.
    pub fn relabel(&mut self, sheet: &Sheet, step: usize) -> bool {
        let has_moved = self.record_sheet(sheet);
        self.relabels.insert(step);
        self.withhold(sheet.keys().copied());
        has_moved
    }

    /// Follows the loss of what any other timeline has recorded.
    pub fn recall_sheets(&mut self, lost: &Cohort) {
        self.has_sheet |= lost.has_sheet;
        let has_lost_a_relabel = !lost.relabels.is_subset(&self.relabels);
        self.relabels.extend(&lost.relabels);
        let may_be_disputed = |lane: &&Lane| {
            !self.is_withheld(**lane) && (has_lost_a_relabel || self.is_withdrawn(**lane))
        };
        let disputed = Vec::from_iter(self.holders.keys().filter(may_be_disputed).copied());
        self.grounds.extend(disputed.into_iter().map(|lane| (lane, Grounds::InDoubt)));
    }

    fn record_sheet(&mut self, sheet: &Sheet) -> bool {
        let moved = Reads::from_iter(
            sheet.keys().copied().filter(|lane| self.holder(*lane) != sheet[lane]),
        );
        self.has_recorded_sheet = true;
        self.given_names
            .extend(sheet.keys().map(|lane| (*lane, self.holder(*lane))).collect::<Vec<_>>());
        self.given_names.extend(sheet.clone());
        let contents = BTreeSet::from_iter(moved.iter().map(|lane| lane.content));
        self.counted.retain(|(_, name), _| !contents.contains(&self.files[name].content));
        self.has_sheet = true;
        let is_first =
            self.holders.keys().all(|lane| self.is_withheld(*lane) || !self.is_recorded(*lane));
        let known = BTreeSet::from_iter(self.holders.values().copied());
        self.holders.extend(sheet);
        self.grounds.extend(sheet.keys().map(|lane| (*lane, Grounds::Recorded)));
        for lane in moved.iter().filter(|lane| is_first && !known.contains(&sheet[lane])) {
            self.rename_former_lanes(lane.declared(), sheet[lane]);
        }
        !moved.is_empty()
    }

    /// The files that have left follow a person to whose every present lane a first sheet has given a new name.
    fn rename_former_lanes(&mut self, old: Person, new: Person) {
        let present = self.present_lanes();
        let is_renamed = present.iter().all(|lane| {
            self.holder(*lane) != old && (lane.declared() != old || self.holder(*lane) == new)
        });
        let is_free = [old, new].iter().all(|name| !self.withdrawals.contains_key(name));
        let is_present = present.iter().any(|lane| lane.declared() == old);
        for lane in self.lanes_of(old).into_iter().filter(|_| is_renamed && is_free && is_present) {
            if lane.declared() == old && !self.is_recorded(lane) {
                self.holders.insert(lane, new);
                self.grounds.insert(lane, Grounds::InDoubt);
            }
        }
    }

    pub fn moves_withdrawn_reads(&self, sheet: &Sheet) -> bool {
        let mut moved = sheet.iter().filter(|(lane, person)| self.holder(**lane) != **person);
        moved
            .any(|(lane, person)| self.is_withdrawn(*lane) || self.withdrawals.contains_key(person))
    }

    /// Whether a file may be anybody's, since headers prove nothing once there has been a sheet.
    pub fn has_files_in_doubt(&self) -> bool {
        let is_in_doubt =
            |lane: &Lane| !self.is_recorded(*lane) || self.doubled.contains(&lane.content);
        self.has_sheet && self.holders.keys().any(is_in_doubt)
            || self.grounds.values().any(|grounds| *grounds == Grounds::InDoubt)
    }

    /// Whether only a header gives a file to this person, though sheets overrule headers here.
    pub fn has_unseen_file_of(&self, person: Person) -> bool {
        let is_unseen =
            |lane: &Lane| self.holder(*lane) == person && !self.grounds.contains_key(lane);
        self.has_recorded_sheet
            && !self.withdrawals.contains_key(&person)
            && self.present_lanes().iter().any(is_unseen)
    }

    // Withdrawals.

    pub fn withdrawal_of(&self, lane: Lane) -> Option<&Withdrawal> {
        self.withdrawals.get(&self.holder(lane))
    }

    fn is_withdrawn(&self, lane: Lane) -> bool {
        self.withdrawal_of(lane).is_some()
    }

    fn is_all_withdrawn(&self, content: Content) -> bool {
        content.lanes(self.life).all(|lane| self.is_withdrawn(lane))
    }

    fn has_had_name(&self, lane: Lane, name: Person) -> bool {
        [lane.declared(), self.holder(lane)].contains(&name)
            || self.given_names.contains(&(lane, name))
    }

    /// Whether a user has withdrawn reads under another name that have this one in their header.
    fn heads_withdrawn_reads(&self, name: Person) -> bool {
        let mut withdrawn = self.withdrawals.values().flat_map(|withdrawal| &withdrawal.asked_for);
        !self.withdrawals.contains_key(&name)
            && withdrawn.any(|lane| lane.declared() == name && self.seen.contains(&lane.content))
    }

    /// Whether counting these lanes might count a withdrawn person under another name that her reads have had.
    pub fn reservation(&self, lanes: &Reads, sheet: Option<&Sheet>) -> Reservation {
        let column = |lane: &Lane| sheet.map_or(lane.declared(), |sheet| sheet[lane]);
        let is_reserved = |name: Person| {
            let mut withdrawn = self.holders.keys().filter(|lane| self.is_withdrawn(**lane));
            !self.withdrawals.contains_key(&name)
                && withdrawn.any(|lane| self.has_had_name(*lane, name))
        };
        let is_only_hers = |name: Person| {
            let mut counted = self.holders.keys().filter(|lane| !self.is_withdrawn(**lane));
            let is_open =
                |lane: &Lane| self.late.contains(lane) && !self.grounds.contains_key(lane);
            counted.all(|lane| !self.has_had_name(*lane, name) || is_open(lane))
        };
        let is_guess = |lane: &Lane| {
            self.late.contains(lane)
                && !self.grounds.contains_key(lane)
                && column(lane) == lane.declared()
                && self.heads_withdrawn_reads(lane.declared())
                && is_only_hers(lane.declared())
        };
        let may_be_new =
            |lane: &&Lane| !self.is_recorded(**lane) || self.doubled.contains(&lane.content);
        if !self.is_lazy && lanes.iter().any(is_guess) {
            Reservation::Certain
        } else if lanes.iter().filter(may_be_new).any(|lane| is_reserved(column(lane))) {
            Reservation::Possible
        } else {
            Reservation::None
        }
    }

    /// All that a backup may have to be told of a person.
    pub fn withdrawal_and_drops(&self, person: Person) -> Option<(&Withdrawal, Vec<Content>)> {
        let withdrawal = self.withdrawals.get(&person)?;
        let contents = withdrawal.lanes.iter().map(|lane| lane.content);
        Some((withdrawal, contents.filter(|content| self.barred.contains(content)).collect()))
    }

    fn is_withheld(&self, lane: Lane) -> bool {
        self.withdrawal_of(lane).is_some_and(|withdrawal| withdrawal.lanes.contains(&lane))
    }

    /// Whose reads a file has that has left, if all of them are withdrawn and no withdrawal has dropped it.
    pub fn persons_of_spared(&self, content: Content) -> BTreeSet<Person> {
        let is_spared = content.lanes(self.life).all(|lane| self.is_withheld(lane))
            && !self.barred.contains(&content)
            && self.files.values().all(|file| file.content != content);
        content.lanes(self.life).filter(|_| is_spared).map(|lane| self.holder(lane)).collect()
    }

    pub fn withdraw(&mut self, person: Person, step: usize) {
        let theirs = self.lanes_of(person);
        let withdrawal = self.withdrawals.entry(person).or_default();
        withdrawal.asked_at = Some(step);
        withdrawal.asked_for = theirs.clone();
        self.withhold(theirs.iter().copied());
        // Of a file that only a lost history has had, nothing is known but the lanes that were recalled.
        for content in &BTreeSet::from_iter(theirs.iter().map(|lane| lane.content)) & &self.seen {
            self.withhold(content.lanes(self.life));
            if self.is_all_withdrawn(content) {
                self.bar(content);
            }
        }
    }

    /// Whether a lane that no withdrawal has taken is in doubt, and is taken for a withdrawn person's.
    pub fn may_omit_anothers_lane(&self) -> bool {
        self.present_lanes().into_iter().any(|lane| {
            self.grounds.get(&lane) == Some(&Grounds::InDoubt)
                && self.is_withdrawn(lane)
                && !self.is_withheld(lane)
        })
    }

    /// Whether a withdrawn person has a lane here that the withdrawal did not take `then`.
    pub fn has_more_of(&self, person: Person, then: &Cohort) -> bool {
        let taken = &then.withdrawals[&person].lanes;
        self.present_lanes().into_iter().any(|lane| {
            self.holder(lane) == person
                && self.is_withdrawn(lane)
                && !taken.contains(&Lane { life: then.life, ..lane })
        })
    }

    pub fn withdrawn_contents(&self, person: Person) -> BTreeSet<Content> {
        self.withdrawals[&person].lanes.iter().map(|lane| lane.content).collect()
    }

    /// Makes a withdrawal of a lost history again, which has left these contents out to the end.
    pub fn recall(&mut self, person: Person, then: &Cohort, dropped: &BTreeSet<Content>) {
        let life = self.life;
        let here = |lane: &Lane| Lane { life, ..*lane };
        let others = then
            .holders
            .iter()
            .filter(|(lane, holder)| **holder != person && self.holder(here(lane)) == person);
        let others = others.filter(|(lane, _)| !then.is_withdrawn(**lane));
        self.vouched.extend(Vec::from_iter(others.map(|(lane, _)| lane.content)));
        let named = Reads::from_iter(then.withdrawals[&person].lanes.iter().map(here));
        self.holders.extend(Vec::from_iter(
            named.iter().filter(|lane| !self.is_withheld(**lane)).map(|lane| (*lane, person)),
        ));
        self.withdrawals.entry(person).or_default();
        self.withhold(named.iter().copied());
        for lane in self.lanes_of(person) {
            if !self.is_withheld(lane) {
                self.grounds.insert(lane, Grounds::InDoubt);
            }
        }
        for lane in &named & &self.lanes_of(person) {
            let content = lane.content;
            if dropped.contains(&content) && content.lanes(life).all(|lane| self.is_withheld(lane))
            {
                self.bar(content);
            }
        }
    }

    /// Records those of these lanes whose holders are withdrawn.
    fn withhold(&mut self, lanes: impl Iterator<Item = Lane>) {
        for lane in lanes {
            if let Some(withdrawal) = self.withdrawals.get_mut(&self.holder(lane)) {
                withdrawal.lanes.insert(lane);
                self.grounds.insert(lane, Grounds::Recorded);
                self.counted.values_mut().for_each(|reads| _ = reads.remove(&lane));
            }
        }
    }

    /// Drops the files with this content, and keeps them out.
    fn bar(&mut self, content: Content) {
        self.barred.insert(content);
        for (name, _) in self.files.clone().into_iter().filter(|(_, file)| file.content == content)
        {
            self.take_out(name);
        }
    }

    /// Takes out the files with only withdrawn people that a home has dropped, though no withdrawal has named them.
    pub fn accept_optional_drops(&mut self, found: &BTreeMap<FileName, File>) {
        for (name, file) in self.files.clone() {
            let is_named = file.content.lanes(self.life).all(|lane| self.is_withheld(lane));
            let may_go = is_named
                || self.is_all_withdrawn(file.content) && !self.vouched.contains(&file.content);
            if may_go && !found.contains_key(&name) {
                self.take_out(name);
            }
        }
        self.vouched.clear();
    }

    pub fn readmit(&mut self, person: Person) {
        self.withdrawals.remove(&person);
        for lane in self.lanes_of(person) {
            self.barred.remove(&lane.content);
            self.grounds.insert(lane, Grounds::InDoubt);
        }
    }

    // Jobs.

    /// The [reservation](Cohort::reservation) of a job over all files.
    pub fn reservation_of(&self, kind: Kind, sheet: Option<&Sheet>) -> Reservation {
        match kind {
            Kind::Sort => Reservation::None,
            _ => self.reservation(&self.present_lanes(), sheet),
        }
    }

    /// What a job would be made of if it were accepted now.
    pub fn record(&self, kind: Kind, sheet: Option<&Sheet>) -> Record {
        let column = |lane: &Lane| sheet.map_or(lane.declared(), |sheet| sheet[lane]);
        let is_countable = |lane: &Lane| {
            let person = if self.is_recorded(*lane) { self.holder(*lane) } else { column(lane) };
            kind == Kind::Sort || !self.withdrawals.contains_key(&person)
        };
        let countable = Reads::from_iter(self.present_lanes().into_iter().filter(is_countable));
        let is_chosen = |lane: &Lane| kind.only().is_none_or(|person| column(lane) == person);
        let reads = Reads::from_iter(countable.iter().copied().filter(is_chosen));
        let shares_a_file = |lane: &Lane| reads.iter().any(|read| read.content == lane.content);
        let mut relies_on = reads.clone();
        let mut touches = reads.clone();
        if kind.is_on_store() {
            relies_on.extend(countable.into_iter().filter(shares_a_file));
            let is_touched =
                |lane: &Lane| !self.is_withheld(*lane) || self.is_all_withdrawn(lane.content);
            let touched = self.present_lanes().into_iter().filter(is_touched);
            touches.extend(touched.filter(|lane| kind.only().is_none() || shares_a_file(lane)));
        }
        let uploads = self.uploads().collect();
        Record {
            request: Request::Over(self.name, kind),
            reads,
            relies_on,
            touches,
            uploads,
            life: Some(self.life),
        }
    }

    /// Follows the commit of a job, and returns the files that its store had all it needed of.
    pub fn follow_night(&mut self, kind: Kind, is_undisturbed: bool) -> BTreeSet<FileName> {
        let mut sufficient = BTreeSet::new();
        if !matches!(kind, Kind::Night | Kind::OtherNight) || !is_undisturbed {
            return sufficient;
        }
        for (name, file) in self.files.clone() {
            let needed = Reads::from_iter(
                file.content.lanes(self.life).filter(|lane| !self.is_withdrawn(*lane)),
            );
            let stored = self.counted.insert((kind, name), needed.clone());
            let is_sufficient = stored.is_some_and(|stored| stored == needed) && !needed.is_empty();
            sufficient.extend(is_sufficient.then_some(name));
        }
        sufficient
    }
}

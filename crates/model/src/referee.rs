//! Plays a history on a home and on the truth, and compares the two.

use crate::checks::{self, Broken, Numbers, Promise};
use crate::cohort::{Cohort, Reservation, Verdict};
use crate::history::{Kind, Order, Step, Way};
use crate::home::{Home, Refused, Request};
use crate::reads::{Content, Dataset, File, FileName, Job, Life, Person, Reads};
use crate::truth::{Fate, Record, Truth};
use std::collections::BTreeSet;

/// No home needs so many pieces of upkeep for so few files.
const MAX_UPKEEP: usize = 200;

/// The rare branches that a history has reached.
pub type Marks = BTreeSet<&'static str>;

/// Plays a history. It then lets all jobs and erasures end, and restores each backup, the latest first, since only
/// that shows whether something is lost that the present catalog does not use.
pub fn play(history: &[Step], home: impl Home) -> Result<Marks, Broken> {
    let mut referee = Referee {
        home,
        truth: Truth::default(),
        numbers: Numbers::default(),
        marks: Marks::new(),
        step: 0,
    };
    history.iter().try_for_each(|step| referee.take(*step))?;
    while !referee.truth.now.jobs_that_are(Fate::Running).is_empty() {
        referee.take(Step::Finish(0))?;
    }
    referee.take(Step::Settle)?;
    referee.back_up();
    for backup in (0..referee.truth.backups.len() - 1).rev() {
        referee.go_back(Way::Restore, backup);
        let in_the_end = |broken: Broken| Broken {
            how: format!("when backup {backup} is restored in the end, {}", broken.how),
            ..broken
        };
        referee.check().map_err(in_the_end)?;
    }
    Ok(referee.marks)
}

struct Referee<H> {
    home: H,
    truth: Truth,
    numbers: Numbers,
    marks: Marks,
    /// The number of the present step, from 1.
    step: usize,
}

pub(crate) fn pick<T: Copy>(fitting: &[T], place: usize) -> Option<T> {
    fitting.get(place.checked_rem(fitting.len())?).copied()
}

pub(crate) fn granted<T>(outcome: Result<T, Refused>) -> Result<T, Broken> {
    outcome.map_err(|why| Promise::NoRefusal.broken(format!("it is refused: {why}")))
}

impl<H: Home> Referee<H> {
    fn take(&mut self, step: Step) -> Result<(), Broken> {
        self.step += 1;
        let uploads = self.truth.now.uploads();
        let outcome = self.carry_out(step).and_then(|()| {
            if !matches!(step, Step::GoBack(..)) {
                self.truth.forfeited_uploads.extend(&uploads - &self.truth.now.uploads());
            }
            self.check()
        });
        let how = |broken: &Broken| format!("at step {}, {step:?}, {}", self.step, broken.how);
        outcome.map_err(|broken| Broken { how: how(&broken), ..broken })
    }

    fn check(&mut self) -> Result<(), Broken> {
        self.truth.forfeit_what_users_have_erased();
        self.marks.extend(self.home.take_marks());

        checks::check_files(&self.truth, &self.home)?;
        checks::check_outputs(&self.truth, &self.home)?;
        if self.truth.was_cloned {
            return Ok(());
        }
        self.home.check_invariants().map_err(|how| Promise::Invariants.broken(how))?;
        self.numbers.check(&self.home)
    }

    fn mark(&mut self, is_reached: bool, mark: &'static str) {
        self.marks.extend(is_reached.then_some(mark));
    }

    fn pick_job(&self, fate: Fate, place: usize) -> Option<Job> {
        pick(&self.truth.now.jobs_that_are(fate), place)
    }

    fn carry_out(&mut self, step: Step) -> Result<(), Broken> {
        match step {
            Step::Adopt(dataset, name, content) => {
                self.add(dataset, name, File { content, is_upload: false })?
            }
            Step::Upload(dataset, name, content) => {
                self.add(dataset, name, File { content, is_upload: true })?
            }
            Step::AdoptLazily(dataset, one, other) => self.adopt_lazily(dataset, [one, other])?,
            Step::AbandonUpload(dataset, content) => self.abandon_upload(dataset, content),
            Step::Drop(dataset, place) => self.drop_file(dataset, place)?,
            Step::RemoveDataset(dataset) => self.remove_dataset(dataset)?,
            Step::Run(Order::Over(dataset, kind)) => self.run(dataset, kind, None)?,
            Step::RunWithSheet(dataset, kind, lane, person) => {
                self.run(dataset, kind, Some((lane, person)))?
            }
            Step::Relabel(dataset, lane, person) => self.relabel(dataset, lane, person)?,
            Step::Run(order) if let Some(job) = self.submit(order)? => self.finish(job)?,
            Step::Submit(order) => _ = self.submit(order)?,
            Step::Work(place) if let Some(job) = self.pick_job(Fate::Running, place) => {
                self.work(job)?
            }
            Step::Finish(place) if let Some(job) = self.pick_job(Fate::Running, place) => {
                self.finish(job)?
            }
            Step::Cancel(place) if let Some(job) = self.pick_job(Fate::Running, place) => {
                self.cancel(job)?
            }
            Step::Withdraw(dataset, person) => _ = self.withdraw(dataset, person)?,
            Step::WithdrawWithOutputs(dataset, person) => {
                self.withdraw_with_outputs(dataset, person)?
            }
            Step::Readmit(dataset, place) => self.readmit(dataset, place)?,
            Step::Remove(place) if let Some(job) = self.pick_job(Fate::Kept, place) => {
                self.remove(job)?
            }
            Step::Expire(place) if let Some(job) = self.pick_job(Fate::Kept, place) => {
                self.expire(job)?
            }
            Step::Week => {
                self.forfeit_all_else();
                self.home.pass_a_week();
            }
            Step::Tend => _ = self.home.tend(),
            Step::Settle => self.settle()?,
            Step::BackUp => self.back_up(),
            Step::GoBack(way, place) => {
                let backups = Vec::from_iter((0..self.truth.backups.len()).rev());
                if let Some(backup) = pick(&backups, place) {
                    self.back_up();
                    self.go_back(way, backup);
                }
            }
            Step::NewLeader => self.home.change_leader(),
            Step::Restart => self.home.restart(),
            Step::Purge => {
                self.forfeit_all_else();
                self.home.purge();
            }
            Step::LosePileups(place) => self.lose_pileups(place),
            Step::Run(_)
            | Step::Work(_)
            | Step::Finish(_)
            | Step::Cancel(_)
            | Step::Remove(_)
            | Step::Expire(_) => {}
        }
        Ok(())
    }

    // Data sets.

    fn add(&mut self, dataset: Dataset, name: FileName, file: File) -> Result<(), Broken> {
        if !self.truth.now.names.contains_key(&dataset) {
            self.create(dataset)?;
        }
        let Some(cohort) =
            self.truth.now.cohort(dataset).filter(|cohort| cohort.may_get(name, file))
        else {
            return Ok(());
        };
        granted(self.home.add(dataset, name, file))?;
        let found = self.home.files(dataset).unwrap_or_default().get(&name).copied();
        let old = cohort.files.get(&name).copied();
        let is_added = cohort.add(name, file, found == Some(file));
        cohort.additions.insert(self.step, file.content);
        let life = cohort.life;
        self.forfeit_forgotten_versions(life, old.filter(|_| is_added));
        self.truth.note_removal(dataset, old);
        self.follow_returned_reads(dataset);
        self.mark(!is_added, "a withdrawn person's file is left out");
        Ok(())
    }

    fn follow_returned_reads(&mut self, dataset: Dataset) {
        if !self.truth.now.awaited.is_empty() {
            self.truth.follow_returned_reads(dataset);
            self.accept_optional_drops();
        }
    }

    /// A job may be refused if it would leave out a lane that a lost relabel may have taken from a withdrawn person.
    fn is_rightly_contested(&mut self, request: Request, outcome: &Result<(), Refused>) -> bool {
        let Request::Over(dataset, _) = request else { return false };
        let has_lost_a_relabel = self.truth.now.relabels < self.truth.relabels;
        let awaited = self.truth.now.awaited.iter().filter(|(key, _)| key.0 == dataset);
        let lost = Vec::from_iter(awaited.map(|((_, person), (then, _))| (*person, then.clone())));
        let may_omit = |cohort: &mut Cohort| {
            let has_more = |(person, then): &(Person, Cohort)| cohort.has_more_of(*person, then);
            cohort.may_omit_anothers_lane() || has_lost_a_relabel && lost.iter().any(has_more)
        };
        outcome.as_ref().is_err_and(|why| why.contains("a restore has undone a relabel"))
            && self.truth.went_back_at > 0
            && self.truth.now.cohort(dataset).is_some_and(may_omit)
    }

    fn abandon_upload(&mut self, dataset: Dataset, content: Content) {
        // A withdrawal erases what there is at its time, and nobody knows whose an unfinished upload is.
        if let Some(cohort) =
            self.truth.now.cohort(dataset).filter(|cohort| cohort.withdrawals.is_empty())
        {
            cohort.additions.insert(self.step, content);
            self.home.abandon_upload(dataset, content);
        }
    }

    fn create(&mut self, dataset: Dataset) -> Result<(), Broken> {
        let life = Life(self.step);
        let file = File { content: Content::Zoe, is_upload: false };
        self.truth.now.names.insert(dataset, life);
        self.truth.now.cohorts.entry(life).or_insert(Cohort::new(dataset, life)).add(
            FileName::FIRST,
            file,
            true,
        );
        granted(self.home.create(dataset, life, FileName::FIRST, file))
    }

    fn adopt_lazily(&mut self, dataset: Dataset, contents: [Content; 2]) -> Result<(), Broken> {
        self.remove_dataset(dataset)?;
        if self.truth.now.names.contains_key(&dataset) {
            return Ok(());
        }
        let mut cohort = Cohort::new(dataset, Life(self.step));
        cohort.is_lazy = true;
        let files = (0..).map(FileName).zip(contents).chain([(FileName::FIRST, Content::Zoe)]);
        for (name, content) in files {
            cohort.add(name, File { content, is_upload: false }, true);
        }
        granted(self.home.adopt_lazily(dataset, cohort.life, &cohort.files))?;
        self.truth.now.names.insert(dataset, cohort.life);
        self.truth.now.cohorts.insert(cohort.life, cohort);
        self.follow_returned_reads(dataset);
        Ok(())
    }

    fn drop_file(&mut self, dataset: Dataset, place: usize) -> Result<(), Broken> {
        let Some(cohort) = self.truth.now.cohort(dataset) else { return Ok(()) };
        let names =
            Vec::from_iter(cohort.files.keys().copied().filter(|name| *name != FileName::FIRST));
        let Some(name) = pick(&names, place) else { return Ok(()) };
        let old = cohort.take_out(name);
        let life = cohort.life;
        self.forfeit_forgotten_versions(life, old);
        self.truth.note_removal(dataset, old);
        granted(self.home.drop_file(dataset, name))
    }

    /// A file that a user takes out is erased with the last of its outputs that the catalog knows.
    fn forfeit_forgotten_versions(&mut self, life: Life, taken_out: Option<File>) {
        let Some(file) = taken_out else { return };
        let has_it =
            |record: &Record| file.content.lanes(life).any(|lane| record.touches.contains(&lane));
        let known = self.truth.now.jobs.clone();
        self.truth.forfeit(|job, record| {
            record.is_version() && has_it(record) && known.get(&job) != Some(&Fate::Expired)
        });
    }

    fn remove_dataset(&mut self, dataset: Dataset) -> Result<(), Broken> {
        let is_read = self.truth.is_being_read(
            |request| matches!(request, Request::Over(input, _) if input == dataset),
        );
        if is_read || self.truth.now.names.remove(&dataset).is_none() {
            return Ok(());
        }
        granted(self.home.remove_dataset(dataset))
    }

    // Jobs.

    /// Runs a job with nothing in between, which alone tells for certain what its sheet records.
    fn run(
        &mut self,
        dataset: Dataset,
        kind: Kind,
        line: Option<(usize, Person)>,
    ) -> Result<(), Broken> {
        let is_undisturbed =
            self.truth.now.jobs_that_are(Fate::Running).is_empty() && !self.truth.has_lost_pileups;
        let Some(cohort) = self.truth.now.cohort(dataset) else { return Ok(()) };
        let sheet = cohort.sheet_for(kind, line);
        let record = cohort.record(kind, sheet.as_ref());
        let verdict = sheet.as_ref().map_or(Verdict::Sound, |sheet| cohort.judge(sheet));
        let reservation = cohort.reservation_of(kind, sheet.as_ref());
        let job = Job(self.step);
        if record.reads.is_empty() {
            return Ok(());
        }
        let outcome = self.home.submit(job, record.request, sheet.as_ref());
        if verdict != Verdict::Sound && outcome.is_err() {
            self.mark(true, "a sheet is refused");
            return Ok(());
        }
        if reservation.excuses(&outcome)? || self.is_rightly_contested(record.request, &outcome) {
            self.mark(true, "a reserved name is refused");
            return Ok(());
        }
        granted(outcome)?;
        Promise::NoSilentRelabel
            .require(verdict != Verdict::Relabels, || format!("{sheet:?} is accepted"))?;
        self.truth.jobs.insert(job, record);
        let Some(read) = self.commit(job)? else { return Ok(()) };
        let Some(cohort) = self.truth.now.cohort(dataset) else { return Ok(()) };
        let is_corrected =
            sheet.as_ref().is_some_and(|sheet| cohort.follow_sheet(sheet, kind, verdict));
        let counted = cohort.follow_night(kind, is_undisturbed);
        self.mark(is_corrected, "a sheet overrules a header");
        self.mark(!counted.is_empty(), "a night must do without a file");
        Promise::NoRecount.require(read.is_disjoint(&counted), || {
            format!("it reads {:?} again", &read & &counted)
        })
    }

    fn submit(&mut self, order: Order) -> Result<Option<Job>, Broken> {
        let mut sheet = None;
        let mut reservation = Reservation::None;
        let record = match order {
            Order::Over(dataset, kind) => self.truth.now.cohort(dataset).map(|cohort| {
                sheet = cohort.sheet_for(kind, None);
                reservation = cohort.reservation_of(kind, sheet.as_ref());
                sheet.iter().for_each(|sheet| cohort.doubt(sheet));
                cohort.record(kind, sheet.as_ref())
            }),
            Order::OverOutput(place) => {
                let mut inputs = self.truth.now.jobs_that_are(Fate::Kept);
                inputs.retain(|job| !self.truth.jobs[job].is_version());
                pick(&inputs, place).map(|input| Record {
                    request: Request::OverOutput(input),
                    reads: self.truth.jobs[&input].reads.clone(),
                    relies_on: self.truth.jobs[&input].reads.clone(),
                    touches: self.truth.jobs[&input].reads.clone(),
                    uploads: Vec::new(),
                    life: None,
                })
            }
        };
        let Some(record) = record.filter(|record| !record.reads.is_empty()) else {
            return Ok(None);
        };
        let job = Job(self.step);
        let outcome = self.home.submit(job, record.request, sheet.as_ref());
        if reservation.excuses(&outcome)? || self.is_rightly_contested(record.request, &outcome) {
            return Ok(None);
        }
        granted(outcome)?;
        self.truth.jobs.insert(job, record);
        self.truth.now.jobs.insert(job, Fate::Running);
        Ok(Some(job))
    }

    /// Whether a job may fail, since some of its input may have gone in another timeline, or a clone has used its ids.
    fn may_lack_input(&self, job: Job) -> bool {
        let record = &self.truth.jobs[&job];
        self.truth.was_cloned
            || self.truth.went_back_at > 0
                && match record.request {
                    Request::OverOutput(input) => !self.truth.is_owed(input),
                    Request::Over(..) => record
                        .uploads
                        .iter()
                        .any(|upload| self.truth.forfeited_uploads.contains(upload)),
                }
    }

    fn work(&mut self, job: Job) -> Result<(), Broken> {
        self.forget_what_is_counted();
        match self.home.work(job) {
            Err(_) if self.may_lack_input(job) => self.cancel(job),
            outcome => granted(outcome),
        }
    }

    fn finish(&mut self, job: Job) -> Result<(), Broken> {
        self.forget_what_is_counted();
        self.commit(job).map(drop)
    }

    /// Returns the files that the job has read, unless it has failed.
    fn commit(&mut self, job: Job) -> Result<Option<BTreeSet<FileName>>, Broken> {
        match self.home.finish(job) {
            Err(_) if self.may_lack_input(job) => self.cancel(job).map(|()| None),
            outcome => {
                self.truth.now.jobs.insert(job, Fate::Kept);
                granted(outcome).map(Some)
            }
        }
    }

    /// Follows a step after which a store may lack any file, or have it as an earlier job saw it.
    fn forget_what_is_counted(&mut self) {
        self.truth.now.cohorts.values_mut().for_each(|cohort| cohort.counted.clear());
    }

    fn cancel(&mut self, job: Job) -> Result<(), Broken> {
        self.truth.now.jobs.insert(job, Fate::Gone);
        granted(self.home.cancel(job))
    }

    // Outputs.

    fn is_input(&self, job: Job) -> bool {
        self.truth.is_being_read(|request| request == Request::OverOutput(job))
    }

    fn remove(&mut self, job: Job) -> Result<(), Broken> {
        if self.is_input(job) {
            return Ok(());
        }
        self.truth.now.jobs.insert(job, Fate::Gone);
        self.truth.forfeited_outputs.insert(job);
        granted(self.home.remove(job))
    }

    fn expire(&mut self, job: Job) -> Result<(), Broken> {
        if self.is_input(job) {
            return Ok(());
        }
        self.truth.now.jobs.insert(job, Fate::Expired);

        granted(self.home.expire(job))
    }

    /// Follows a step after which only what this timeline keeps is sure to be there.
    fn forfeit_all_else(&mut self) {
        for job in self.truth.now.jobs_that_are(Fate::Expired) {
            self.truth.now.jobs.insert(job, Fate::Gone);
        }
        self.truth.forfeit(|_, _| true);
        for (number, backup) in self.truth.backups.iter_mut().enumerate() {
            if !self.truth.now.ancestors.contains(&number) {
                backup.purged.extend(backup.jobs.keys());
                self.truth.forfeited_uploads.extend(backup.uploads());
            }
        }
        let listed = self.truth.now.uploads();
        let of_backups = self.truth.backups.iter().flat_map(|backup| backup.uploads());
        self.truth.forfeited_uploads.extend(of_backups.filter(|upload| !listed.contains(upload)));
    }

    // Withdrawals.

    fn relabel(&mut self, dataset: Dataset, place: usize, person: Person) -> Result<(), Broken> {
        let Some(cohort) = self.truth.now.cohort(dataset) else { return Ok(()) };
        let Some(sheet) = cohort.sheet_for(Kind::Count, Some((place, person))) else {
            return Ok(());
        };
        match self.home.relabel(dataset, &sheet) {
            Err(_) if cohort.moves_withdrawn_reads(&sheet) => return Ok(()),
            outcome => granted(outcome)?,
        }
        let before = cohort.clone();
        let has_moved = cohort.relabel(&sheet, self.step);
        let withheld = Reads::from_iter(
            sheet.keys().copied().filter(|lane| cohort.withdrawal_of(*lane).is_some()),
        );
        self.truth.forfeit(|_, record| !record.touches.is_disjoint(&withheld));
        self.truth.note_consents(dataset, &before);
        self.truth.relabels += 1;
        self.truth.now.relabels += 1;
        self.mark(has_moved, "a lane is relabelled");
        self.accept_optional_drops();
        Ok(())
    }

    /// Follows the home where it may drop a file or keep it.
    fn accept_optional_drops(&mut self) {
        for dataset in [Dataset::Cohort, Dataset::Other] {
            if let Some((cohort, found)) =
                self.truth.now.cohort(dataset).zip(self.home.files(dataset))
            {
                cohort.accept_optional_drops(&found);
            }
        }
    }

    /// Returns the jobs that hold the person, or that the home says do.
    fn withdraw(
        &mut self,
        dataset: Dataset,
        person: Person,
    ) -> Result<Option<BTreeSet<Job>>, Broken> {
        let Some(cohort) = self.truth.now.cohort(dataset) else { return Ok(None) };
        let theirs = cohort.lanes_of(person);
        if theirs.is_empty() {
            return Ok(None);
        }
        let must_ask = cohort.has_unseen_file_of(person);
        if must_ask {
            let outcome = self.home.withdraw(dataset, person, false);
            Promise::NoGuess.require(outcome.is_err(), || "it is made".into())?;
        }
        let is_confirmed = cohort.has_files_in_doubt();
        let gives_up_subsets = is_confirmed && cohort.withdrawals.contains_key(&person);
        let mut listed = granted(self.home.withdraw(dataset, person, is_confirmed))?;
        let before = cohort.clone();
        cohort.withdraw(person, self.step);
        self.truth.note_consents(dataset, &before);
        self.mark(must_ask, "a withdrawal is refused for a file in doubt");
        if gives_up_subsets {
            self.truth.forfeit(|_, record| !record.relies_on.is_disjoint(&theirs));
        }
        let cohorts = self.truth.backups.iter().flat_map(|backup| backup.cohorts.values());
        let others = cohorts.filter(|cohort| cohort.name == dataset && cohort.life != before.life);
        let ever_theirs = Reads::from_iter(
            others.flat_map(|cohort| cohort.lanes_of(person)).chain(theirs.clone()),
        );
        for (job, record) in &self.truth.jobs {
            let fate = self.truth.now.jobs.get(job).copied().unwrap_or(Fate::Gone);
            let is_there =
                fate != Fate::Gone && (fate != Fate::Expired || self.truth.is_owed(*job));
            let must = is_there && !record.reads.is_disjoint(&theirs);
            // Another data set may have had the same file, and a confirmed repeat takes an expired subset of anybody in her files.
            let reads = if fate == Fate::Expired && gives_up_subsets {
                &record.relies_on
            } else {
                &record.reads
            };
            let has_a_copy =
                reads.iter().any(|read| ever_theirs.iter().any(|lane| lane.is_copy_of(*read)));
            let may = fate != Fate::Gone && has_a_copy;
            listed.holders.extend((must && listed.doubtful.contains(job)).then_some(job));
            let is_right = if listed.holders.contains(job) { may } else { !must };
            Promise::RightList.require(is_right, || {
                format!(
                    "the list is {listed:?}, though {job:?} is {fate:?} and has {:?}",
                    record.reads
                )
            })?;
        }
        Ok(Some(listed.holders))
    }

    fn withdraw_with_outputs(&mut self, dataset: Dataset, person: Person) -> Result<(), Broken> {
        let Some(listed) = self.withdraw(dataset, person)? else { return Ok(()) };
        let theirs = self
            .truth
            .now
            .cohort(dataset)
            .map(|cohort| cohort.lanes_of(person))
            .unwrap_or_default();
        for job in listed {
            self.mark(
                self.truth.now.jobs[&job] == Fate::Running,
                "a withdrawal lists a running job",
            );
            self.mark(
                self.truth.now.jobs[&job] == Fate::Expired,
                "a withdrawal lists an expired output",
            );
            if self.truth.now.jobs[&job] == Fate::Kept {
                self.remove(job)?;
            }
        }
        // Listed or not, it must now be gone.
        for job in self.truth.now.jobs_that_are(Fate::Expired) {
            if !self.truth.jobs[&job].reads.is_disjoint(&theirs) {
                self.truth.now.jobs.insert(job, Fate::Gone);
            }
        }
        Ok(())
    }

    fn readmit(&mut self, dataset: Dataset, place: usize) -> Result<(), Broken> {
        let Some(cohort) = self.truth.now.cohort(dataset) else { return Ok(()) };
        let withdrawn = Vec::from_iter(cohort.withdrawals.keys().copied());
        let Some(person) = pick(&withdrawn, place) else { return Ok(()) };
        let before = cohort.clone();
        cohort.readmit(person);
        self.truth.now.awaited.remove(&(dataset, person));
        self.truth.note_consents(dataset, &before);
        granted(self.home.readmit(dataset, person))
    }

    fn settle(&mut self) -> Result<(), Broken> {
        let has_ended = (0..MAX_UPKEEP).any(|_| !self.home.tend());
        Promise::Invariants.require(has_ended, || "the upkeep does not end".into())?;
        for name in checks::names_to_erase(&self.truth) {
            Promise::Erasure
                .require(!self.home.has_name(name), || format!("the catalog still has {name:?}"))?;
        }
        let erased = checks::lanes_to_erase(&self.truth);
        if erased.is_empty() {
            return Ok(());
        }
        self.mark(true, "an erasure is checked");
        self.mark(self.truth.went_back_at > 0, "an erasure is checked after a restore");
        checks::check_erasure(&self.truth, &erased, &self.home)
    }

    // Backups and faults.

    fn back_up(&mut self) {
        self.truth.now.ancestors.insert(self.truth.backups.len());
        self.truth.backups.push(self.truth.now.clone());
        self.home.back_up();
    }

    fn go_back(&mut self, mut way: Way, backup: usize) {
        let timeline = self.truth.backups[backup].clone();
        let lost = std::mem::replace(&mut self.truth.now, timeline);
        let running = self.truth.now.jobs_that_are(Fate::Running);
        // Two sides that run the same job share its blobs, and nothing is promised of those.
        if way == Way::Clone && !running.is_empty() {
            way = Way::Rollback;
        }
        match way {
            Way::Restore => {
                self.truth.now.jobs.extend(running.into_iter().map(|job| (job, Fate::Gone)))
            }
            Way::Rollback => self.mark(!running.is_empty(), "a rollback leads into a job"),
            Way::Clone => self.follow_clone(),
        }
        self.truth.went_back_at = self.step;
        self.home.go_back(way, backup);
        let recalled = self.truth.recall(&self.home, way == Way::Clone);
        self.mark(recalled > 0, "a withdrawal is recalled");
        let is_owed = |job: &&Job| self.truth.is_owed(**job);
        let kept = self.truth.now.jobs_that_are(Fate::Kept);
        let fates =
            Vec::from_iter(kept.iter().filter(is_owed).map(|job| lost.jobs.get(job).copied()));
        self.mark(fates.contains(&Some(Fate::Expired)), "an expired output must come back");
        self.mark(fates.contains(&None), "a forgotten output must come back");
        if self.truth.was_cloned {
            self.accept_renewed_withdrawals(backup);
        }
        self.accept_optional_drops();
        self.forget_what_is_counted();
        let withdrawn = &self.truth.backups[backup].uploads() - &self.truth.now.uploads();
        self.truth.forfeited_uploads.extend(withdrawn);
        // It may erase from batches whose successors are purged.
        if !self.truth.now.purged.is_empty() {
            self.forfeit_versions();
        }
    }

    /// Both sides rewrite the stores that they share under equal numbers, so no backup of those is promised.
    fn follow_clone(&mut self) {
        let Truth { now, jobs, forfeited_outputs, was_cloned, .. } = &mut self.truth;
        let versions = jobs.iter().filter(|(_, record)| record.is_version());
        let shared = versions.clone().filter(|(job, _)| now.jobs.contains_key(job));
        let shared = BTreeSet::from_iter(shared.map(|(_, record)| record.life));
        forfeited_outputs.extend(
            versions.filter(|(_, record)| shared.contains(&record.life)).map(|(job, _)| *job),
        );
        *was_cloned = true;
    }

    /// A clone can undo a readmission. The person was then withdrawn after it, and so may be again in a backup that has it.
    fn accept_renewed_withdrawals(&mut self, backup: usize) {
        for (dataset, life) in self.truth.now.names.clone() {
            for person in Person::WITHDRAWABLE {
                let later = self.truth.backups[backup + 1..].iter();
                let mut later = later
                    .flat_map(|timeline| timeline.cohorts.values())
                    .filter(|cohort| cohort.name == dataset);
                if let Some(then) = later.rfind(|then| then.withdrawals.contains_key(&person))
                    && let Some(cohort) = self.truth.now.cohorts.get_mut(&life)
                    && !cohort.withdrawals.contains_key(&person)
                    && self.home.is_withdrawn(dataset, person)
                {
                    cohort.recall(person, then, &BTreeSet::new());
                }
            }
        }
    }

    fn lose_pileups(&mut self, place: usize) {
        if self.home.lose_pileups(place) {
            self.truth.has_lost_pileups = true;
            self.forget_what_is_counted();
            self.forfeit_versions();
        }
    }

    fn forfeit_versions(&mut self) {
        let versions = self.truth.jobs.iter().filter(|(_, record)| record.is_version());
        self.truth.forfeited_outputs.extend(versions.map(|(job, _)| *job));
    }
}

//! Random edits and jobs, whose changes are made long before they are applied, and often twice.

use super::Index;
use super::{MemberKey, NewVersion, Store, StoreChange, StoreId, Version};
use crate::blobs::{BlobChange, Fate, Issued, Maker, Sighting};
use crate::bounds::limits::{check_job, needs_store};
use crate::{Change, DatasetEdit, Ending, MetaState, output_name};
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng, rngs::StdRng};
use sluice_protocol::{
    BasePart, BlobId, BlobLabel, CohortSpec, CohortUse, ContentHash, Copies, DataFile, Dataset,
    Edit, Fact, Input, JobId, JobSpec, JobState, Location, Members, Memo, OwnerId, Program,
};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

const NAME: &str = "cohort";

struct World {
    meta: MetaState,
    random: StdRng,
    /// Changes that were right when they were made.
    proposed: Vec<Change>,
    /// The first blob of all that was committed, with its store and its members' files.
    committed: BTreeMap<BlobId, (StoreId, Vec<MemberKey>)>,
    counter: u32,
}

fn spec(token: u32) -> Arc<JobSpec> {
    let (key, summary_key) = Default::default();
    let cohort = CohortSpec {
        key,
        summary_key,
        grid: Vec::new(),
        is_worth_filling: true,
        wider_key: None,
        descent: Default::default(),
        options: String::new(),
        index_floor: Some(3),
        remarks: Default::default(),
    };
    let spec =
        JobSpec::new(token.to_string(), Program::new("job", ""), vec![Input::Dataset(NAME.into())]);
    Arc::new(JobSpec { cohort: CohortUse::Fit(cohort.into()), ..spec })
}

fn end(job: JobId, ending: Ending) -> Change {
    Change::End { job, ending, report: Box::default(), unix_ms: 0, provenance: None, profile: None }
}

fn layers(store: &Store) -> impl Iterator<Item = (BlobId, Members)> {
    store.layers().map(|layer| (layer.id(), layer.members().clone()))
}

impl World {
    fn number(&mut self) -> u32 {
        self.counter += 10;
        self.counter
    }

    fn blobs(&mut self) -> Vec<BasePart> {
        let part =
            |id: u32| BasePart { blob: BlobId(id.into()), bytes: 1, hash: ContentHash::default() };
        vec![part(self.number()), part(self.number())]
    }

    fn files(&mut self) -> Dataset {
        let count = self.random.random_range(1..4);
        let names = (0..8).choose_multiple(&mut self.random, count);
        let files = names.into_iter().map(|name: u64| {
            let content = u8::from(self.random.random_bool(0.2));
            let (hash, location) =
                (ContentHash::of(&[name as u8, content]), Location::Adopted(Vec::new()));
            DataFile::new(name.to_string(), 1 << name, Some(hash), location)
        });
        Dataset { name: NAME.into(), files: files.collect(), copies: Copies::Default }
    }

    fn propose(&mut self) -> Option<Change> {
        let (meta, number) = (self.meta.clone(), self.number());
        let running = meta.jobs.iter().filter(|(_, record)| record.end.is_none());
        let job = running.map(|(job, _)| *job).choose(&mut self.random);
        let (store, token) = (meta.store_for(&spec(0)), number.to_string());
        let (owner, request, absences) = Default::default();
        let version = |world: &mut World, job| {
            let (members, summaries) = (meta.coverage(store?, job).members, world.blobs());
            let (summary_key, names_withdrawn, fresh) = Default::default();
            // Half of the versions try to lie over the head's.
            let head = store?.head().filter(|_| summaries[0].blob.0 % 2 == 0);
            let under = head
                .iter()
                .flat_map(|head| store.unwrap().stack(head))
                .filter(|layer| layer.members().difference(&members).is_empty())
                .map(|layer| layer.id())
                .collect();
            Some(Arc::new(Version {
                job,
                twin: None,
                members,
                summary_key,
                remarks: Default::default(),
                summaries,
                under,
                names_withdrawn,
                judged: Default::default(),
                fresh,
            }))
        };
        Some(match self.random.random_range(0..46) {
            0 => Change::Remove(NAME.into()),
            1..4 => Change::Add { dataset: self.files().into(), owner, token, absences },
            4..7 => StoreChange::Open(spec(0)).of(StoreId(number.into())),
            7..13 => {
                let remove =
                    Vec::from_iter((0..12).choose(&mut self.random).filter(|name| *name < 8));
                let edit =
                    Edit { remove: remove.iter().map(u8::to_string).collect(), replace: true };
                Change::Edit(
                    DatasetEdit {
                        added: self.files(),
                        owner,
                        edit,
                        token,
                        request,
                        absences,
                        consent: None,
                    }
                    .into(),
                )
            }
            13..16 => Change::Submit { spec: spec(number), unix_ms: 0 },
            16..22 => {
                let lacking = meta.coverage(store?, job).lacking.into_iter().take(3);
                let files = lacking.filter_map(MemberKey::of).collect();
                let (blank, blobs) = (Members::default(), self.blobs());
                StoreChange::Append {
                    night: None,
                    reference: None,
                    first: number,
                    files,
                    units: Vec::new(),
                    blank,
                    blobs,
                }
                .of(store?.id)
            }
            22..27 => {
                let (version, moves_head) = (version(self, Some(job?))?, self.random.random());
                end(
                    job?,
                    Ending::Version(
                        NewVersion { described: Vec::new(), store: store?.id, version, moves_head }
                            .into(),
                    ),
                )
            }
            27..33 => {
                let old = Vec::from_iter(store?.batches().choose_multiple(&mut self.random, 2));
                let had = old.iter().fold(Members::default(), |had, old| had.union(&old.members));
                let (members, blobs) = (had.difference(&store?.unneeded()), self.blobs());
                let replaced = old.iter().map(|old| old.id()).collect();
                StoreChange::Merge { replaced, members, blobs }.of(store?.id)
            }
            33..36 => Change::Remove(output_name(meta.outputs().choose(&mut self.random)?.0)),
            36 => StoreChange::Head(version(self, None)?).of(store?.id),
            37 => StoreChange::Retire(store?.current().iter().take(2).collect()).of(store?.id),
            38 => StoreChange::Remove.of(store?.id),
            39..42 => {
                let (&job, version) = store?.versions().iter().choose(&mut self.random)?;
                let (mut blobs, mut under) = (Vec::new(), Vec::new());
                if !version.has_sums() {
                    blobs = self.blobs().split_off(1);
                    under.extend(
                        store?
                            .head()
                            .map(|head| head.summaries[1].blob)
                            .filter(|_| self.random.random()),
                    );
                }
                StoreChange::Sums { job, blobs, under }.of(store?.id)
            }
            42..45 => {
                let members =
                    store?.held().iter().filter(|_| self.random.random()).collect::<Members>();
                let dropped =
                    store?.index().iter().map(|layer| layer.id()).choose(&mut self.random);
                let added =
                    Index { covers: members.clone(), members, floor: 3, blobs: self.blobs() };
                StoreChange::Index { dropped: Vec::from_iter(dropped), added: Some(added.into()) }
                    .of(store?.id)
            }
            _ => end(job?, Ending::Cancelled),
        })
    }

    fn check(&mut self) {
        let meta = &self.meta;
        meta.check_blob_invariants().unwrap();
        let has_failed =
            meta.jobs.values().any(|job| matches!(job.end, Some((JobState::Failed, ..))));
        assert!(!has_failed, "a job has lost a member that it had seen");
        for store in meta.stores.values() {
            let members =
                Vec::from_iter(store.batches().iter().flat_map(|batch| batch.members.iter()));
            assert_eq!(
                (&members.iter().copied().collect(), members.len()),
                (store.held(), store.held().len())
            );
            for version in store.kept_versions() {
                assert!(version.under.iter().all(|id| store.sums(*id).is_some()));
            }
            for (blob, members) in layers(store) {
                assert!(members.difference(store.held()).is_empty());
                assert!(!meta.was_removed(blob) && !meta.has_expired(blob));
                self.committed
                    .insert(blob, (store.id, store.keys(&members).into_values().collect()));
            }
            assert!(store.is_attached() || !store.versions().is_empty() && store.head().is_none());
        }
        for store in meta.stores_of(NAME) {
            let of_batches =
                store.batches().iter().flat_map(|batch| batch.members.iter().zip(&batch.files));
            let keys = BTreeMap::from_iter(of_batches);
            let running = meta.jobs.iter().filter(|(_, record)| record.end.is_none());
            for job in running.map(|(job, _)| Some(*job)).chain([None]) {
                let (files, coverage) =
                    (meta.datasets[NAME].files_for(job), meta.coverage(store, job));
                let mut found =
                    Vec::from_iter(coverage.members.iter().map(|member| Some(*keys[&member])));
                found.extend(coverage.lacking.iter().copied().map(MemberKey::of));
                found.sort();
                let wanted = BTreeSet::from_iter(files.iter().copied().map(MemberKey::of));
                assert_eq!(found, Vec::from_iter(wanted));
                assert!(coverage.lacking.iter().all(|file| store.member_of(file).is_none()));
                let bytes = files.iter().map(|file| file.bytes).sum();
                assert_eq!((coverage.files, coverage.input_bytes), (files.len(), bytes));
            }
        }
        for (blob, (store, files)) in &self.committed {
            let store = meta.stores.get(store);
            let has_one_that_is_gone = |store: &Store| {
                let mut wanted = store.files.lacking_keys();
                wanted.extend(store.keys(store.held()).into_values());
                // A file that an unfinished job still has is erased when that ends.
                let entry = meta.datasets.get(NAME).filter(|_| store.is_attached());
                let retired = entry.into_iter().flat_map(|entry| entry.retired_files());
                wanted.extend(retired.filter_map(MemberKey::of));
                files.iter().any(|file| !wanted.contains(file))
            };
            if store.is_none_or(has_one_that_is_gone) {
                let trashed = Sighting { blob: *blob, is_in_trash: true, ..Sighting::default() };
                assert_eq!(meta.fate(&trashed), Fate::Unlink, "an erased member may be in a trash");
            } else if store.into_iter().flat_map(layers).all(|(kept, _)| kept != *blob) {
                assert!(meta.was_removed(*blob) || meta.has_expired(*blob));
            }
        }
    }
}

#[test]
fn no_order_of_changes_takes_a_member_from_whoever_needs_her_or_leaves_one_who_is_erased() {
    let (mut erasures, mut refused_merges, mut versions) = (0, 0, 0);
    for seed in 0..100 {
        let (meta, proposed, committed) = Default::default();
        let mut world =
            World { meta, random: StdRng::seed_from_u64(seed), proposed, committed, counter: 0 };
        for _ in 0..690 {
            let change = world.propose();
            world.proposed.extend(change);
            while world.proposed.len() > seed as usize % 8 {
                let place = world.random.random_range(0..world.proposed.len());
                let change = match world.random.random_bool(0.2) {
                    true => world.proposed[place].clone(),
                    false => world.proposed.remove(place),
                };
                let refusal = world.meta.check(&change).err();
                refused_merges +=
                    u32::from(refusal.is_some_and(|why| why.reason.contains("leaves out")));
                world.meta.apply_if_allowed(&change);
                world.check();
            }
        }
        erasures += world.meta.stores.values().filter(|store| store.has_erased()).count();
        versions += world.meta.outputs().count();
    }
    assert!(
        erasures > 25 && refused_merges > 10 && versions > 25,
        "{erasures} {refused_merges} {versions}"
    );
}

#[test]
fn only_a_reader_herself_builds_on_her_version() {
    let (meta, proposed, committed, token, absences) = Default::default();
    let mut world =
        World { meta, random: StdRng::seed_from_u64(0), proposed, committed, counter: 0 };
    let (dataset, store) = (world.files().into(), StoreId(1));
    world.meta.apply(&Change::Add { dataset, owner: "ada".into(), token, absences });
    world.meta.apply(&StoreChange::Open(spec(0)).of(store));
    let of = |user: &str, is_analyst: bool| {
        let mut spec = JobSpec { user: user.into(), ..JobSpec::clone(&spec(0)) };
        spec.program.folders = is_analyst.then(Default::default);
        spec
    };
    for (job, user) in [(JobId(1), "ada"), (JobId(2), "bob")] {
        world.meta.apply(&Change::Submit { spec: of(user, false).into(), unix_ms: 0 });
        let version = empty_version(job, world.blobs());
        let new = NewVersion {
            described: Vec::new(),
            store,
            version: version.into(),
            moves_head: user == "ada",
        };
        world.meta.apply(&end(job, Ending::Version(new.into())));
    }
    let trusted = |spec: JobSpec| {
        let versions = world.meta.stores[&store].trusted_by(&spec);
        BTreeSet::from_iter(versions.map(|version| version.job.unwrap().0))
    };
    assert_eq!(trusted(of("bob", true)), [1, 2].into());
    for other in [of("ada", true), of("eve", true), of("bob", false)] {
        assert_eq!(trusted(other), [1].into());
    }
}

/// A data set of so many files of this size, which have long names.
fn with_files(count: u32, bytes: u64) -> MetaState {
    let (mut meta, (owner, token, absences)) = (MetaState::default(), Default::default());
    let file = |number: u32| {
        let hash = Some(ContentHash::of(&number.to_le_bytes()));
        DataFile::new(format!("{number:4000}"), bytes, hash, Location::Adopted(Vec::new()))
    };
    let dataset = Dataset {
        name: NAME.into(),
        files: (0..count).map(file).collect(),
        copies: Copies::Default,
    }
    .into();
    meta.apply(&Change::Add { dataset, owner, token, absences });
    meta
}

#[test]
fn only_a_job_that_has_a_store_may_be_too_large_for_one_plan_and_it_then_needs_that() {
    for (petabytes, without, with) in [(1, true, true), (10, false, true), (11, false, false)] {
        let mut meta = with_files(petabytes, 10u64.pow(15));
        assert_eq!(check_job(&meta, &spec(0)).is_ok(), without);
        meta.apply(&StoreChange::Open(spec(0)).of(StoreId(1)));
        assert_eq!(
            (check_job(&meta, &spec(0)).is_ok(), needs_store(&meta, &spec(0))),
            (with, !without)
        );
    }
}

#[test]
fn the_pages_of_a_long_list_make_it_up_unless_an_edit_comes_between() {
    let mut meta = with_files(3000, 1);
    let first = meta.datasets[NAME].page(0);
    let second = meta.datasets[NAME].page(first.dataset.files.len());
    assert!(!first.is_last && second.is_last && first.state == second.state);
    assert!(
        [&first.dataset.files[..], &second.dataset.files].concat()
            == meta.datasets[NAME].dataset.files
    );
    // This only moves some files to the end.
    let (owner, edit, token, request, absences, consent) = Default::default();
    meta.apply(&Change::Edit(
        DatasetEdit { added: first.dataset, owner, edit, token, request, absences, consent }.into(),
    ));
    assert_ne!(meta.datasets[NAME].page(0).state, first.state);
}

/// Prints the figures of `journal/homes.md`.
#[test]
#[ignore = "it measures time"]
fn a_job_over_a_million_files_learns_which_are_new() {
    let (mut meta, (owner, token, absences)) = (MetaState::default(), Default::default());
    let file = |number: u32| {
        let (hash, location) =
            (ContentHash::of(&number.to_le_bytes()), Location::Adopted(Vec::new()));
        DataFile::new(format!("sample-{number:07}.cram"), 1, Some(hash), location)
    };
    let files = Vec::from_iter((0..1_000_500).map(file));
    let keys = Vec::from_iter(files.iter().filter_map(MemberKey::of));
    let dataset = Dataset { name: NAME.into(), files, copies: Copies::Default }.into();
    meta.apply(&Change::Add { dataset, owner, token, absences });
    let (store, began) = (StoreId(1), std::time::Instant::now());
    meta.apply(&StoreChange::Open(spec(0)).of(store));
    let opened = began.elapsed();
    for (first, files) in (0..).step_by(1000).zip(keys.chunks_exact(1000)) {
        let part =
            |id: u32| BasePart { blob: BlobId(id.into()), bytes: 1, hash: ContentHash::default() };
        let (files, blobs) = (files.to_vec(), vec![part(first), part(first + 1)]);
        meta.apply(
            &StoreChange::Append {
                night: None,
                reference: None,
                first,
                files,
                units: Vec::new(),
                blank: Members::default(),
                blobs,
            }
            .of(store),
        );
    }
    let filled = began.elapsed();
    let coverage = meta.coverage(&meta.stores[&store], None);
    println!(
        "opening {opened:?}, a batch {:?}, a job {:?}",
        (filled - opened) / 1000,
        began.elapsed() - filled
    );
    assert_eq!((coverage.members.len(), coverage.lacking.len()), (1_000_000, 500));
}

fn empty_version(job: JobId, summaries: Vec<BasePart>) -> Version {
    let (members, summary_key, remarks, names_withdrawn, fresh, under) = Default::default();
    let (job, twin) = (Some(job), None);
    Version {
        job,
        twin,
        members,
        summary_key,
        remarks,
        summaries,
        under,
        names_withdrawn,
        judged: Default::default(),
        fresh,
    }
}

/// Job 1 has an output. Job 2 has begun blob 10 of the first file, as part of a version if it is the `night`.
fn in_mid_night(night: Option<JobId>) -> MetaState {
    let mut meta = with_files(2, 1);
    meta.apply(&StoreChange::Open(spec(0)).of(StoreId(1)));
    meta.apply(&Change::Submit { spec: spec(1), unix_ms: 0 });
    meta.apply(&end(JobId(1), Ending::Committed(Vec::new())));
    meta.apply(&Change::Submit { spec: spec(2), unix_ms: 0 });
    let first = Vec::from_iter(MemberKey::of(&meta.datasets[NAME].dataset.files[0]));
    let label = BlobLabel {
        owner: OwnerId(1),
        lanes: meta.lanes_of_keys(StoreId(1), &first, super::Source::Files(None)),
    };
    let maker = Maker::Step { store: StoreId(1), members: Members::from(0..1), night };
    meta.apply(&Change::Blobs(BlobChange::Begin { ids: 10..20, label: label.into(), maker }));
    meta
}

const COLD_START: Change = Change::ColdStart { term: 2, job_gap: 10, id_offset: 1 << 60, mark: 1 };

fn restored(backup: MetaState) -> MetaState {
    let mut meta = MetaState::default();
    meta.apply(&Change::Restore(backup.into()));
    meta.apply(&COLD_START);
    meta
}

/// A cold start, after which a worker tells that job 2 has been delivered.
fn rolled_back(mut meta: MetaState) -> MetaState {
    meta.apply(&COLD_START);
    let fact = Fact::Delivery { user: String::new(), dataset: NAME.into(), job: JobId(2) };
    meta.apply(&Change::Recall(vec![Memo { id: (0, 1), fact }]));
    meta
}

#[test]
fn what_a_rolled_back_night_has_made_outlasts_its_failure() {
    let mut meta = rolled_back(in_mid_night(Some(JobId(2))));
    meta.apply(&end(JobId(2), Ending::Failed("you may have its changes".into())));
    assert!(!is_unlinked(&meta));
}

fn is_unlinked(meta: &MetaState) -> bool {
    let issued =
        if meta.id_offset == 0 { Issued::ByEarlierLeader } else { Issued::BeforeColdStart };
    meta.fate(&Sighting { blob: BlobId(10), issued, ..Sighting::default() }) == Fate::Unlink
}

#[test]
fn a_try_that_names_the_withdrawn_goes_with_its_night_or_after_a_cold_start_with_its_output() {
    for is_cold in [false, true] {
        let mut meta = in_mid_night(Some(JobId(2)));
        if is_cold {
            meta.apply(&COLD_START);
        }
        meta.apply(&Change::Remove(output_name(JobId(1))));
        assert!(!is_unlinked(&meta));
        for ending in [Ending::Cancelled, Ending::Failed("it is refused".into())] {
            let mut meta = meta.clone();
            meta.apply(&end(JobId(2), ending));
            assert!(is_unlinked(&meta));
        }
        meta.apply(&end(JobId(2), Ending::Committed(Vec::new())));
        assert_eq!(is_unlinked(&meta), !is_cold);
        meta.apply(&Change::Remove(output_name(JobId(2))));
        assert!(is_unlinked(&meta));
    }
}

#[test]
fn a_version_that_a_backup_has_only_begun_does_not_go_with_its_baseline() {
    for night in [Some(JobId(2)), None] {
        let mut meta = restored(in_mid_night(night));
        meta.apply(&Change::Remove(output_name(JobId(1))));
        assert!(!is_unlinked(&meta));
    }
}

#[test]
fn a_batch_that_a_lost_history_may_have_committed_does_not_go_with_a_dropped_file() {
    let first = |meta: &MetaState| meta.datasets[NAME].dataset.files[0].clone();
    let begun = in_mid_night(None);
    let without_it = |mut meta: MetaState| {
        let (owner, token, request, absences, consent) = Default::default();
        let added = Dataset { name: NAME.into(), files: Vec::new(), copies: Copies::Default };
        let edit = Edit { remove: vec![first(&meta).name], replace: false };
        let edit = DatasetEdit { added, owner, edit, token, request, absences, consent };
        meta.apply(&Change::Edit(edit.into()));
        meta
    };
    let mut meta = without_it(begun.clone());
    meta.apply(&end(JobId(2), Ending::Cancelled));
    assert!(is_unlinked(&meta));
    assert!(!is_unlinked(&without_it(restored(begun.clone()))));
    assert!(!is_unlinked(&rolled_back(without_it(begun.clone()))));

    let mut meta = without_it(rolled_back(begun.clone()));
    meta.apply(&end(JobId(2), Ending::Cancelled));
    assert!(!is_unlinked(&meta));

    let mut restarted = begun;
    restarted.apply(&COLD_START);
    let mut meta = without_it(restarted);
    assert!(!is_unlinked(&meta));
    meta.apply(&end(JobId(2), Ending::Cancelled));
    assert!(is_unlinked(&meta));
}

#[test]
fn a_restore_does_not_forget_what_a_store_has_erased() {
    let mut meta = in_mid_night(Some(JobId(2)));
    meta.apply(&end(JobId(2), Ending::Cancelled));
    meta.apply(&StoreChange::Remove.of(StoreId(1)));
    let meta = restored(meta);
    let strayed = Sighting { blob: BlobId(10), has_strayed: true, ..Sighting::default() };
    assert_eq!(meta.fate(&strayed), Fate::Unlink);
}

#[test]
fn an_upgrade_keeps_the_member_of_a_file_that_version_6_has_marked() {
    let (mut meta, store) = (with_files(1, 1), StoreId(1));
    meta.apply(&StoreChange::Open(spec(0)).of(store));
    let files = Vec::from_iter(MemberKey::of(&meta.datasets[NAME].dataset.files[0]));
    let part = |id| BasePart { blob: BlobId(id), bytes: 1, hash: ContentHash::default() };
    let (blobs, blank) = (vec![part(1), part(2)], Default::default());
    meta.apply(
        &StoreChange::Append {
            night: None,
            reference: None,
            first: 0,
            files,
            units: Vec::new(),
            blank,
            blobs,
        }
        .of(store),
    );
    let entry = meta.datasets.get_mut(NAME).unwrap();
    Arc::make_mut(&mut entry.dataset).files[0].labels.withdrawn = [7].into();
    meta.survey_stores(NAME);
    meta.settle_stores();
    assert_eq!(meta.stores[&store].unneeded().len(), 1);
    meta.apply(&COLD_START);
    let store = &meta.stores[&store];
    assert_eq!((store.unneeded().len(), store.to_carve().count()), (0, 1));
}

#[test]
fn a_rolled_back_night_that_was_never_delivered_outlasts_its_cancellation() {
    let mut meta = in_mid_night(Some(JobId(2)));
    let mut lost = meta.clone();
    let part = |id| BasePart { blob: BlobId(id), bytes: 1, hash: ContentHash::default() };
    let version = empty_version(JobId(2), vec![part(10), part(11)]).into();
    let new = NewVersion { described: Vec::new(), store: StoreId(1), version, moves_head: true };
    lost.apply(&end(JobId(2), Ending::Version(new.into())));
    assert!(lost.datasets.contains_key(&output_name(JobId(2))));
    meta.apply(&COLD_START);
    meta.apply(&Change::Recall(lost.memos.missing_from(&[])));
    meta.apply(&end(JobId(2), Ending::Cancelled));
    assert!(!is_unlinked(&meta), "the lost history's output is deleted");
}

/// After the backup, version 8 has given a file a new member, and has merged its batch. The old one is unlinked.
#[test]
#[should_panic(expected = "the file's counts are not found")]
fn a_restored_store_finds_the_member_that_version_8_has_made_in_place_of_its_own() {
    let append = |meta: &mut MetaState, first: u32| {
        let files = Vec::from_iter(MemberKey::of(&meta.datasets[NAME].dataset.files[0]));
        let part = |id| BasePart { blob: BlobId(id), bytes: 1, hash: ContentHash::default() };
        let blobs = Vec::from_iter((0..2).map(|range| part(u64::from(10 + 10 * first + range))));
        let (blank, units, reference, night) = Default::default();
        let change = StoreChange::Append { first, files, blank, blobs, units, reference, night };
        meta.apply(&change.of(StoreId(1)));
    };
    let mut backup = with_files(1, 1);
    backup.apply(&StoreChange::Open(spec(0)).of(StoreId(1)));
    append(&mut backup, 0);
    let mut later = backup.clone();
    append(&mut later, 1);
    let batch = later.stores[&StoreId(1)].batches()[1].clone();
    let mut label = later.stores[&StoreId(1)].label(&batch.members);
    let meta = restored(backup);
    let gain = |label| {
        let lost = Members::from(0..1);
        let found = (batch.members.clone(), label);
        meta.stores[&StoreId(1)].finding(found, batch.blobs.clone(), &lost, &lost).1
    };
    assert_eq!(gain(label.clone()), 1);
    // That version's labels name no files.
    label.files.clear();
    assert!(gain(label) == 1, "the file's counts are not found");
}

/// The losing side's output lies in a trash, and the winning side has restarted since.
#[test]
#[should_panic(expected = "another person's output is unlinked")]
fn a_withdrawal_after_a_clone_spares_an_expired_output_of_the_other_side() {
    let with_file = |name: &str| {
        let mut meta = MetaState::default();
        let hash = Some(ContentHash::of(name.as_bytes()));
        let files = vec![DataFile::new(name.into(), 1, hash, Location::Adopted(Vec::new()))];
        let dataset = Dataset { name: NAME.into(), files, copies: Copies::Default }.into();
        let (owner, token, absences) = Default::default();
        meta.apply(&Change::Add { dataset, owner, token, absences });
        meta
    };
    let lanes_of = |meta: &MetaState| meta.datasets[NAME].persons().present_lanes().clone();
    let label = BlobLabel { owner: OwnerId(1), lanes: Some(lanes_of(&with_file("ann"))) };
    let mut winner = with_file("bea");
    winner.apply(&COLD_START);
    let output = Sighting {
        blob: BlobId(10),
        label: Some(&label),
        is_in_trash: true,
        ..Sighting::default()
    };
    assert_ne!(winner.fate(&output), Fate::Unlink);
    winner.erase_withdrawn(&lanes_of(&winner));
    assert!(winner.fate(&output) != Fate::Unlink, "another person's output is unlinked");
}

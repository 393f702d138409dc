use super::spans::MAX_SPANS;
use super::{BlobChange, Fate, Kind, Maker, Sighting, Span, Standing};
use crate::cohort::StoreId;
use crate::{Change, DatasetEdit, MetaState, PendingUpload};
use sluice_protocol::{
    BlobId, BlobLabel, Consent, ContentHash, Copies, DataFile, Dataset, Edit, Fact, Header, Lanes,
    Location, OwnerId, Withdraw,
};

const COLD_START: Change = Change::ColdStart { term: 2, job_gap: 1, id_offset: 1 << 60, mark: 1 };

fn cohort(files: Vec<DataFile>) -> Dataset {
    Dataset { name: "cohort".into(), files, copies: Copies::Default }
}

fn with_ada_and_bea() -> MetaState {
    let file = |sample: &str| {
        let hash = Some(ContentHash::of(sample.as_bytes()));
        let mut file = DataFile::new(sample.into(), 1, hash, Location::Adopted(Vec::new()));
        file.labels.header = Header::Groups(Box::default());
        file
    };
    let mut meta = MetaState::default();
    meta.apply(&Change::Add {
        dataset: cohort(vec![file("Ada"), file("Bea")]).into(),
        owner: String::new(),
        token: String::new(),
        absences: Default::default(),
    });
    meta
}

fn withdraw_ada(meta: &mut MetaState) {
    let request =
        Withdraw { labels: ["Ada".into()].into(), is_confirmed: true, ..Withdraw::default() };
    let (consent, _) =
        meta.plan_consent(&meta.datasets["cohort"], &Consent::Withdraw(request)).unwrap();
    let edit = DatasetEdit {
        added: cohort(Vec::new()),
        owner: String::new(),
        edit: Edit { remove: Vec::new(), replace: true },
        token: "withdrawal".into(),
        request: ContentHash::default(),
        absences: Default::default(),
        consent: Some(consent),
    };
    meta.apply(&Change::Edit(edit.into()));
}

fn lanes_of(meta: &MetaState, place: usize) -> Lanes {
    let entry = &meta.datasets["cohort"];
    entry.persons().lanes_of_file(&entry.dataset.files[place])
}

#[test]
fn a_withdrawal_deletes_an_abandoned_upload_unless_a_lost_history_may_have_it() {
    for (is_cold, ends_first) in [(false, true), (false, false), (true, true)] {
        let mut meta = with_ada_and_bea();
        let first = BlobId(5);
        let label = BlobLabel { owner: OwnerId(1), lanes: None }.into();
        meta.apply(&Change::Blobs(BlobChange::Begin { ids: 5..7, label, maker: Maker::Upload }));
        let request = ContentHash::default();
        let upload = PendingUpload { owner: String::new(), request, first, blocks: 2 };
        meta.apply(&Change::BeginUpload(upload));
        if is_cold {
            meta.apply(&COLD_START);
        }
        if ends_first {
            meta.apply(&Change::EndUpload(first));
        }
        assert!(!meta.was_removed(BlobId(6)));
        withdraw_ada(&mut meta);
        meta.apply(&Change::EndUpload(first));
        assert_eq!(meta.was_removed(BlobId(6)), !is_cold);
    }
}

#[test]
fn a_restore_repeats_an_erasure_in_the_trash_but_not_a_mere_withdrawal() {
    let backup = with_ada_and_bea();
    let mut lost = backup.clone();
    withdraw_ada(&mut lost);
    for knows_of_erasure in [false, true] {
        let mut memos = lost.memos.missing_from(&[]);
        memos.retain(|memo| knows_of_erasure || !matches!(memo.fact, Fact::Erased(_)));
        let mut meta = MetaState::default();
        meta.apply(&Change::Restore(backup.clone().into()));
        for change in [COLD_START, Change::Recall(memos), Change::RightsChecked(())] {
            meta.apply(&change);
        }
        let fate = |place, is_in_trash| {
            let label = BlobLabel { owner: OwnerId(1), lanes: Some(lanes_of(&backup, place)) };
            meta.fate(&Sighting { label: Some(&label), is_in_trash, ..Sighting::default() })
        };
        assert_eq!(fate(0, true) == Fate::Unlink, knows_of_erasure);
        assert_eq!([fate(0, false), fate(1, true)], [Fate::SetAside; 2]);
    }
}

#[test]
fn trash_without_a_label_goes_at_the_first_erasure() {
    let mut meta = with_ada_and_bea();
    let old = Sighting { is_in_trash: true, ..Sighting::default() };
    assert_ne!(meta.fate(&old), Fate::Unlink);
    withdraw_ada(&mut meta);
    assert_eq!(meta.fate(&old), Fate::Unlink);
    assert_eq!(meta.fate(&Sighting::default()), Fate::SetAside);
}

#[test]
fn a_full_record_refuses_new_blobs_until_a_purge_and_forgets_no_removal() {
    let mut meta = MetaState::default();
    let removed =
        Span { owner: None, lanes: None, kind: Kind::Output, standing: Standing::Removed };
    for first in (0..).step_by(2).take(MAX_SPANS) {
        assert!(meta.check_room_for_blobs().is_ok());
        meta.record_blobs(first..first + 1, removed.clone());
    }
    assert!(meta.check_room_for_blobs().is_err() && meta.was_removed(BlobId(0)));
    meta.apply(&Change::Blobs(BlobChange::Purge));
    assert!(meta.check_room_for_blobs().is_ok());
}

#[test]
fn a_batch_of_unknown_lanes_that_a_lost_history_may_have_committed_outlasts_an_erasure() {
    let mut meta = with_ada_and_bea();
    withdraw_ada(&mut meta);
    let label = BlobLabel { owner: OwnerId(1), lanes: None };
    let kind = Kind::Store(StoreId(1));
    let merge = Span { owner: Some(label.owner), lanes: None, kind, standing: Standing::Begun };
    meta.record_blobs(5..7, merge);
    let mut restored = MetaState::default();
    restored.apply(&Change::Restore(meta.into()));
    restored.apply(&COLD_START);
    let batch = Sighting { blob: BlobId(5), label: Some(&label), ..Sighting::default() };
    assert_eq!(restored.fate(&batch), Fate::SetAside);
    assert_eq!(restored.fate(&Sighting { is_in_trash: true, ..batch }), Fate::Unlink);
}

#[test]
fn a_cache_that_a_lost_history_has_made_is_not_set_aside() {
    let fate = |owner| {
        let label = BlobLabel { owner, lanes: Some(Default::default()) };
        MetaState::default().fate(&Sighting { label: Some(&label), ..Sighting::default() })
    };
    assert_eq!([OwnerId(1), OwnerId(1).of_cache()].map(fate), [Fate::SetAside, Fate::Unlink]);
}

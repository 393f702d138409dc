//! Lists a data set and one of its stores for an export or an import, a page at a time.
//!
//! The places of the pages run through the files, then through all records of the table of persons, and then through
//! the batches.

use crate::cohort::Store;
use crate::{Entry, hash_of};
use sluice_protocol::{Header, MemberId, Members, Roll, Transcript};
use std::ops::Range;

/// A page ends with the item that takes it past so many files, lanes and blobs.
const PAGE_ITEMS: usize = 20_000;

/// A store, with what only the leader knows of it.
pub struct Surveyed<'a> {
    pub store: &'a Store,
    pub lost: Members,
    /// See [`Transcript::unreadable`].
    pub unreadable: Members,
    pub next_member: MemberId,
}

/// The first of these places, as many as make a page.
fn page_of(places: Range<usize>, items: impl Fn(usize) -> usize) -> Range<usize> {
    let mut sum = 0;
    let has_room = |place: &usize| {
        let had_room = sum < PAGE_ITEMS;
        sum += items(*place);
        had_room
    };
    places.start..places.start + places.take_while(has_room).count()
}

impl Entry {
    /// The page that begins at this place.
    pub fn transcript(&self, store: Option<&Surveyed<'_>>, from: u64) -> Transcript {
        let (files, persons) = (&self.dataset.files, self.persons());
        let batches = store.map_or(&[][..], |surveyed| surveyed.store.batches());
        let of_store = store.map(|Surveyed { store, lost, next_member, .. }| {
            let batches = Vec::from_iter(batches.iter().map(|batch| batch.id()));
            (store.id, batches, store.current(), lost, next_member)
        });
        let mut page = Transcript {
            revision: hash_of(&(self.id(), self.state(), of_store)),
            state: self.state(),
            ..Transcript::default()
        };
        if from == 0 {
            page.consents = self.consents();
            page.links.clone_from(&self.links);
            page.events.clone_from(&self.events);
            page.unreadable =
                store.iter().flat_map(|surveyed| surveyed.unreadable.iter()).collect();
            page.store = store.and_then(|surveyed| surveyed.store.outline(surveyed.next_member));
            page.roll = Roll {
                withdrawn: persons.withdrawn_names().clone(),
                has_sheet: persons.has_sheet(),
                ..Roll::default()
            };
        }
        let first_batch = files.len() + persons.recorded_files();
        let end = first_batch + batches.len();
        let from = end.min(from as usize);
        let next = if from < files.len() {
            let lanes = |place: usize| match &files[place].labels.header {
                Header::Groups(groups) => 2 + groups.len(),
                Header::Samples(samples) => 2 + samples.len(),
                Header::Unknown => 2,
            };
            let places = page_of(from..files.len(), lanes);
            let hashed =
                Vec::from_iter(files[places.clone()].iter().filter(|file| file.hash.is_some()));
            page.unhashed_files = (places.len() - hashed.len()) as u64;
            let carried = |file| persons.carried(file).expect("each file has a record");
            page.roll.files = hashed.iter().copied().map(carried).collect();
            (page.stored, page.spares) = match store {
                Some(Surveyed { store, lost, .. }) => store.stored_files(&hashed, lost),
                None => (vec![Default::default(); hashed.len()], Vec::new()),
            };
            places.end
        } else if from < first_batch {
            let places = page_of(from - files.len()..persons.recorded_files(), |_| 2);
            page.roll.others = persons.former_files(places.clone());
            files.len() + places.end
        } else {
            let places =
                page_of(from - first_batch..batches.len(), |place| batches[place].blobs.len());
            let listed = batches[places.clone()].iter();
            page.batches =
                listed.map(|batch| (batch.members.clone(), batch.blobs.clone())).collect();
            first_batch + places.end
        };
        page.next = (next < end).then_some(next as u64);
        page
    }
}

//! The numbered manifests, and the tickets under which objects are written.
//!
//! A commit creates the manifest after the latest, and fails if another writer has created it. Nothing else orders
//! writers, so one that is paused holds nobody up.
//!
//! A writer first opens a *ticket* by a commit, and puts its number into the names of its objects. The commit that names
//! those closes the ticket, and is refused if the ticket is closed already. So **an object is garbage if its ticket is
//! closed and the latest manifest does not name it**, and it stays garbage for ever.

use crate::chain::{Stored, Tip, confirm};
use crate::manifest::{FORMAT, Holder, Manifest, TicketId, unix_s};
use crate::pack::Pack;
use crate::place::{DATA, LOG, Place};
use sluice_mapreduce::{ContentHash, Failure, Result};
use std::collections::HashSet;
use std::sync::Mutex;
use std::time::Duration;

/// Names count down from here, so that a sorted listing begins with the latest manifest.
const LAST_NUMBER: u64 = 9_999_999_999;
const DRAFT: &str = "draft";
/// Writers that keep meeting wait up to so long, for a random time.
const MAX_PAUSE: Duration = Duration::from_secs(2);

pub fn key_of(number: u64) -> String {
    format!("{LOG}/{:010}.{number}.json", LAST_NUMBER - number)
}

/// The number of the manifest that has this name in the log.
pub fn number_in(name: &str) -> Option<u64> {
    let number = name.split('.').nth(1)?.parse().ok().filter(|number| *number <= LAST_NUMBER)?;
    (key_of(number)[LOG.len() + 1..] == *name).then_some(number)
}

/// The latest manifest, if there is any.
pub fn latest(place: &Place) -> Result<Option<Manifest>> {
    Ok(Tip::find(place)?.map(|tip| tip.stored.manifest))
}

/// Creates a manifest, unless its number is taken.
fn create(place: &Place, mut manifest: Manifest) -> Result<Option<Stored>> {
    if let Err(rule) = manifest.check_invariants() {
        return Err(Failure::Fatal(format!("a commit would break the rule that {rule}")));
    }
    manifest.nonce = u64::from(rand::random::<u32>()) << 20 | u64::from(std::process::id());
    let draft = format!("{DATA}/{}-{:016x}.{DRAFT}", manifest.number, manifest.nonce);
    let stored = Stored::encode(place, manifest);
    let is_created = place.create(&key_of(stored.manifest.number), &draft, &stored.bytes)?;
    Ok(is_created.then_some(stored))
}

/// Creates the first manifest, unless there is one.
pub fn begin(place: &Place, manifest: Manifest) -> Result<bool> {
    let Some(first) = create(place, manifest)? else { return Ok(false) };
    confirm(place, &first).map(|()| true)
}

/// Applies a change to the latest manifest until it wins. If it returns `false`, it no longer applies, and there is no
/// commit. It sees the number that its manifest will have.
pub fn commit(
    place: &Place,
    mut change: impl FnMut(&mut Manifest) -> Result<bool>,
) -> Result<Option<Manifest>> {
    let mut pause = Duration::from_millis(1);
    loop {
        let lost = || Failure::Fatal(format!("{} has no manifest any more", place.show(LOG)));
        let tip = Tip::find(place)?.ok_or_else(lost)?;
        let latest = &tip.stored.manifest;
        let mut next = Manifest {
            format: FORMAT,
            number: latest.number + 1,
            previous: Some(tip.stored.hash()),
            ..latest.clone()
        };
        if !change(&mut next)? {
            return Ok(None);
        }
        // The cohort may have been copied here from a better storage.
        place.check_refuses(&key_of(latest.number), &tip.stored.bytes)?;
        if let Some(created) = create(place, next)? {
            tip.pass_to(place, &created)?;
            return Ok(Some(created.manifest));
        }
        std::thread::sleep(pause.mul_f64(rand::random()));
        pause = MAX_PAUSE.min(pause * 2);
    }
}

/// Tells of each name in [`DATA`] whether it is garbage, by this manifest and so by all later ones. What Sluice has not
/// written never is.
pub fn garbage_by(manifest: &Manifest) -> impl Fn(&str) -> bool + use<'_> {
    let packs = manifest.packs().into_iter();
    let named = HashSet::<_>::from_iter(packs.map(Pack::name));
    move |name| {
        let Some(number) = ticket_in(name).filter(|number| *number <= manifest.number) else {
            return false;
        };
        name.ends_with(DRAFT) || !manifest.tickets.contains_key(&number) && !named.contains(name)
    }
}

/// The ticket of the object that has this name. A draft has the number of its manifest instead.
pub fn ticket_in(name: &str) -> Option<TicketId> {
    let (ticket, rest) = name.split_once('-')?;
    let (nonce, extension) = rest.split_once('.')?;
    let is_ours = nonce.len() == 16
        && u64::from_str_radix(nonce, 16).is_ok()
        && [DRAFT, Pack::EXTENSION].contains(&extension);
    ticket.parse().ok().filter(|_| is_ours)
}

impl Holder {
    pub fn this_process() -> Holder {
        let boot = std::fs::read("/proc/sys/kernel/random/boot_id").ok();
        let namespace = std::fs::read_link("/proc/self/ns/pid").ok();
        let machine = match boot.zip(namespace) {
            Some(known) => ContentHash::of(format!("{known:?}").as_bytes()).id().0,
            None => rand::random(),
        };
        let process = std::process::id();
        Holder { unix_s: unix_s(), machine, process, start: start_of(process).unwrap_or(0) }
    }

    /// Whether this machine's process has ended.
    pub fn has_ended(&self) -> bool {
        start_of(self.process) != Some(self.start)
    }
}

/// See [`Holder::start`].
fn start_of(process: u32) -> Option<u64> {
    const FIELD_AFTER_NAME: usize = 19;
    let status = std::fs::read(format!("/proc/{process}/stat")).ok()?;
    let status = String::from_utf8_lossy(&status);
    let (_, fields) = status.rsplit_once(") ")?;
    fields.split(' ').nth(FIELD_AFTER_NAME)?.parse().ok()
}

/// An open ticket. If it is dropped without a commit, its objects are deleted.
pub struct Ticket<'a> {
    pub place: &'a Place,
    pub id: TicketId,
    written: Mutex<Vec<String>>,
    state: State,
}

#[derive(PartialEq)]
enum State {
    Open,
    /// A commit has failed, and may take effect yet.
    InDoubt,
    Closed,
}

impl<'a> Ticket<'a> {
    /// Opens one, by a commit that makes a further change. There is none if that no longer applies.
    pub fn open(
        place: &'a Place,
        mut change: impl FnMut(&mut Manifest) -> Result<bool>,
    ) -> Result<Option<Ticket<'a>>> {
        let holder = Holder::this_process();
        let opened = commit(place, |next| {
            next.tickets.insert(next.number, holder);
            change(next)
        })?;
        let ticket = |opened: Manifest| Ticket {
            place,
            id: opened.number,
            written: Mutex::default(),
            state: State::Open,
        };
        Ok(opened.map(ticket))
    }

    /// That of the objects which the first manifest names. No manifest has it.
    pub fn first(place: &'a Place) -> Ticket<'a> {
        Ticket { place, id: 0, written: Mutex::default(), state: State::Closed }
    }

    /// Must precede the writing of each object.
    pub fn note(&self, key: &str) {
        self.written.lock().expect("a push does not panic").push(key.into());
    }

    /// Says whether the change was made. It is not if the ticket has been closed, or the change no longer applies.
    pub fn commit(
        mut self,
        mut change: impl FnMut(&Ticket<'a>, &mut Manifest) -> Result<bool>,
    ) -> Result<bool> {
        let mut is_sent = false;
        let committed = commit(self.place, |next| {
            // This is called again only once another writer's manifest has taken the place of the last try.
            is_sent = false;
            is_sent = next.tickets.remove(&self.id).is_some() && change(&self, next)?;
            Ok(is_sent)
        });
        match &committed {
            Ok(Some(manifest)) => {
                self.state = State::Closed;
                self.delete_garbage(manifest);
            }
            Err(_) if is_sent => self.state = State::InDoubt,
            Ok(None) | Err(_) => {}
        }
        committed.map(|manifest| manifest.is_some())
    }

    /// Deletes what the tries before a commit have written. A sweep does so if this fails.
    fn delete_garbage(&self, manifest: &Manifest) {
        let is_garbage = garbage_by(manifest);
        let mut keys = self.written.lock().expect("a push does not panic").clone();
        keys.retain(|key| is_garbage(&key[DATA.len() + 1..]));
        _ = self.place.erase(self.id, &keys);
    }
}

impl Drop for Ticket<'_> {
    fn drop(&mut self) {
        if self.state == State::Open {
            // These go first, since the disk may be too full for a manifest.
            _ = self.written.get_mut().map(|keys| self.place.erase(self.id, keys));
            _ = commit(self.place, |next| Ok(next.tickets.remove(&self.id).is_some()));
        }
    }
}

//! The records of reads whose mates were not in their split. A cohort store keeps those that are still open when their
//! file has been mapped, so this is a stored format.

use super::{Template, unkept};
use crate::pileup::{Allele, Pileup, Strands, encode_strands};
use crate::window::{Key, Window, undecodable};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Result;
use sluice_mapreduce::cohort::EmitRecord;
use std::ops::Range;

/// What a read says of one window. A record's value is any number of these in a row.
#[derive(PartialEq, Serialize, Deserialize)]
pub(super) struct Claim<'a> {
    pub standing: Standing,
    pub is_later: bool,
    /// It has counted these offsets itself.
    pub kept: Range<u16>,
    /// Its offer counts at those of these offsets that no mate keeps.
    pub offered: Range<u16>,
    #[serde(borrow)]
    pub offer: Offer<'a>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Standing {
    /// Any namesake on the other side that is left without a couple is its mate.
    Single,
    /// The same, unless one has this template too.
    Coupled(Template),
    /// It has met the other read of its couple, so its offer counts.
    Met,
}

/// A read's counts, at its offered offsets and perhaps at others.
#[derive(Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Offer<'a> {
    pub pileup: &'a [u8],
    pub long_indels: Vec<(Allele, Strands)>,
}

impl Claim<'_> {
    pub fn append_to(&self, value: &mut Vec<u8>) {
        *value = postcard::to_extend(self, std::mem::take(value)).expect("a vector can grow");
    }
}

fn parse(mut value: &[u8]) -> Result<Vec<Claim<'_>>> {
    let mut claims = Vec::new();
    while !value.is_empty() {
        let claim;
        (claim, value) = postcard::take_from_bytes(value).map_err(|_| undecodable())?;
        claims.push(claim);
    }
    Ok(claims)
}

/// Lets the couples among some namesakes meet. This may be done to any part of their claims, any number of times.
fn couple(mut claims: Vec<Claim<'_>>) -> Vec<Claim<'_>> {
    claims.sort_by_key(|claim| (claim.standing, claim.is_later));
    for alike in claims.chunk_by_mut(|one, next| one.standing == next.standing) {
        if !matches!(alike[0].standing, Standing::Coupled(_)) {
            continue;
        }
        let (earlier, later) = alike.split_at_mut(alike.partition_point(|claim| !claim.is_later));
        for (earlier, later) in earlier.iter_mut().zip(later) {
            earlier.offered = unkept(&earlier.offered, &later.kept);
            later.offered = unkept(&later.offered, &earlier.kept);
            for claim in [earlier, later] {
                claim.standing = Standing::Met;
                claim.kept = 0..0;
            }
        }
    }
    claims.retain(|claim| claim.standing != Standing::Met || !claim.offered.is_empty());
    claims
}

/// Makes a record of claims smaller. That of a couple mostly becomes empty.
pub fn compact(value: &mut Vec<u8>) -> Result<()> {
    let mut smaller = Vec::new();
    couple(parse(value)?).iter().for_each(|claim| claim.append_to(&mut smaller));
    *value = smaller;
    Ok(())
}

/// The part of a record of claims that concerns these offsets.
pub fn share(value: &[u8], offsets: &Range<u16>) -> Result<Vec<u8>> {
    let within = |range: &Range<u16>| {
        let range = range.start.max(offsets.start)..range.end.min(offsets.end);
        if range.is_empty() { 0..0 } else { range }
    };
    let mut share = Vec::new();
    for mut claim in parse(value)? {
        claim.kept = within(&claim.kept);
        claim.offered = within(&claim.offered);
        if claim.offered.is_empty() {
            claim.offer = Offer::default();
        }
        // The other read of a couple must learn that this one exists.
        let is_coupled = matches!(claim.standing, Standing::Coupled(_)) && !offsets.is_empty();
        if is_coupled || !claim.kept.is_empty() || !claim.offered.is_empty() {
            claim.append_to(&mut share);
        }
    }
    Ok(share)
}

/// Takes all claims that a sample's reads of one name have on a window. Emits what they offer and no mate keeps, as
/// pileups and long indels of that sample.
pub fn settle(key: &[u8], value: &[u8], emit: &mut EmitRecord<'_>) -> Result<()> {
    let window = Window::parse(key)?;
    let sample = Key::unit_of_claims(key)?;
    let claims = couple(parse(value)?);
    let kept_by = [false, true].map(|is_later| all_kept(&claims, is_later));
    for claim in claims.iter().filter(|claim| !claim.offered.is_empty()) {
        let by_mates = match claim.standing {
            Standing::Met => &[][..],
            _ => &kept_by[usize::from(!claim.is_later)],
        };
        let Range { mut start, end } = claim.offered;
        for kept in by_mates.iter().chain([&(end..end)]) {
            let offsets = start..kept.start.min(end);
            if !offsets.is_empty() {
                claim.offer.emit_at(offsets, (window, sample), emit)?;
            }
            start = start.max(kept.end);
        }
    }
    Ok(())
}

/// The offsets that the reads on one side keep, ascending and apart.
fn all_kept(claims: &[Claim<'_>], is_later: bool) -> Vec<Range<u16>> {
    let side = claims.iter().filter(|claim| claim.is_later == is_later && !claim.kept.is_empty());
    let mut kept = Vec::from_iter(side.map(|claim| claim.kept.clone()));
    kept.sort_unstable_by_key(|offsets| offsets.start);
    kept.dedup_by(|next, last| {
        let joins = next.start <= last.end;
        if joins {
            last.end = last.end.max(next.end);
        }
        joins
    });
    kept
}

impl Offer<'_> {
    fn emit_at(
        &self,
        offsets: Range<u16>,
        (window, sample): (Window, &[u8]),
        emit: &mut EmitRecord<'_>,
    ) -> Result<()> {
        let mut key = Vec::new();
        let mut value = Vec::new();
        if !self.pileup.is_empty() {
            let mut whole = Pileup::default();
            whole.decode(self.pileup).ok_or_else(undecodable)?;
            let share = whole.divide(&[offsets.start, offsets.end]).nth(1);
            share.expect("two bounds make three shares").encode(&mut value);
            Key::write(window, None, sample, &mut key);
            emit(&key, &value)?;
        }
        for (allele, reads) in &self.long_indels {
            if offsets.contains(&allele.offset) {
                Key::write(window, Some(allele), sample, &mut key);
                encode_strands(*reads, &mut value);
                emit(&key, &value)?;
            }
        }
        Ok(())
    }
}

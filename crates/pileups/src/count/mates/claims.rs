//! What reads say of the positions that concern their mates. A cohort store keeps these records, so this is a stored format.

use crate::pileup::{Allele, Pileup, Strands, encode_strands};
use crate::window::{Key, Window, undecodable};
use serde::{Deserialize, Serialize};
use sluice_mapreduce::Result;
use sluice_mapreduce::cohort::EmitRecord;
use std::ops::Range;

/// What a read says of some positions of a window. A record's value is any number of these in a row.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim<'a> {
    pub is_later: bool,
    pub offsets: Range<u16>,
    /// What counts there unless a mate does, if the positions are in its mate's half. Otherwise it has counted them itself.
    #[serde(borrow)]
    pub offer: Option<Offer<'a>>,
}

/// A read's counts, at its offered offsets and perhaps at others.
#[derive(Clone, Serialize, Deserialize)]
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

/// Takes out of each offer what a mate keeps. No later claim could bring that back, so this may be done to any part of
/// a name's claims, any number of times.
fn trim(claims: Vec<Claim<'_>>) -> Vec<Claim<'_>> {
    let (mut trimmed, offers): (Vec<_>, Vec<_>) =
        claims.into_iter().partition(|claim| claim.offer.is_none());
    trimmed.sort_unstable_by_key(|kept| (kept.is_later, kept.offsets.start));
    trimmed.dedup_by(|next, kept| {
        let joins = next.is_later == kept.is_later && next.offsets.start <= kept.offsets.end;
        if joins {
            kept.offsets.end = kept.offsets.end.max(next.offsets.end);
        }
        joins
    });
    let mut unkept = Vec::new();
    for Claim { is_later, offsets: Range { mut start, end }, offer } in offers {
        let by_mates = trimmed.iter().filter(|kept| kept.is_later != is_later);
        for kept in by_mates.map(|kept| &kept.offsets).chain([&(end..end)]) {
            let offsets = start..kept.start.min(end);
            if !offsets.is_empty() {
                unkept.push(Claim { is_later, offsets, offer: offer.clone() });
            }
            start = start.max(kept.end);
        }
    }
    trimmed.extend(unkept);
    trimmed
}

/// Makes a record of claims smaller.
pub fn compact(value: &mut Vec<u8>) -> Result<()> {
    let mut smaller = Vec::new();
    trim(parse(value)?).iter().for_each(|claim| claim.append_to(&mut smaller));
    *value = smaller;
    Ok(())
}

/// The part of a record of claims that concerns these offsets.
pub fn share(value: &[u8], offsets: &Range<u16>) -> Result<Vec<u8>> {
    let mut share = Vec::new();
    for mut claim in parse(value)? {
        claim.offsets = claim.offsets.start.max(offsets.start)..claim.offsets.end.min(offsets.end);
        if !claim.offsets.is_empty() {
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
    for Claim { offsets, offer, .. } in trim(parse(value)?) {
        if let Some(offer) = offer {
            offer.emit_at(offsets, (window, sample), emit)?;
        }
    }
    Ok(())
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

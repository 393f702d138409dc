//! The records of the broadcast. Each is the alleles of one [batch](crate::rows::Batch).
//!
//! A batch's key is its window and its number there. An answer's key is that of its batch, and then
//! the sample's name.

use super::allele_list::{self, AlleleList};
use crate::pileup::Allele;
use crate::window::{LetterReader, Window, WindowLetters, undecodable};
use sluice_mapreduce::{Append, Result};

/// Appends the batch that has this number in its window.
pub fn append(
    letters: &WindowLetters,
    number: u64,
    alleles: &[Allele],
    out: &mut dyn Append,
) -> Result<()> {
    // The number takes one byte if it can, and no key is a prefix of another.
    let (mut key, mut value) = (letters.window.key().to_vec(), Vec::new());
    key.push(number.min(0xff) as u8);
    if number >= 0xff {
        key.extend(number.to_be_bytes());
    }
    let mut list = AlleleList::from_iter(alleles.iter().map(|allele| (allele.clone(), 1)));
    allele_list::encode(&mut list, 1, &letters.letters, &mut value);
    out.append(&key, &value)
}

/// A batch, as it was broadcast.
pub struct Question {
    pub key: Vec<u8>,
    pub letters: WindowLetters,
    pub alleles: Vec<Allele>,
}

impl Question {
    pub fn decode(reader: &LetterReader<'_>, key: &[u8], value: &[u8]) -> Result<Question> {
        let (letters, mut list) = (reader.read(Window::parse(key)?)?, Vec::new());
        allele_list::decode(value, 1, &letters.letters, true, &mut list).ok_or_else(undecodable)?;
        let alleles = list.into_iter().map(|(allele, _)| allele).collect();
        Ok(Question { key: key.to_vec(), letters, alleles })
    }
}

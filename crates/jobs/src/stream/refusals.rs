//! Telling a program's report of a write that had no room from a quotation of the same words.
//!
//! The words may be in the command, in a shipped script, or in the input, which may be a log. A report
//! has a word of its own before them, as in `cat: write error: No space left on device`. It is heeded unless
//! the program could have quoted that word too.

use std::collections::BTreeSet;

/// How programs report such a write. Some begin with a capital, and some do not.
const REFUSALS: [&str; 2] = ["o space left on device", "isk quota exceeded"];
/// What the C library and the common languages put just before the text of an error.
const SEPARATORS: [&[u8]; 3] = [b": ", b"] ", b"("];
const OF_A_SHELL: [&[u8]; 2] = [b": echo: write error: ", b": printf: write error: "];
/// The word before a refusal is looked for in so many bytes, and only its end is compared.
const LEAD_BYTES: usize = 64;
const WORD_BYTES: usize = 16;
const MAX_WORDS: usize = 10_000;

/// The refusals that a program has been given to read.
#[derive(Clone, Default)]
pub struct Quotable {
    /// The word before each.
    words: BTreeSet<Vec<u8>>,
    /// One had none, so that any word may come before its quotation. Or there were too many.
    has_any_word: bool,
    /// A shell's report of its own write is then judged by whether the script has tested it.
    are_shells_watched: bool,
}

impl Quotable {
    pub fn new(are_shells_watched: bool) -> Quotable {
        Quotable { are_shells_watched, ..Quotable::default() }
    }

    /// Takes in some whole lines.
    pub fn add(&mut self, text: &[u8]) {
        for lead in leads(text, 0) {
            let word = last_word(lead);
            self.has_any_word |= word.is_empty() || self.words.len() >= MAX_WORDS;
            if self.has_any_word {
                return;
            }
            self.words.insert(word);
        }
    }

    /// Whether standard error has a refusal that is no quotation, and that ends after `seen_bytes`.
    pub fn is_reported_in(&self, stderr: &[u8], seen_bytes: usize) -> bool {
        let is_report = |lead: &[u8]| match SEPARATORS.iter().any(|it| lead.ends_with(it)) {
            true => !self.words.contains(&last_word(lead)),
            false => self.words.is_empty(),
        };
        let is_judged = |lead: &[u8]| {
            self.are_shells_watched && OF_A_SHELL.iter().any(|words| lead.ends_with(words))
        };
        !self.has_any_word
            && leads(stderr, seen_bytes).any(|lead| is_report(lead) && !is_judged(lead))
    }
}

/// What comes before each refusal that ends after `from`, in its line and its field.
fn leads(text: &[u8], from: usize) -> impl Iterator<Item = &[u8]> {
    REFUSALS.iter().flat_map(move |words| {
        let found = memchr::memmem::find_iter(text, words.as_bytes());
        found.filter(move |at| at + words.len() > from).map(|at| {
            let lead = &text[at.saturating_sub(LEAD_BYTES)..at.saturating_sub(1)];
            &lead[memchr::memrchr2(b'\n', b'\t', lead).map_or(0, |at| at + 1)..]
        })
    })
}

fn last_word(lead: &[u8]) -> Vec<u8> {
    let mut words = lead.rsplit(|byte| !byte.is_ascii_alphanumeric());
    let word = words.find(|it| !it.is_empty()).unwrap_or_default();
    word[word.len().saturating_sub(WORD_BYTES)..].to_ascii_lowercase()
}

//! Reads the files of `--alleles-file` and `--exclude-alleles-file`: a VCF, a BCF, or a table.
//!
//! An allele is matched as it is spelt, less the letters that its `REF` and `ALT` share. Only those in the question's
//! regions are held, in 16 bytes each.

use super::assembly::Sample;
use super::listed_indels::{OtherSpellings, may_reach};
use crate::sites::{change, for_each_published_row};
use rustc_hash::FxHashMap;
use sluice_mapreduce::{Failure, Holders, Result, disk, is_standard_input, open_argument};
use sluice_pileups::pileup::Change;
use sluice_pileups::selection::plain_name;
use sluice_pileups::selection::{
    BYTE_ORDER_MARK, CONTIG, OR_SKIP, Regions, TableColumn, TableRow, TableShape, at_line,
    is_in_order, open_text, read_wider_table, title_letters, unknown_contig, unreadable,
};
use smallvec::SmallVec;
use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

const LETTERS: &[u8; 8] = b"ACGTNNNN";
const COLUMNS: [TableColumn; 4] =
    [CONTIG, &["pos", "position"], &["ref", "reference"], &["alt", "alternate", "alternative"]];
const TABLE: TableShape<'static> = TableShape {
    columns: &COLUMNS,
    remarks: &[&[], &["bp", "1based"]],
    counts_from: None,
    has_samples: false,
    may_be_at: |title, place| is_in_order(&COLUMNS, title, place),
    explains_itself: |cells| matches!(cells, [_, _, old, new, ..] if are_bases(old) && are_bases(new)),
};

#[derive(Default, PartialEq, clap::Args)]
pub struct AlleleFiles {
    /// Only the rows of the alleles in this file, which is a VCF, a BCF, or a table of CHROM, POS,
    /// REF and ALT
    #[arg(long, value_name = "FILE")]
    alleles_file: Option<PathBuf>,

    /// Leave out the rows of the alleles in such a file
    #[arg(long, value_name = "FILE")]
    exclude_alleles_file: Option<PathBuf>,
}

/// An allele of a file.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Entry {
    pub contig: u32,
    /// Counts from 0.
    pub position: u32,
    pub code: u64,
}

impl Entry {
    pub fn place(&self) -> (u32, u32) {
        (self.contig, self.position)
    }
}

/// What both files come to.
pub struct Listed {
    /// Whether only these alleles are meant, or else all others.
    pub keeps: bool,
    /// In ascending order.
    pub entries: Vec<Entry>,
    /// Those of them that are only [other spellings](OtherSpellings) of a file's indels, in the same order.
    pub unwritten: Vec<Entry>,
}

/// Stands for an allele among those at its position, whose `REF` begins with this letter. An insertion is a hash of
/// 59 bits, and any other allele is a small number.
pub fn code_of(letter: u8, change: &Change) -> u64 {
    let (kind, detail) = match change {
        Change::Snv(base) => (0, u64::from(*base)),
        Change::Deletion(length) => (1, u64::from(*length)),
        Change::Insertion(letters) => (2, xxhash_rust::xxh3::xxh3_64(letters)),
    };
    let letter = LETTERS.iter().position(|own| *own == letter).unwrap_or(4);
    detail << 5 | kind << 3 | letter as u64
}

/// The letter that a code was made with.
pub fn letter_of(code: u64) -> u8 {
    LETTERS[code as usize % 8]
}

fn are_bases(text: &str) -> bool {
    !text.is_empty() && text.bytes().all(|letter| b"ACGTNacgtn".contains(&letter))
}

impl AlleleFiles {
    pub fn paths(&self) -> impl Iterator<Item = &PathBuf> {
        self.alleles_file.iter().chain(&self.exclude_alleles_file)
    }

    pub fn are_to_keep(&self) -> bool {
        self.alleles_file.is_some()
    }

    pub fn are_given(&self) -> bool {
        self.paths().next().is_some()
    }

    /// Reads what they have in some regions, or else everywhere.
    pub fn read(
        &self,
        holders: &mut dyn Holders,
        (lengths, contigs): (&[(&str, u64)], &FxHashMap<&str, u32>),
        regions: Option<&Regions>,
        skips_unknown: bool,
        others: Option<&OtherSpellings>,
    ) -> Result<Option<Listed>> {
        let spellings = contigs.keys().map(|name| (plain_name(name), *name)).collect();
        let reader = Reader { contigs, lengths, spellings, regions, skips_unknown, others };
        let mut read = |path: &Option<PathBuf>, copy: &str| {
            let copy = holders.scratch().join(copy);
            path.as_deref().map(|path| reader.read(path, &copy, holders)).transpose()
        };
        let kept = read(&self.alleles_file, "piped-alleles")?;
        Ok(match (kept, read(&self.exclude_alleles_file, "piped-excluded-alleles")?) {
            (None, excluded) => excluded.map(|listed| Listed { keeps: false, ..listed }),
            (Some(mut kept), excluded) => {
                let excluded = excluded.map(|listed| listed.entries).unwrap_or_default();
                kept.entries.retain(|entry| excluded.binary_search(entry).is_err());
                Some(kept)
            }
        })
    }
}

struct Reader<'a> {
    contigs: &'a FxHashMap<&'a str, u32>,
    lengths: &'a [(&'a str, u64)],
    /// Their names by their [plain](plain_name) ones.
    spellings: FxHashMap<String, &'a str>,
    regions: Option<&'a Regions>,
    skips_unknown: bool,
    others: Option<&'a OtherSpellings>,
}

/// What one line has.
#[derive(Default)]
struct Line {
    entries: SmallVec<[Entry; 1]>,
    /// Those that are indels, if their other spellings are meant too.
    indels: Vec<(Entry, Change)>,
    is_on_unknown_contig: bool,
    /// Whether one of its alleles changes several bases, as no row does.
    is_complex: bool,
    /// Whether it names no change of bases, as with `<DEL>` or a dot.
    is_symbolic: bool,
}

impl Reader<'_> {
    fn read(&self, path: &Path, copy: &Path, holders: &mut dyn Holders) -> Result<Listed> {
        let (mut entries, mut lines, mut unknown, mut complex) = (Vec::new(), 0u64, 0, 0);
        let (mut sample, mut symbolic) = (Sample::default(), 0);
        let is_meant = |entry: &Entry| {
            self.regions.is_none_or(|all| all.contains(entry.contig, entry.position.into()))
        };
        let mut indels = Vec::new();
        self.for_each_line(&rereadable(path, copy)?, |line| {
            indels.extend(
                line.indels.into_iter().filter(|(entry, _)| may_reach(self.regions, entry)),
            );
            line.entries.iter().for_each(|entry| sample.offer(*entry));
            entries.extend(line.entries.into_iter().filter(is_meant));
            lines += 1;
            unknown += u64::from(line.is_on_unknown_contig);
            complex += u64::from(line.is_complex);
            symbolic += u64::from(line.is_symbolic);
        })?;
        let file = path.display();
        if lines == 0 {
            holders.warn(&format!("{file} lists no allele"));
        } else if unknown == lines {
            return Err(Failure::Input(format!(
                "{file}: the reference has none of its contigs; spell them as it does"
            )));
        } else if unknown > 0 {
            holders
                .warn(&format!("{file}: {unknown} lines are on contigs that the reference lacks"));
        }
        if complex > 0 {
            holders.warn(&format!(
                "{file}: {complex} lines change several bases at once, and so match no row; use \
                 bcftools norm --atomize"
            ));
        }
        if symbolic > 0 {
            holders.warn(&format!(
                "{file}: {symbolic} lines have a symbolic allele or none, and so match no row"
            ));
        }
        sample.check(holders, path, self.lengths)?;
        entries.sort_unstable();
        entries.dedup();
        let mut unwritten = match self.others {
            Some(others) if !indels.is_empty() => others.of(holders, indels, self.lengths)?,
            _ => Vec::new(),
        };
        unwritten.retain(|entry| is_meant(entry) && entries.binary_search(entry).is_err());
        entries.extend(&unwritten);
        entries.sort_unstable();
        Ok(Listed { keeps: true, entries, unwritten })
    }

    fn for_each_line(&self, path: &Path, mut visit: impl FnMut(Line)) -> Result<()> {
        let mut start = Vec::new();
        open_text(path)?.take(32).read_to_end(&mut start).map_err(unreadable(path))?;
        let start = start.strip_prefix(BYTE_ORDER_MARK.as_bytes()).unwrap_or(&start);
        let leads = ["##fileformat=VCF", "#CHROM\tPOS\tID\tREF\tALT", "BCF\x02"];
        if leads.iter().any(|lead| start.starts_with(lead.as_bytes())) {
            return for_each_published_row(path, |row| {
                let line = self.parse(row.contig, row.position, row.reference, row.alternatives);
                line.map(&mut visit).map_err(|why| row.number.refuse(path, &why))
            });
        }
        let table = read_wider_table(path, &TABLE, &[], |row| {
            let (own @ [contig, position, old, new], rest) = cells_of(row).ok_or(
                "expected CHROM, POS, REF and ALT, as four columns or as CHROM:POS:REF:ALT",
            )?;
            let position = position.parse().map_err(|_| "POS is not a position, counted from 1")?;
            let line = self.parse(contig, position, old, new)?;
            Ok(Some((line, further_allele(own, rest).map(String::from))))
        })?;
        if let Some(title) = further_title(&table.titles) {
            return Err(Failure::Input(format!(
                "{}: the column {title:?} may have further alleles; give each a line of its own, or \
                 give that column another title",
                path.display()
            )));
        }
        // A title says what else a column has.
        let has_untitled_cells = table.titles.len() <= COLUMNS.len();
        for (number, (line, further)) in table.rows {
            if let Some(other) = further.filter(|_| has_untitled_cells) {
                let why = format!(
                    "{other} is a further allele; give each a line of its own. If it is a remark, \
                     give the table titles, or remove that column"
                );
                return Err(at_line(path, number, &why));
            }
            visit(line);
        }
        Ok(())
    }

    /// `position` counts from 1, and `alternatives` have commas between them.
    fn parse(
        &self,
        contig: &str,
        position: u32,
        reference: &str,
        alternatives: &str,
    ) -> std::result::Result<Line, String> {
        let unanchored =
            "REF and ALT must be bases, and an indel has the base before it, as in a VCF";
        if !reference.bytes().all(|letter| letter.is_ascii_alphabetic()) || reference.is_empty() {
            return Err(unanchored.into());
        }
        let mut line = Line::default();
        let Some(&number) = self.contigs.get(contig) else {
            return match self.spellings.get(&plain_name(contig)) {
                Some(name) => Err(format!("{}, such as {name}", unknown_contig(contig))),
                None if !self.skips_unknown => {
                    Err(format!("{}, {OR_SKIP}", unknown_contig(contig)))
                }
                None => Ok(Line { is_on_unknown_contig: true, ..line }),
            };
        };
        let old = normalized(reference);
        for alternative in alternatives.split(',').map(str::trim).filter(|_| position > 0) {
            let is_symbolic = matches!(alternative, "." | "*")
                || alternative.contains('<') && alternative.contains('>')
                || alternative.contains(['[', ']']) && alternative.contains(':')
                || alternative.starts_with('.') != alternative.ends_with('.');
            if is_symbolic {
                continue;
            } else if !are_bases(alternative) {
                return Err(unanchored.into());
            }
            let new = normalized(alternative);
            let shared = old.iter().zip(&new).take_while(|(old, new)| old == new).count();
            let trimmed =
                |skipped: usize| Some((skipped, change(old.get(skipped..)?, new.get(skipped..)?)?));
            let Some((skipped, change)) = (0..=shared).find_map(trimmed) else {
                line.is_complex |= old != new;
                continue;
            };
            let position = (position - 1).saturating_add(skipped as u32);
            let entry = Entry { contig: number, position, code: code_of(old[skipped], &change) };
            line.entries.push(entry);
            if self.others.is_some() && !matches!(change, Change::Snv(_)) {
                line.indels.push((entry, change));
            }
        }
        line.is_symbolic = line.entries.is_empty() && !line.is_complex;
        Ok(line)
    }
}

/// Letters as rows have them.
fn normalized(letters: &str) -> SmallVec<[u8; 16]> {
    let capitals = letters.bytes().map(|letter| letter.to_ascii_uppercase());
    capitals.map(|letter| if b"ACGT".contains(&letter) { letter } else { b'N' }).collect()
}

/// The `CHROM`, `POS`, `REF` and `ALT` of a table's row, and the cells that follow them.
fn cells_of(row: TableRow<'_>) -> Option<([&str; 4], &[&str])> {
    let is_number = |cell: &str| cell.parse::<u64>().is_ok();
    match row {
        TableRow::Titled(cells) => {
            let (own, rest) = cells.split_first_chunk()?;
            (!own.contains(&"")).then_some((*own, rest))
        }
        // The rows of a VCF without its header.
        TableRow::Plain(&[contig, position, id, old, new, ref rest @ ..])
            if is_number(position)
                && (!are_bases(id) || id == "NA")
                && !is_number(id)
                && id != "-" =>
        {
            Some(([contig, position, old, new], rest))
        }
        TableRow::Plain(&[contig, position, old, new, ref rest @ ..])
            if is_number(position) && !is_number(old) =>
        {
            Some(([contig, position, old, new], rest))
        }
        TableRow::Plain(cells) => {
            let (first, rest) = cells.split_first()?;
            Some((super::alleles::fields_of(first)?, rest))
        }
    }
}

/// Another allele in the cells that follow a row's own: as one word, as further columns, or as just an `ALT`. It may be
/// meant, or be an annotation.
fn further_allele<'c>([_, position, old, new]: [&str; 4], rest: &[&'c str]) -> Option<&'c str> {
    let is_listed = |alt: &str| new.split(',').any(|known| known.trim().eq_ignore_ascii_case(alt));
    let is_another = |[its_position, its_old, its_new]: [&str; 3]| {
        let is_own = its_position == position
            && its_old.eq_ignore_ascii_case(old)
            && its_new.split(',').all(is_listed);
        its_position.parse::<u32>().is_ok() && are_bases(its_old) && !is_own
    };
    let in_word = |word: &&str| {
        super::alleles::fields_of(word).is_some_and(|[_, fields @ ..]| is_another(fields))
    };
    let in_columns =
        |cells: &&[&str]| are_bases(cells[2]) && is_another([cells[0], cells[1], cells[2]]);
    let has_only_bases = |word: &str| are_bases(word) && !word.contains(['N', 'n']);
    // An indel begins as REF does. So most words that only have the letters of bases are none, such as the gene CAT.
    let is_an_alt = |word: &&str| {
        let fits = || {
            word.len() == old.len()
                || word.get(..1).zip(old.get(..1)).is_some_and(|(a, b)| a.eq_ignore_ascii_case(b))
        };
        fits() && !is_listed(word) && !word.eq_ignore_ascii_case(old)
    };
    let words_of = |cell: &'c str| cell.split([',', '/', ';']).map(str::trim);
    let alt_in = |cell: &&'c str| {
        words_of(cell).find(is_an_alt).filter(|_| words_of(cell).all(has_only_bases))
    };
    let whole = rest.iter().copied().flat_map(words_of).find(in_word);
    let spread = || rest.windows(3).find(in_columns).map(|cells| cells[0]);
    whole.or_else(spread).or_else(|| rest.iter().find_map(alt_in))
}

/// A second title for `ALT`, such as `ALT2` or `other alt`.
fn further_title(titles: &[String]) -> Option<&String> {
    let is_of_alt = |title: &&String| {
        let mut name = title_letters(title);
        for part in ["2nd", "3rd", "secondary", "second", "third", "other", "further", "allele"] {
            name = name.replace(part, "");
        }
        COLUMNS[3].contains(&name.trim_end_matches(|sign| matches!(sign, '0'..='9' | 'b' | 's')))
    };
    let is_own = |title: &&String| COLUMNS[3].contains(&title_letters(title).as_str());
    let own = titles.iter().find(is_own)?;
    titles.iter().filter(is_of_alt).find(|title| *title != own)
}

/// The path of a file that can be opened twice. A pipe is given a `copy`, which also serves if the question is asked
/// again, as a cohort in a folder may do. The pipe would be empty by then.
fn rereadable(path: &Path, copy: &Path) -> Result<PathBuf> {
    if !is_standard_input(path) && path.metadata().map_err(unreadable(path))?.is_file() {
        return Ok(path.into());
    }
    if !copy.exists() {
        let mut source = open_argument(path).map_err(unreadable(path))?;
        let mut file = File::create(copy).map_err(disk(copy))?;
        io::copy(&mut source, &mut file).map_err(unreadable(path))?;
    }
    Ok(copy.into())
}

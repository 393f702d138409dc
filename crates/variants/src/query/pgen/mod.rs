//! `--format pgen`: the genotypes as the three files of PLINK 2.
//!
//! The holders make each row's [`record`] and its line of the `.pvar`, so a rare allele crosses the switch in a few
//! bytes. A store's holders take the genotypes from its index of calls, unless a filter needs the counts of `0/0` calls.
//! A `.pgen` begins with the length of every record, so it is the client that puts the files together.

mod record;
mod x_parts;

use super::client::no_first_part;
use super::mistake;
use super::piece::Piece;
use super::plan::Plan;
use super::series::{for_each_in, write_item};
use crate::output::{AlleleCount, Frequencies, Row};
use rayon::iter::ParallelIterator;
use rayon::slice::ParallelSlice;
use serde::{Deserialize, Serialize};
use sluice_mapreduce::{Answer, Failure, Holders, Layout, OutputFormat, Result, Threshold, disk};
use sluice_pileups::selection::checksum;
use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::path::{Path, PathBuf};
use x_parts::XPart;

const NAMES: [&str; 3] = ["variants.pgen", "variants.pvar", "variants.psam"];
/// The form whose records have any length.
const MAGIC: [u8; 3] = [0x6c, 0x1b, 0x10];
/// The header has an offset for each so many rows.
const BLOCK_ROWS: usize = 1 << 16;
const MAX_ROWS: usize = (1 << 31) - 3;
/// In the header: each record's type takes a byte, and every `REF` is that of the reference.
const TYPES_OF_EIGHT_BITS: u8 = 4;
const KNOWN_REFERENCE: u8 = 1 << 6;
/// Longer alleles are not spelt out in an ID, since plink2 limits its length.
const MAX_ID_LETTERS: usize = 1000;
/// One thread compresses so many rows that come from the index of calls.
const ROWS_PER_STRETCH: Threshold<usize> = Threshold::new(128, 3);

/// A stretch of each file.
#[derive(Default, Serialize, Deserialize)]
struct Stretch {
    /// That of all its rows.
    part: XPart,
    /// Each record's type and length.
    index: Vec<(u8, u32)>,
    #[serde(with = "super::series::bytes")]
    records: Vec<u8>,
    #[serde(with = "super::series::bytes")]
    variants: Vec<u8>,
    /// Only the first has any.
    samples: Vec<(String, Option<u8>)>,
}

/// Writes a part's stretches.
pub fn answer(piece: &Piece<'_>, out: &mut dyn Write) -> io::Result<()> {
    if let Some(preamble) = &piece.preamble {
        write_item(&heading(piece, preamble)?, out)?;
    }
    let plan = piece.plan;
    if let Some(view) = piece.with_calls {
        let picks = plan.samples.places();
        let of_row = |row: Row<'_>, of_all: &[u8]| {
            let picked =
                picks.as_ref().map(|picks| picks.iter().map(|place| of_all.get(*place).copied()));
            let picked = picked
                .map(|codes| Option::<Vec<u8>>::from_iter(codes).ok_or_else(not_the_jobs_samples));
            let mut stretch = Stretch { part: XPart::of(&row), ..Stretch::default() };
            stretch
                .push(plan, row, picked.transpose()?.as_deref().unwrap_or(of_all))
                .map(|()| stretch)
        };
        return view.for_dosages(&plan.places, of_row, |rows| {
            let written = rows.par_chunks(ROWS_PER_STRETCH.get()).map(Stretch::all_written);
            written
                .collect::<io::Result<Vec<_>>>()?
                .iter()
                .try_for_each(|bytes| out.write_all(bytes))
        });
    }
    piece.fold(
        |run| {
            let (mut stretches, mut codes) = (Vec::<Stretch>::new(), Vec::new());
            run.for_each_row(&mut |row| {
                codes.clear();
                codes.extend(row.called().map(AlleleCount::dosage));
                let part = XPart::of(&row);
                let same = stretches.pop_if(|last| last.part == part);
                let mut stretch = same.unwrap_or_else(|| Stretch { part, ..Stretch::default() });
                stretch.push(plan, row, &codes)?;
                stretches.push(stretch);
                Ok(())
            })?;
            Stretch::all_written(&stretches)
        },
        |written| out.write_all(&written),
    )
}

fn not_the_jobs_samples() -> io::Error {
    mistake("these are not the job's samples")
}

impl Stretch {
    fn push(&mut self, plan: &Plan, row: Row<'_>, codes: &[u8]) -> io::Result<()> {
        let before = self.records.len();
        let kind = record::append(codes, &mut self.records);
        self.index.push((kind, (self.records.len() - before) as u32));
        let suffixes = plan.frequencies.as_ref().map_or(&[][..], |groups| &groups.suffixes);
        let (id, counts) = (&id_of(&row)?, &plan.frequencies_of(&row));
        let contig = self.part.name().unwrap_or(row.contig);
        let row = Row { contig, id, frequencies: Frequencies { suffixes, counts }, ..row };
        row.without_samples().append(&mut self.variants, |text| text, |_| Ok(()))
    }

    fn join(all: &[Stretch]) -> Stretch {
        let mut joined = Stretch { part: all[0].part, ..Stretch::default() };
        for Stretch { index, records, variants, .. } in all {
            joined.index.extend(index);
            joined.records.extend(records);
            joined.variants.extend(variants);
        }
        joined
    }

    /// Some stretches as they are sent.
    fn all_written(all: &[Stretch]) -> io::Result<Vec<u8>> {
        let mut written = Vec::new();
        for alike in all.chunk_by(|one, next| one.part == next.part) {
            match alike {
                [one] => write_item(one, &mut written)?,
                several => write_item(&Stretch::join(several), &mut written)?,
            }
        }
        Ok(written)
    }
}

/// What comes before the rows.
fn heading(piece: &Piece<'_>, preamble: &str) -> io::Result<Stretch> {
    let (names, style) = piece.columns()?;
    if let Some(name) =
        names.iter().find(|name| **name == "0" || name.contains(char::is_whitespace))
    {
        return Err(mistake(format!(
            "PLINK cannot have a sample called {name:?}; leave it out, or rename it with a sample sheet"
        )));
    }
    let with_sex = |name: &str| {
        let code = match style.genotypes.as_ref().and_then(|table| table.listed_sex_of(name)) {
            Some("M") => Some(1),
            Some("F") => Some(2),
            _ => None,
        };
        (name.to_owned(), code)
    };
    let is_of_cells =
        |line: &&str| line.starts_with("##fileformat") || line.starts_with("##FORMAT");
    let mut text =
        String::from_iter(preamble.split_inclusive('\n').filter(|line| !is_of_cells(line)));
    text += &piece.plan.further_header();
    let mut variants = text.into_bytes();
    crate::output::titles(&[], &mut variants);
    Ok(Stretch {
        variants,
        samples: names.into_iter().map(with_sex).collect(),
        ..Stretch::default()
    })
}

/// A row's own ID, or else `CHROM:POS:REF:ALT`.
fn id_of(row: &Row<'_>) -> io::Result<Vec<u8>> {
    if !row.id.is_empty() {
        return Ok(row.id.into());
    }
    let mut alleles = [row.reference()?, row.allele()?].join(&b':');
    if alleles.len() > MAX_ID_LETTERS {
        alleles = format!("{:016x}", checksum(&alleles)).into();
    }
    Ok([format!("{}:{}:", row.contig, row.position).into(), alleles].concat())
}

/// Makes the files of the parts' answers.
pub fn assemble(holders: &dyn Holders, answers: &[PathBuf]) -> Result<Answer> {
    let scratch = holders.scratch();
    let [genotypes, variants, people] = NAMES.map(|name| scratch.join(name));
    let records = scratch.join("records");
    let create = |path: &Path| File::create(path).map(BufWriter::new).map_err(disk(path));
    let (mut record_file, mut variant_file) = (create(&records)?, create(&variants)?);
    let (mut types, mut lengths, mut samples) = (Vec::new(), Vec::new(), Vec::new());
    let mut write = |stretch: Stretch| {
        types.extend(stretch.index.iter().map(|(kind, _)| *kind));
        lengths.extend(stretch.index.iter().map(|(_, length)| *length));
        samples.extend(stretch.samples);
        record_file.write_all(&stretch.records).map_err(disk(&records))?;
        variant_file.write_all(&stretch.variants).map_err(disk(&variants))
    };
    let mut waiting = Vec::<Stretch>::new();
    for_each_in(answers, |stretch: Stretch| {
        waiting
            .extract_if(.., |held| !held.part.waits_for(stretch.part))
            .try_for_each(&mut write)?;
        if !stretch.part.waits_for(stretch.part) {
            return write(stretch);
        }
        waiting.push(stretch);
        Ok(())
    })?;
    waiting.into_iter().try_for_each(write)?;
    record_file.flush().map_err(disk(&records))?;
    variant_file.flush().map_err(disk(&variants))?;
    if samples.is_empty() {
        return Err(no_first_part());
    } else if !(1..=MAX_ROWS).contains(&types.len()) {
        return Err(Failure::Input(format!(
            "this answer has {} rows, and a .pgen has 1 to {MAX_ROWS}; ask for other regions or alleles",
            types.len()
        )));
    }

    let mut file = create(&genotypes)?;
    let written = write_header(&types, &lengths, samples.len(), &mut file)
        .and_then(|()| io::copy(&mut File::open(&records)?, &mut file))
        .and_then(|_| file.flush())
        .and_then(|()| std::fs::remove_file(&records));
    written.map_err(disk(&genotypes))?;
    // regenie needs the column of families, in which 0 stands for none.
    let line = |(name, sex): &(String, Option<u8>)| {
        format!("0\t{name}\t{}\n", sex.map_or("NA".into(), |code| code.to_string()))
    };
    let text = "#FID\tIID\tSEX\n".to_owned() + &String::from_iter(samples.iter().map(line));
    std::fs::write(&people, text).map_err(disk(&people))?;
    Ok(Answer { format: Box::new(PlinkFiles), parts: vec![genotypes, variants, people] })
}

/// Writes all of a `.pgen` that comes before its records, given their types and lengths.
fn write_header(
    types: &[u8],
    lengths: &[u32],
    samples: usize,
    out: &mut dyn Write,
) -> io::Result<()> {
    let width = record::bytes_for(lengths.iter().max().copied().unwrap_or(0).into());
    let mut start = MAGIC.to_vec();
    start.extend([types.len(), samples].into_iter().flat_map(|count| (count as u32).to_le_bytes()));
    start.push(KNOWN_REFERENCE | (TYPES_OF_EIGHT_BITS + width as u8 - 1));
    out.write_all(&start)?;
    let blocks = types.len().div_ceil(BLOCK_ROWS);
    let mut offset = (start.len() + 8 * blocks + (1 + width) * types.len()) as u64;
    for block in lengths.chunks(BLOCK_ROWS) {
        out.write_all(&offset.to_le_bytes())?;
        offset += block.iter().copied().map(u64::from).sum::<u64>();
    }
    for (types, lengths) in types.chunks(BLOCK_ROWS).zip(lengths.chunks(BLOCK_ROWS)) {
        out.write_all(types)?;
        lengths.iter().try_for_each(|length| out.write_all(&length.to_le_bytes()[..width]))?;
    }
    Ok(())
}

/// Each of its three parts is one of the files.
struct PlinkFiles;

impl OutputFormat for PlinkFiles {
    fn name(&self) -> String {
        "pgen".into()
    }

    fn layout(&self) -> Layout {
        Layout::Named(&NAMES)
    }

    fn is_verbatim(&self) -> bool {
        true
    }
}

#[cfg(test)]
#[test]
fn plink2_reads_every_kind_of_record_in_a_wide_file_and_in_a_long_one() {
    use rand::distr::{Distribution, weighted::WeightedIndex};
    use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};
    if !sluice_testing::has_tool("plink2 --version") {
        return;
    }
    let rng = &mut StdRng::seed_from_u64(1);
    for (samples, rows) in [(70_000, 300), (256, 2000), (1, 20), (33, BLOCK_ROWS + 5)] {
        let (mut types, mut lengths, mut records) = (Vec::new(), Vec::new(), Vec::new());
        let mut expected = vec![0x6c, 0x1b, 1];
        for _ in 0..rows {
            let weights = [(); 4].map(|()| *[1e-9, 1e-4, 0.003, 0.05, 1.0].choose(rng).unwrap());
            let odds = WeightedIndex::new(weights).unwrap();
            let codes = Vec::from_iter((0..samples).map(|_| odds.sample(rng) as u8));
            let before = records.len();
            types.push(record::append(&codes, &mut records));
            lengths.push((records.len() - before) as u32);
            let as_in_bed = |bits, code: &u8| bits << 2 | [3u8, 2, 0, 1][usize::from(*code)];
            expected.extend(codes.chunks(4).map(|four| four.iter().rfold(0, as_in_bed)));
        }
        let kinds = std::collections::BTreeSet::from_iter(types.iter().copied());
        assert!(samples == 1 || kinds.into_iter().eq([0, 1, 4, 6, 7]));
        let mut file = Vec::new();
        write_header(&types, &lengths, samples, &mut file).unwrap();
        let folder = tempfile::tempdir().unwrap();
        let write =
            |name: &str, content: &[u8]| std::fs::write(folder.path().join(name), content).unwrap();
        write("a.pgen", &[file, records].concat());
        let lines = (1..=rows).map(|row| format!("1\t{row}\tv{row}\tA\tC\n"));
        write(
            "a.pvar",
            format!("#CHROM\tPOS\tID\tREF\tALT\n{}", String::from_iter(lines)).as_bytes(),
        );
        let lines = (0..samples).map(|sample| format!("s{sample}\tNA\n"));
        write("a.psam", format!("#IID\tSEX\n{}", String::from_iter(lines)).as_bytes());
        let mut plink2 = std::process::Command::new("plink2");
        plink2.args("--pfile a --validate --make-bed --out b --threads 1 --memory 1000".split(' '));
        let done = plink2.current_dir(&folder).output().unwrap();
        assert!(done.status.success(), "{}", done.stderr.escape_ascii());
        assert!(
            std::fs::read(folder.path().join("b.bed")).unwrap() == expected,
            "{samples} samples"
        );
    }
}

//! Writes the summary of a range. A large range is divided into *pieces*, which threads sum side by side. No chunk has
//! more than one window, so the bytes do not depend on the pieces.

use super::file::{Manifest, RowsOf, Spool, Summary, Table, TableWriter};
use super::stray_shares::StrayShares;
use super::tally::{Detail, Side};
use super::update::Pass;
use crate::Variants;
use crate::output::preamble;
use sluice_mapreduce::cohort::Update;
use sluice_mapreduce::{KeyRange, PartitionContext, Result, Threshold, Workspace, unwritable};
use sluice_pileups::pileup::Sign;
use sluice_pileups::reference::{Contig, Reference};
use sluice_pileups::window::{WIDTH, Window};
use std::collections::BTreeSet;
use std::io::{self, BufWriter, Write};
use std::panic::resume_unwind;

/// A piece has at least so many bytes of records, which take a few milliseconds, and so much memory.
const MIN_PIECE_BYTES: Threshold<u64> = Threshold::new(256 << 10, 1);
const MIN_PIECE_MEMORY: usize = 8 << 20;

pub fn summarize(
    options: &Variants,
    reference: &Reference,
    partition: &PartitionContext<'_>,
    update: &Update<'_>,
    out: &mut dyn Write,
) -> Result<()> {
    let by_size = (update.bytes_to_read() / MIN_PIECE_BYTES.get()) as usize;
    let count =
        by_size.min(partition.workspace.memory_bytes / MIN_PIECE_MEMORY).min(update.threads);
    let pieces = divide(reference, partition.keys, count);
    let memory_bytes = partition.workspace.memory_bytes / pieces.len();
    let workspace = &Workspace { memory_bytes, ..partition.workspace.clone() };
    let (mut contigs, mut earlier) = (BTreeSet::new(), Default::default());
    if let Some(summary) = update.earlier().map(Summary::open).transpose()? {
        earlier = (summary.sums()?, summary.rows(RowsOf::Cohort)?);
        contigs.extend(summary.manifest.contigs.into_keys().filter(|_| update.kept_bytes() > 0));
    }
    let range = &Range { options, reference, update, workspace, earlier };

    // The rows are made beside the sums, but are stored after them.
    let mut sums = TableWriter::new(&mut *out);
    let all_rows = std::thread::scope(|scope| {
        let begin = |keys| {
            scope.spawn(move || {
                let mut sums = range.spooled_table();
                range.sum(keys, &mut sums).map(|rows| (sums, rows))
            })
        };
        let later = Vec::from_iter(pieces[1..].iter().map(begin));
        let mut all_rows = vec![range.sum(&pieces[0], &mut sums)?];
        for thread in later {
            let (its_sums, its_rows) =
                thread.join().unwrap_or_else(|panic| resume_unwind(panic))?;
            sums.append(its_sums)?;
            all_rows.push(its_rows);
        }
        Result::Ok(all_rows)
    })?;
    let sums = sums.finish(&mut contigs)?;
    let (rows, fresh_rows): (Vec<_>, Vec<_>) =
        all_rows.into_iter().map(|rows| (rows.cohort, rows.fresh)).unzip();
    let mut join = |pieces: Vec<TableWriter<Spool>>| {
        let mut table = TableWriter::new(&mut *out);
        pieces.into_iter().try_for_each(|piece| table.append(piece))?;
        table.finish(&mut contigs)
    };
    let (rows, fresh_rows) = (join(rows)?, join(fresh_rows)?);

    let named = |contig: u32| (contig, reference.contigs()[contig as usize].name.clone());
    let first = update.first_summary.map(Summary::open).transpose()?;
    let style = first.as_ref().map_or(&options.style.0, |first| &first.manifest.style);
    let ploidy = style.genotypes.as_ref();
    let manifest = Manifest {
        preamble: partition.keys.start.is_none().then(|| text_of_preamble(options, reference)),
        style: style.of_samples(&[]),
        sexes: ploidy
            .map(|ploidy| ploidy.unnamed_sexes_for(contigs_in(reference, partition.keys)))
            .unwrap_or_default(),
        keys: partition.keys.clone(),
        has_ids: options.keeps_ids(),
        has_callings: options.takes_spellings(),
        contigs: contigs.into_iter().map(named).collect(),
        sums,
        rows,
        fresh_rows,
    };
    manifest.write(out).map_err(unwritable)
}

/// What all pieces are made from.
struct Range<'a> {
    options: &'a Variants,
    reference: &'a Reference,
    update: &'a Update<'a>,
    workspace: &'a Workspace,
    /// The earlier sums and rows.
    earlier: (Table<'a>, Table<'a>),
}

/// Those of one piece.
struct Rows {
    cohort: TableWriter<Spool>,
    fresh: TableWriter<Spool>,
}

impl Range<'_> {
    fn spooled_table(&self) -> TableWriter<Spool> {
        let Workspace { folder, memory_bytes, .. } = self.workspace;
        TableWriter::new(BufWriter::new(tempfile::spooled_tempfile_in(memory_bytes / 8, folder)))
    }

    /// Writes the sums of a piece, and returns its rows.
    fn sum(&self, keys: &KeyRange, sums: &mut TableWriter<impl Write>) -> Result<Rows> {
        let Range { options, reference, update, workspace, .. } = *self;
        let mut rows = Rows { cohort: self.spooled_table(), fresh: self.spooled_table() };
        let with_sites = BTreeSet::from_iter(options.windows_with_sites(keys)?);
        let spans = spans(options, keys);

        let mut pass = Pass::new(options, Detail::All, sums, &mut rows.cohort);
        match update.earlier() {
            Some(_) => pass.build_on(
                self.earlier.0.within(keys),
                self.earlier.1.within(keys),
                update.kept_bytes(),
            ),
            None => pass.lacking_sites = with_sites.clone(),
        }
        for span in &spans {
            let (before, after) = (&mut update.before(span)?, &mut update.after(span)?);
            let before = Side::new(options, workspace, Sign::Minus, before);
            let after = Side::new(options, workspace, Sign::Plus, after);
            let mut again = match options.takes_spellings() {
                true => Some((update.before(span)?, update.after(span)?)),
                false => None,
            };
            let mut shares = Vec::new();
            if let Some((before, after)) = &mut again {
                shares.push(StrayShares::new(workspace, Sign::Minus, before));
                shares.push(StrayShares::new(workspace, Sign::Plus, after));
            }
            pass.run(reference, span, &mut [before, after], &mut shares)?;
        }
        pass.finish()?;

        let unused_sums = &mut TableWriter::new(io::sink());
        let mut pass = Pass::new(options, Detail::Rows, unused_sums, &mut rows.fresh);
        pass.lacking_sites = with_sites;
        for span in &spans {
            if let Some(fresh) = &mut update.fresh(span)? {
                let fresh = Side::new(options, workspace, Sign::Plus, fresh);
                pass.run(reference, span, &mut [fresh], &mut [])?;
            }
        }
        pass.finish()?;
        Ok(rows)
    }
}

/// The contigs that a range may have, unless it is the first, which speaks for the whole version.
fn contigs_in<'a>(reference: &'a Reference, range: &KeyRange) -> Option<&'a [Contig]> {
    range.start.as_ref()?;
    let contigs = reference.contigs();
    let contig_at =
        |key: &Option<Vec<u8>>| Some(Window::parse(key.as_ref()?).ok()?.contig as usize);
    let end = contig_at(&range.end).map_or(contigs.len(), |last| contigs.len().min(last + 1));
    Some(&contigs[contig_at(&range.start).unwrap_or(0).min(end)..end])
}

/// Divides a range into at most so many pieces with equally many windows.
fn divide(reference: &Reference, range: &KeyRange, count: usize) -> Vec<KeyRange> {
    if count <= 1 {
        return vec![range.clone()];
    }
    let first = range.start.as_deref().and_then(|key| Window::parse(key).ok());
    let first = first.unwrap_or(Window::of(0, 0));
    let contigs = (0..).zip(reference.contigs()).skip(first.contig as usize);
    let windows = contigs.flat_map(|(contig, about)| {
        let indexes = if contig == first.contig { first.index } else { 0 }
            ..about.length.div_ceil(WIDTH.into()) as u32;
        indexes.map(move |index| Window { contig, index }.key())
    });
    let keys = Vec::from_iter(windows.take_while(|key| range.contains(key)));
    let inner = keys
        .iter()
        .step_by(keys.len().div_ceil(count).max(1))
        .skip(1)
        .map(|key| Some(key.to_vec()));
    let bounds =
        Vec::from_iter([range.start.clone()].into_iter().chain(inner).chain([range.end.clone()]));
    bounds
        .windows(2)
        .map(|ends| KeyRange { start: ends[0].clone(), end: ends[1].clone() })
        .collect()
}

/// The runs of a piece's windows that the job needs. With regions, the store may have many more.
fn spans(options: &Variants, piece: &KeyRange) -> Vec<KeyRange> {
    let Some(regions) = &options.prepared.0.regions else { return vec![piece.clone()] };
    let keys = regions.windows().map(|window| u64::from_be_bytes(window.key()));
    let keys = Vec::from_iter(keys.filter(|key| piece.contains(&key.to_be_bytes())));
    let bound = |key: u64| Some(key.to_be_bytes().into());
    let span = |run: &[u64]| KeyRange { start: bound(run[0]), end: bound(run[run.len() - 1] + 1) };
    keys.chunk_by(|key, next| *next <= key + 1).map(span).collect()
}

fn text_of_preamble(options: &Variants, reference: &Reference) -> String {
    let mut text = Vec::new();
    preamble(options, reference, &mut text).expect("a vector can grow");
    String::from_utf8(text).expect("it is made of strings")
}

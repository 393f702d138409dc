//! One part's answer to each question. A part that has nothing to say writes nothing, and so needs no transfer.

use super::alleles::Findings;
use super::frame::{Frame, Kind, Value};
use super::piece::{Piece, too_old};
use super::plan::Plan;
use super::{Question, coverage, quality};
use crate::output::{Frequencies, PartOfRows, Row, select_text, titles};
use sluice_mapreduce::{PartBytes, Reach};
use sluice_pileups::bgzf;
use sluice_pileups::pileup::Counts;
use std::io::{self, Write};

/// Writes a part's answer, given the context of a plan.
pub fn answer(
    part: PartBytes<'_>,
    context: &[u8],
    reach: Reach,
    out: &mut dyn Write,
) -> io::Result<()> {
    let (plan, mut is_first) = (&Plan::decode(context)?, false);
    let mut findings = Piece::read(part, (plan, reach), |piece| {
        is_first = piece.preamble.is_some();
        let only_cuts = plan.alleles.is_none() && plan.frequencies.is_none();
        match (&plan.question, piece.as_text()) {
            (_, Some((text, _))) if text.bytes == 0 => Ok(()),
            (Question::Rows | Question::Sites, Some((text, samples))) if only_cuts => {
                select_text(text, &plan.places, samples, out)
            }
            (_, Some(_)) => Err(too_old()),
            (Question::Rows | Question::Sites, None) => rows(piece, out),
            (Question::Carriers, None) => carriers(piece, out),
            (Question::Coverage(asked), None) => coverage::answer(piece, asked, out),
            (Question::SampleStats(None), None) => quality::survey(piece, out),
            (Question::SampleStats(Some(markers)), None) => quality::answer(piece, markers, out),
        }
    })?;
    if plan.alleles.is_some() && (is_first || findings != Findings::default()) {
        findings.is_regional = plan.is_regional;
        findings.write(out)?;
    }
    Ok(())
}

/// Writes a compact part.
fn rows(piece: &Piece<'_>, out: &mut dyn Write) -> io::Result<()> {
    let Plan { question, frequencies: grouping, .. } = piece.plan;
    let has_samples = *question == Question::Rows;
    let columns = || {
        let (names, style) = piece.columns()?;
        io::Result::Ok((if has_samples { names } else { Vec::new() }, style))
    };
    let mut header = bgzf::Writer::new(&mut *out);
    if let Some(preamble) = &piece.preamble {
        header.write_all(preamble.as_bytes())?;
        grouping.iter().try_for_each(|groups| header.write_all(groups.definitions().as_bytes()))?;
        titles(&columns()?.0, &mut header.text);
    }
    let text_bytes = header.finish()?;
    let suffixes = grouping.as_ref().map_or(&[][..], |groups| &groups.suffixes);
    let mut part = PartOfRows::after(out, text_bytes);
    piece.fold(
        |run| {
            let mut rows = PartOfRows::after(Vec::new(), 0);
            run.for_each_row(&mut |row| {
                let counts = &grouping.as_ref().map_or(Vec::new(), |groups| groups.count(&row));
                let row = Row { frequencies: Frequencies { suffixes, counts }, ..row };
                match has_samples {
                    true => rows.write_whole_row(&row),
                    false => rows.write_whole_row(&row.without_samples()),
                }
            })?;
            rows.end_block().map(|()| rows)
        },
        |rows| part.join(rows),
    )?;
    if part.is_empty() {
        return Ok(());
    }
    let (names, style) = columns()?;
    part.finish_as(&names, style, suffixes)
}

/// Writes frames, whose columns are named as in a Parquet output.
fn carriers(piece: &Piece<'_>, out: &mut dyn Write) -> io::Result<()> {
    let thresholds = piece.plan.thresholds.as_ref().ok_or_else(too_old)?;
    let empty = |has_genotypes: bool| {
        let allele = ["chrom", "pos", "ref", "alt", "sample"]
            .map(|title| (title, if title == "pos" { Kind::Integer } else { Kind::Text }));
        let counts = ["depth", "ref_forward", "ref_reverse", "alt_forward", "alt_reverse"];
        let genotype = has_genotypes.then_some(("genotype", Kind::Text));
        Frame::new(
            allele.into_iter().chain(counts.map(|title| (title, Kind::Integer))).chain(genotype),
        )
    };
    if piece.preamble.is_some() {
        empty(piece.plan.has_genotypes).write(out)?;
    }
    let has_genotypes = piece.plan.has_genotypes;
    piece.fold(
        |run| {
            let mut frame = empty(has_genotypes);
            run.for_each_row(&mut |row| {
                let [reference, allele] = [row.reference()?, row.allele()?];
                let [reference, allele] =
                    [&reference, &allele].map(|text| String::from_utf8_lossy(text));
                let all = row.counts.iter().enumerate();
                for (sample, counts) in all.filter(|(_, counts)| thresholds.make_a_carrier(counts))
                {
                    let Counts { site, allele: reads, .. } = *counts;
                    let place = [Value::Text(row.contig), Value::Integer(row.position)];
                    let names = [&*reference, &*allele, run.names[sample]].map(Value::Text);
                    let numbers = [site.depth].into_iter().chain(site.reference).chain(reads);
                    let values = place.into_iter().chain(names).chain(numbers.map(Value::Integer));
                    frame.push(values.chain(row.genotype_of(sample).map(Value::Text)));
                }
                Ok(())
            })?;
            let mut written = Vec::new();
            if !frame.is_empty() {
                frame.write(&mut written)?;
            }
            Ok(written)
        },
        |written| out.write_all(&written),
    )
}

//! One part's answer to each question. A part that has nothing to say writes nothing, and so needs no transfer.

use super::alleles::Findings;
use super::piece::{Piece, too_old};
use super::plan::Plan;
use super::{Question, assembly, carriers, coverage, kinship, pgen, quality};
use crate::output::{Frequencies, PartOfRows, Row, select_text, titles};
use sluice_mapreduce::{PartBytes, Reach};
use sluice_pileups::bgzf;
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
        let only_cuts = plan.alleles.is_none()
            && plan.frequencies.is_none()
            && !plan.has_own_sums
            && !plan.filters.is_continued()
            && plan.filters.pass_all();
        match (&plan.question, piece.as_text()) {
            (_, Some((text, _))) if text.bytes == 0 => Ok(()),
            (Question::Rows | Question::Sites, Some((text, samples))) if only_cuts => {
                select_text(text, &plan.places, samples, out)
            }
            (_, Some(_)) => Err(too_old()),
            (Question::Letters(asked), None) => assembly::answer(piece, asked, out),
            (Question::Rows | Question::Sites, None) => rows(piece, out),
            (Question::Carriers, None) => carriers::answer(piece, out),
            (Question::Coverage(asked), None) => coverage::answer(piece, asked, out),
            (Question::Pgen, None) => pgen::answer(piece, out),
            (Question::Kinship(Some(markers)), None) => kinship::answer(piece, markers, out),
            (Question::SampleStats(None) | Question::Kinship(None), None) => {
                quality::survey(piece, out)
            }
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
    let plan @ Plan { question, frequencies: grouping, .. } = piece.plan;
    let has_samples = *question == Question::Rows;
    let columns = || {
        let (names, style) = piece.columns()?;
        io::Result::Ok((if has_samples { names } else { Vec::new() }, style))
    };
    let mut header = bgzf::Writer::new(&mut *out);
    if let Some(preamble) = &piece.preamble {
        header.write_all(preamble.as_bytes())?;
        header.write_all(plan.further_header().as_bytes())?;
        titles(&columns()?.0, &mut header.text);
    }
    let text_bytes = header.finish()?;
    let suffixes = grouping.as_ref().map_or(&[][..], |groups| &groups.suffixes);
    let mut part = PartOfRows::after(out, text_bytes);
    piece.fold(
        |run| {
            let mut rows = PartOfRows::after(Vec::new(), 0);
            run.for_each_row(&mut |row| {
                let counts = &plan.frequencies_of(&row);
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
    part.finish_as(&names, style, suffixes, plan.filters.calls)
}

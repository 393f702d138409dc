//! Counting CRAM on one core, against the time that samtools takes only to decode it.
//!
//! `cpu_over_samtools` is the worst kind against `samtools view -q 255 --input-fmt-option decode_md=0`, which decodes
//! every field and writes nothing. `KIND_view_count_s` is `samtools view -c`, and `KIND_bcftools_s` is `bcftools
//! mpileup`.

use super::kinds::{self, DECODE, Kind, SAMTOOLS, Writer};
use super::one_machine::Runner;
use super::{Figures, Options};
use anyhow::Result;
use serde_json::json;
use sluice_cohort::{Platform, Shape};
use std::path::Path;

const V3_0: &str = "cram,version=3.0";
const V3_1: &str = "cram,version=3.1";
const KINDS: &[Kind] = &[
    Kind("binned_3_0", Platform::Binned, V3_0, SAMTOOLS),
    Kind("binned_3_1", Platform::Binned, V3_1, SAMTOOLS),
    Kind("unbinned_3_0", Platform::Unbinned, V3_0, SAMTOOLS),
    Kind("unbinned_3_1", Platform::Unbinned, V3_1, SAMTOOLS),
    Kind("novaseq_3_0", Platform::Novaseq, V3_0, SAMTOOLS),
    Kind("novaseq_3_1", Platform::Novaseq, V3_1, SAMTOOLS),
    Kind("hifi_3_0", Platform::Hifi, V3_0, SAMTOOLS),
    Kind("hifi_3_1", Platform::Hifi, V3_1, SAMTOOLS),
    Kind("nanopore_3_0", Platform::Nanopore, V3_0, SAMTOOLS),
    Kind("nanopore_3_1", Platform::Nanopore, V3_1, SAMTOOLS),
    Kind("novaseq250_3_0", Platform::Novaseq250, V3_0, SAMTOOLS),
    Kind("htsjdk_3_0", Platform::Novaseq, V3_0, Writer::Htsjdk),
    Kind("heavy_tags_3_0", Platform::Novaseq, V3_0, Writer::HeavyTags),
    Kind("no_group_3_0", Platform::Novaseq, V3_0, Writer::Samtools(&["-x", "RG"])),
    Kind("unsorted_3_0", Platform::Novaseq, V3_0, Writer::Unsorted),
];

pub(super) fn run(options: &Options, scratch: &Path) -> Result<Figures> {
    let (bytes, samples) = (options.size.unwrap_or(100_000_000), options.samples.unwrap_or(4));
    let shape = Shape::new(bytes, samples, options.seed);
    let mut runner = Runner::new(options, scratch)?;
    let (figures, worst) = kinds::compare(KINDS, shape, &mut runner, options, scratch)?;
    Ok(figures.with(json!({
        "correct": runner.correct, "samples": samples, "cpu_over_samtools": worst,
        "samtools": format!("{DECODE} REFERENCE FILE"),
    })))
}

//! A reduce that is cut into strips gives the same as one that is not.

use sluice_mapreduce::*;
use sluice_variants::Variants;
use std::io::Read;

fn strips(job: &dyn Job, input: &StageInput) -> Vec<StageInput> {
    input.strips(&landmarks(job, &input.segments, 64).unwrap(), 3)
}

pub fn check_broadcast(
    job: &dyn Job,
    whole: &PartitionContext<'_>,
    input: &StageInput,
    expected: &Run,
) {
    let totals =
        |run: &Run| run.segments().iter().map(|segment| segment.totals).sum::<RecordTotals>();
    let reduce = |strip: StageInput| {
        let partition = PartitionContext { keys: &strip.keys, ..*whole };
        totals(&stage_reduce(job, 0, &partition, &strip).unwrap().0)
    };
    assert_eq!(strips(job, input).into_iter().map(reduce).sum::<RecordTotals>(), totals(expected));
}

pub fn check_part(
    job: &dyn Job,
    whole: &PartitionContext<'_>,
    input: &StageInput,
    expected: &Vec<u8>,
) {
    let (strips, mut joined) = (strips(job, input), Vec::new());
    if strips.len() == 1 {
        return;
    }
    let made = Vec::from_iter(strips.iter().map(|strip| {
        let partition = PartitionContext { keys: &strip.keys, ..*whole };
        write_strip(whole.workspace, |out| stage_finish(job, &partition, strip, out)).unwrap()
    }));
    let files = Vec::from_iter(made.iter().map(|strip| (strip.file.path().into(), strip.checksum)));
    join_strips(job, &files, &mut joined).unwrap();
    assert!(text(job, &joined) == text(job, expected), "the strips of part {} differ", whole.index);
}

fn text(job: &dyn Job, file: &Vec<u8>) -> Vec<u8> {
    let (part, mut zipped, mut text) =
        (PartBytes { file, bytes: file.len() as u64 }, Vec::new(), Vec::new());
    job.output_format().write_part(part, &[], &mut std::io::sink()).unwrap();
    Variants::output_format("vcf").write_part(part, &[], &mut zipped).unwrap();
    if !zipped.is_empty() {
        flate2::read::MultiGzDecoder::new(&zipped[..]).read_to_end(&mut text).unwrap();
    }
    text
}

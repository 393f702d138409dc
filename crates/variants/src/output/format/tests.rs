use super::*;
use crate::output::{Style, compact};
use sluice_mapreduce::ReadAt;
use sluice_pileups::bgzf;
use sluice_pileups::pileup::{Change, Counts, Site};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

fn bytes(file: &Vec<u8>) -> PartBytes<'_> {
    PartBytes { file, bytes: file.len() as u64 }
}

/// A part that is all text, as the job's first revision made them.
fn of_text(text: &[u8]) -> Vec<u8> {
    let mut file = Vec::new();
    let mut writer = bgzf::Writer::new(&mut file);
    writer.text.extend(text);
    writer.finish().unwrap();
    file
}

/// A first part with two contigs of so many rows each, and counts of every kind.
fn compact_part(samples: usize, rows: u64) -> Vec<u8> {
    part_that_declares(&crate::output::vcf::definitions(false), samples, rows)
}

fn part_that_declares(definitions: &str, samples: usize, rows: u64) -> Vec<u8> {
    let names = Vec::from_iter((0..samples).map(|sample| format!("s{sample}")));
    let header = format!(
        "##contig=<ID=a,length=999999>\n##contig=<ID=b,length=999999>\n{definitions}\
         #CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{}\n",
        names.join("\t")
    );
    let mut file = of_text(header.as_bytes());
    let text_bytes = file.len() as u64;
    let mut writer =
        compact::Writer::new(&mut file, text_bytes, names.iter().collect(), Style::default());
    // This is not from a library, because the numbers must never change.
    let mut state = 1u64;
    let mut below = |limit: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 33) % limit
    };
    let mut last = vec![[9, 9]; samples];
    for (contig, row) in ["a", "b"].into_iter().flat_map(|it| (0..rows).map(move |row| (it, row))) {
        let level = if row % 29 == 7 { 900 } else { 12 };
        let counts = Vec::from_iter(last.iter_mut().map(|last| {
            *last = last.map(|reads| reads / 2 + below(level));
            let allele = [[0, 0], [0, 0], [0, 1], last.map(|it| it / 2), *last][below(5) as usize];
            let reference = [0, 1].map(|strand| last[strand].saturating_sub(allele[strand]));
            Counts::new(Site { depth: last[0] + last[1] + below(9) / 8, reference }, allele)
        }));
        let change = match row % 3 {
            0 => Change::Snv(2),
            1 => Change::Insertion(b"TTA"[..].into()),
            _ => writer.write_annex(b"CG").map(|()| Change::Deletion(2)).unwrap(),
        };
        writer.write_row((contig, 1 + 50 * row), b"A", &change, &counts).unwrap();
    }
    writer.finish().unwrap();
    file
}

fn printed(part: &Vec<u8>) -> Vec<u8> {
    let mut text = Vec::new();
    Rendering::Vcf.print(bytes(part), &mut text).unwrap();
    text
}

/// The file, and its index.
fn rendered(format: Rendering, part: &Vec<u8>) -> (Vec<u8>, Vec<u8>) {
    let (header, mut file) = (format.read_header(bytes(part)).unwrap(), Vec::new());
    let index = format.write_part(bytes(part), &header, &mut file).unwrap();
    (file, index)
}

/// Committed outputs outlive releases. Never write this file again; add another for a new form.
#[test]
fn a_part_that_was_committed_in_the_first_compact_form_is_still_read() {
    let stored = include_bytes!("first-compact-form.part").to_vec();
    assert!(printed(&stored) == printed(&part_that_declares("", 5, 40)));
}

#[test]
fn a_part_of_text_gives_the_same_files_as_a_compact_one() {
    let compact = compact_part(5, 40);
    let text = of_text(&printed(&compact));
    assert!(rendered(Rendering::Vcf, &text).0 == text);
    assert!(printed(&rendered(Rendering::Vcf, &compact).0) == printed(&text));
    for (format, name) in NAMES.into_iter().filter(|(format, _)| format.needs_header()) {
        assert!(rendered(format, &text) == rendered(format, &compact), "{name}");
    }
}

#[test]
fn a_number_that_bcf_cannot_hold_is_refused() {
    for (depth, fits) in [(i32::MAX as u64, true), (1 << 31, false)] {
        let row = format!("a\t1\t.\tA\tC\t.\t.\tNS=0;DP={depth};ADF=0,0;ADR=0,0\n");
        let part = of_text(&[printed(&compact_part(1, 0)), row.into()].concat());
        let header = Rendering::Bcf.read_header(bytes(&part)).unwrap();
        let failure = Rendering::Bcf.write_part(bytes(&part), &header, &mut io::sink()).err();
        assert_eq!(
            failure.map(|why| why.to_string().contains("too large")),
            (!fits).then_some(true)
        );
    }
}

#[test]
fn a_wide_part_of_several_blocks_is_rendered_and_indexed_alike_on_any_threads() {
    let part = compact_part(300, 1500);
    let [alone, together] = [1, 3].map(|threads| {
        let pool = rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap();
        pool.install(|| rendered(Rendering::Vcf, &part))
    });
    assert!(alone == together && printed(&alone.0) == printed(&part));
    // The index that was made with the rows is the one that reading them back gives.
    let index = |piece: Vec<u8>| {
        let mut index = Vec::new();
        Rendering::Vcf.write_index(vec![piece], &mut index).map(|()| index).unwrap()
    };
    assert!(index(rendered(Rendering::Vcf, &alone.0).1) == index(alone.1));
}

/// A file in memory that counts the bytes that are read of it.
pub struct Counted(pub Vec<u8>, pub AtomicU64);

impl ReadAt for Counted {
    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> sluice_mapreduce::Result<usize> {
        self.0.read_at(offset, buffer).inspect(|bytes| _ = self.1.fetch_add(*bytes as u64, Relaxed))
    }
}

#[test]
fn a_region_is_read_from_its_own_blocks_alone() {
    let file = Counted(compact_part(300, 5000), AtomicU64::new(0));
    let (part, text) = (PartBytes { file: &file, ..bytes(&file.0) }, of_text(&printed(&file.0)));
    // The second block begins at a:43701, and the sixth has rows of both contigs.
    for region in ["a:1-1", "a:43651-43701", "a:249951", "b:1-60", "b:249951", "b:2-50"] {
        let selection = query::tests::piece_of(region, "s7");
        let plan = Rendering::Vcf.plan_selection(part, &selection).unwrap().context;
        file.1.store(0, Relaxed);
        let [from_blocks, from_text] = [part, bytes(&text)].map(|part| {
            let mut selected = Vec::new();
            Rendering::Vcf
                .select(part, &plan, Reach::Rows, &mut selected)
                .map(|()| selected)
                .unwrap()
        });
        assert!(printed(&from_blocks) == printed(&from_text), "{region}");
        assert!(file.1.load(Relaxed) < part.bytes / 4, "{region} read {:?}", file.1);
    }
}

/// The contexts are what a client that does not run our code might send.
#[test]
fn a_forged_context_cannot_multiply_a_part() {
    let file = of_text(b"c\t1\t.\tA\tC\t.\t.\tNS=1;DP=1;ADF=1,0;ADR=0,0\tDP:ADF:ADR\t1:1,0:0,0\n");
    for (times, is_sound) in [(1, true), (1_000_000, false)] {
        let plan = query::tests::plan_of_the_first_sample(times);
        assert_eq!(
            Rendering::Vcf.select(bytes(&file), &plan, Reach::Rows, &mut io::sink()).is_ok(),
            is_sound
        );
        let header = postcard::to_stdvec(&(0, 0, false, vec![""; times])).unwrap();
        let failure = Rendering::Parquet.write_part(bytes(&file), &header, &mut io::sink()).err();
        assert_eq!(failure.is_some_and(|it| it.to_string().contains("samples")), !is_sound);
    }
}

//! The check of a file of alleles asks a version's store for letters, but never that of an ordinary output.

use crate::bench::bench;
use crate::store::{all_of, count_plainly, whole};
use sluice_mapreduce::{Holders, JobFactory, JobId, LocalHolders, Reach, Result};
use sluice_mapreduce::{Selection, StoredRecords};
use sluice_protocol::{Dataset, Parts};
use sluice_variants::Variants;
use std::path::{Path, PathBuf};

/// An ordinary output whose store has moved on since the question began, as it does after a withdrawal.
struct Abandoned<'a>(LocalHolders<'a>, StoredRecords);

impl Holders for Abandoned<'_> {
    fn job(&self) -> JobId {
        self.0.job()
    }

    fn scratch(&self) -> &Path {
        self.0.scratch()
    }

    fn records(&self) -> &StoredRecords {
        &self.1
    }

    fn options(&mut self) -> Result<String> {
        self.0.options()
    }

    fn ask(&mut self, reach: Reach, selection: Selection) -> Result<Vec<PathBuf>> {
        assert!(reach == Reach::Rows, "a call that fails ends the whole look-up");
        self.0.ask(reach, selection)
    }

    fn also_hold(&mut self, other: JobId) -> Result<bool> {
        self.0.also_hold(other)
    }

    fn ask_about(&mut self, other: JobId, selection: Selection) -> Result<Vec<PathBuf>> {
        self.0.ask_about(other, selection)
    }
}

#[test]
fn a_file_of_alleles_is_checked_and_applied_though_the_store_cannot_be_asked() {
    let bench = bench!();
    bench.write("ref.fa", ">c\nGGGGGGGG\n");
    bench.shell("samtools faidx ref.fa");
    let sam = "@SQ\tSN:c\tLN:8\nr\t0\tc\t2\t60\t3M\t*\t0\t0\tTGT\t*\n";
    let parts = count_plainly(&bench, "--min-alt-reads 1", &[("a.sam".into(), sam.into())].into());
    let ask = |list: &str| {
        bench.write("list", list);
        let (scratch, parts) = (tempfile::tempdir().unwrap(), &all_of(&parts));
        let format = Variants::output_format("vcf");
        let dataset = Dataset { name: "job-1".into(), files: vec![], copies: Default::default() };
        let holders = &mut Abandoned(
            LocalHolders { parts, scratch: scratch.path(), format },
            StoredRecords::In(Parts { dataset, bounds: None }),
        );
        let fetch = Variants::look_up_options(clap::Command::new("").no_binary_name(true));
        let list = format!("--alleles-file={}", bench.path("list").display());
        let look_up = Variants::look_up(&fetch.get_matches_from(["--carriers", &list]));
        let (answer, mut text) = (look_up.unwrap().unwrap().answer(holders, true)?, Vec::new());
        for path in &answer.parts {
            answer.format.print(whole(&std::fs::read(path).unwrap()), &mut text).unwrap();
        }
        Result::Ok(String::from_utf8(text).unwrap())
    };
    let carriers = ask("c 4 G T\n").unwrap();
    assert_eq!(Vec::from_iter(carriers.lines().skip(1)), ["c\t4\tG\tT\ta\t1\t0\t0\t1\t0"]);
    let refusal = ask("c 4 A T\n").unwrap_err().to_string();
    assert!(refusal.contains("REF A at c:4, where the reference has G"), "{refusal}");
}

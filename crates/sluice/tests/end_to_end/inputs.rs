//! A job's input may be given as files, as a folder or as a list.

use crate::sandbox::{Sandbox, VARIANTS};
use std::fs;

#[test]
fn a_folder_or_a_list_gives_what_its_files_give() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(2_000_000);
    // The folder also holds the reference, its index and a VCF.
    sandbox.write("cohort/.partial.bam", "not yet whole");
    let script =
        "ls cohort/*.bam > list && samtools samples -h $(cat list) | grep -v '^#' | cut -f1";
    let samples = sandbox.shell(script);
    let columns = format!("\tFORMAT\t{}\n", Vec::from_iter(samples.lines()).join("\t"));
    assert!(String::from_utf8_lossy(&expected).contains(&columns), "samtools finds {samples}");

    let both_ways = |place: &str| {
        sandbox.ok(&format!("run {VARIANTS} -o {place}-folder cohort"));
        sandbox.ok(&format!("run {VARIANTS} -o {place}-list --input-list list"));
        assert!(sandbox.vcf(&format!("{place}-folder")) == expected);
        assert!(sandbox.vcf(&format!("{place}-list")) == expected);
    };
    both_ways("here");
    sandbox.up("--threads 1");
    both_ways("cluster");
}

#[test]
fn mistakes_in_folders_and_lists_are_refused() {
    let sandbox = Sandbox::new();
    fs::create_dir_all(sandbox.path("texts/deeper")).unwrap();
    sandbox.fails("run wordcount -o out texts", "holds no file");
    sandbox.write("texts/one", "word");
    sandbox.write("list", "# Nothing yet.\n\n");
    sandbox.fails("run wordcount -o out --input-list list", "names no input");
    sandbox.fails("run wordcount -o out --input-list lost", "lost");

    sandbox.write("list", "texts/one\r\n");
    sandbox.fails("run wordcount -o out --input-list list texts", "given twice");
    sandbox.fails("run wordcount -o texts --overwrite --input-list list", "holds texts/one");
    std::os::unix::fs::symlink("gone", sandbox.path("texts/two")).unwrap();
    sandbox.fails("run wordcount -o out texts", "texts/two");
}

//! What a user gives can be meant in two ways, and is not taken in the harmful one.

use crate::folders::five_people;
use crate::sandbox::Sandbox;

#[test]
fn a_url_of_another_kind_does_not_become_a_local_folder() {
    let sandbox = Sandbox::with_cluster("--schedulers 1 --workers 2 --threads 1");
    five_people(&sandbox, "study", "");
    sandbox.ok("data put cohort ann.sam");
    sandbox.ok("run variants --reference reference.fa --deliver changes data:cohort");
    let before = sandbox.names(".");
    for scheme in ["s3a://", "gs://", "S3://", "s3:/"] {
        for command in [
            format!("data export cohort {scheme}bucket/export"),
            format!("cohort init {scheme}bucket/study --reference reference.fa"),
            format!("fetch 1 -o {scheme}bucket/counts"),
        ] {
            sandbox.fails(&command, "looks like a URL");
        }
    }
    assert_eq!(sandbox.names("."), before);
    for folder in ["./gs://bucket", "night-12:30/counts"] {
        sandbox.ok(&format!("fetch 1 -o {folder}"));
    }
}

#[test]
fn a_repeated_init_does_not_undo_a_corrected_sex() {
    let sandbox = Sandbox::new();
    sandbox.write("ploidy", "c 1 10000 M 1\n");
    sandbox.write("sexes", "Ann M\n");
    sandbox.write("corrected", "Ann F\n");
    let options = "--genotypes --ploidy-file ploidy --sexes sexes";
    five_people(&sandbox, "study", options);
    let init = format!("cohort init study --reference reference.fa {options}");
    sandbox.ok(&init);
    sandbox.ok("cohort add study ann.sam --sexes corrected");
    sandbox.fails(&init, "has another sex for Ann");
    sandbox.ok("cohort update study");
    assert_eq!(sandbox.shell("sluice fetch study | bcftools query -f '[%GT]'"), "1/1");
    sandbox.shell("cp corrected sexes");
    sandbox.ok(&init);
}

#[test]
fn a_users_own_table_is_read_though_it_is_named_like_the_list_of_bad_files() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkdir words; echo apple >words/a.txt; echo pear >words/set-aside.tsv");
    sandbox.ok("run wordcount words -o counts");
    assert_eq!(sandbox.shell("cat counts/part-* | xargs"), "apple 1 pear 1\n");
}

#[test]
fn the_list_of_bad_files_is_no_input_of_the_next_job() {
    let sandbox = Sandbox::new();
    sandbox.shell("mkdir words; echo apple >words/a.txt; echo pear | gzip >words/b.txt");
    sandbox.ok("run wordcount words --set-aside-bad-files -o first");
    assert!(sandbox.path("first/set-aside.tsv").exists());
    sandbox.ok("run wordcount first -o second");
    assert_eq!(sandbox.shell("cat second/part-* | xargs"), "1 1 apple 1\n");
}

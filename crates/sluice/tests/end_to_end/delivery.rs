//! The workers write `-o DIR` themselves, and cut out the pieces that are asked for.

use crate::sandbox::{PYTHON, Sandbox, VARIANTS, has_tool, until};
use sluice::local_cluster::Signal;
use sluice_protocol::{JobState, Purpose};

/// A cluster with a committed `variants` job of several parts, and the VCF that it must give.
fn committed(sandbox: &Sandbox, options: &str) -> Vec<u8> {
    let expected = sandbox.cohort(6_000_000);
    sandbox.up("--threads 1");
    sandbox.ok(&format!("run {VARIANTS} --reducers 3 {options} cohort/*.bam"));
    expected
}

fn hidden_names(sandbox: &Sandbox) -> Vec<String> {
    sandbox.names(".").into_iter().filter(|name| name.starts_with('.')).collect()
}

#[test]
fn nothing_passes_through_the_client_even_if_a_holder_hangs() {
    let sandbox = Sandbox::new();
    let expected = committed(&sandbox, "-o out");
    assert!(sandbox.vcf("out") == expected);
    assert_eq!(
        sandbox.shell("tabix out/variants.vcf.gz $(tabix -l out/variants.vcf.gz)"),
        sandbox.shell("bcftools view -H expected/variants.vcf.gz")
    );

    sandbox.signal("worker-2", Signal::STOP);
    sandbox.shell("umask 077; sluice fetch 1 -o again");
    sandbox.signal("worker-2", Signal::CONT);
    sandbox.shell("diff -r out again");
    assert_eq!(sandbox.shell("stat -c %a again again/*"), "700\n600\n600\n600\n");
    assert_eq!((sandbox.moved(Purpose::Download), hidden_names(&sandbox)), (0, vec![]));
}

#[test]
fn parts_are_rendered_while_the_job_runs_and_that_work_may_be_lost() {
    let sandbox = Sandbox::new();
    let expected = sandbox.cohort(6_000_000);
    sandbox.up("--threads 1");
    // The client is stopped before any part exists, so it cannot have begun the delivery.
    sandbox.signal("worker", Signal::STOP);
    let mut run = sandbox.start(&format!("run {VARIANTS} --reducers 3 -o out cohort/*.bam"));
    run.until_it_says("is submitted\n[");
    run.signal(Signal::STOP);
    sandbox.signal("worker", Signal::CONT);
    until("the job is committed", || sandbox.status(1).state == JobState::Committed);
    let renderings = || sandbox.shell("find cluster -name 'rendering-*' -size +0 | sort");
    until("all parts are rendered", || {
        renderings().lines().count() == sandbox.status(1).report.partitions as usize
    });
    assert!(!sandbox.path("out").exists() && hidden_names(&sandbox).is_empty());

    let renderings = renderings();
    let holder = renderings.split('/').nth(1).unwrap();
    sandbox.signal(holder, Signal::KILL);
    let spared = renderings.lines().find(|path| !path.contains(holder)).unwrap();
    sandbox.shell(&format!("printf X | dd of={spared} bs=1 seek=100 conv=notrunc"));
    run.signal(Signal::CONT);
    run.ends_with(0);
    assert!(sandbox.vcf("out") == expected && sandbox.moved(Purpose::Download) == 0);
    assert_eq!(
        sandbox.shell("tabix out/variants.vcf.gz $(tabix -l out/variants.vcf.gz)"),
        sandbox.shell("bcftools view -H expected/variants.vcf.gz")
    );
}

#[test]
fn a_client_that_renders_downloads_each_part_once() {
    let sandbox = Sandbox::new();
    let expected = committed(&sandbox, "");
    sandbox.ok("fetch 1 --download -o out");
    assert!(sandbox.vcf("out") == expected);
    assert_eq!(sandbox.moved(Purpose::Download), sandbox.status(1).report.output_bytes);
    assert!(sandbox.shell("sluice fetch 1").as_bytes() == expected);
}

#[test]
fn the_client_does_what_the_workers_cannot() {
    let sandbox = Sandbox::new();
    let expected = committed(&sandbox, "");
    sandbox.reconfigure_workers("s/^root = .*/root = []/");
    let said = sandbox.shell("sluice fetch 1 -o out 2>&1");
    assert!(said.contains("go through this machine") && said.contains("--root"), "{said}");
    assert!(sandbox.vcf("out") == expected && sandbox.moved(Purpose::Download) > 0);
}

/// Loaded into the workers, this loses each write to the start of a file of an output, and says that it
/// has succeeded. While the file `ZEROS` exists, the right number of zeros is written.
const LOSE_WRITES: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (offset || readlink(link, path, sizeof path - 1) < 0 || !strstr(path, "/output/"))
        return syscall(SYS_pwrite64, file, bytes, count, offset);
    return access(ZEROS, F_OK) ? count : syscall(SYS_pwrite64, file, calloc(count, 1), count, 0);
}"#;

#[test]
fn the_client_takes_over_if_what_the_workers_wrote_is_not_in_its_files() {
    if !has_tool("cc --version") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.cohort(6_000_000);
    sandbox.write("lose.c", LOSE_WRITES);
    sandbox.shell(
        r#"cc -shared -fPIC -DZEROS="\"$PWD/zeros\"" -o lose.so lose.c; seq 100000 >numbers
        LD_PRELOAD=$PWD/lose.so sluice cluster up --dir cluster --schedulers 1 --threads 1"#,
    );
    let vcf = format!("{VARIANTS} cohort/*.bam");
    for (job, words) in (1..).zip([&vcf, &format!("{vcf} --format parquet"), "wordcount numbers"]) {
        sandbox.ok(&format!("run {words} --reducers 3"));
        sandbox.ok(&format!("fetch {job} --download -o right-{job}"));
        for fault in ["touch zeros", "rm zeros"] {
            let fetch = format!("sluice fetch {job} -o out --overwrite 2>&1");
            let said = sandbox.shell(&format!("{fault}; {fetch}; diff -r right-{job} out"));
            assert!(said.contains("has not reached the output's folder"), "{words}: {said}");
        }
    }
    assert_eq!(hidden_names(&sandbox), [""; 0]);
}

#[test]
fn other_machines_read_the_output_back_so_that_the_client_reads_next_to_nothing() {
    if !has_tool("cc --version") {
        return;
    }
    let sandbox = Sandbox::new();
    let expected = committed(&sandbox, "");
    sandbox.write("log.c", LOG_READS);
    sandbox.shell(
        "cc -shared -fPIC -o log.so log.c; LD_PRELOAD=$PWD/log.so sluice fetch 1 -o out 9>reads",
    );
    let reads = sandbox.shell("cat reads");
    let read_bytes: usize = reads.lines().map(|bytes| bytes.parse::<usize>().unwrap()).sum();
    let parts = sandbox.status(1).report.partitions as usize;
    assert!((1..=128 * parts + 28).contains(&read_bytes), "{reads}");
    // The file has the right mark, though nobody has read it whole.
    sandbox.ok("fetch 1 -o out --overwrite");
    assert!(sandbox.vcf("out") == expected);
    sandbox.shell("printf mine | dd of=out/variants.vcf.gz bs=1 seek=5000 conv=notrunc");
    sandbox.fails("fetch 1 -o out --overwrite", "not as Sluice delivered it");
}

/// Loaded into a client, this runs the script `harm` once, when it first calls `HOOK`.
const HARM: &str = r#"
#define _GNU_SOURCE
#include <dlfcn.h>
int rename(const char *, const char *), system(const char *);

long HOOK(long a, long b, long c, long d) {
    if (!rename("harm", "harmed")) system("LD_PRELOAD= sh -e harmed");
    return ((long (*)(long, long, long, long))dlsym(RTLD_NEXT, __func__))(a, b, c, d);
}"#;

/// A command before whose first call of a function a script is run.
fn harmed(sandbox: &Sandbox, function: &str, script: &str, command: &str) -> String {
    sandbox.write("harm.c", HARM);
    sandbox.write("harm", script);
    sandbox.shell(&format!("cc -w -shared -fPIC -DHOOK={function} -o harm.so harm.c -ldl"));
    format!("LD_PRELOAD=$PWD/harm.so sluice {command} 2>&1")
}

#[test]
fn damage_inside_a_part_that_was_read_back_is_found_before_it_is_published() {
    if !has_tool("cc --version") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 1");
    sandbox.shell("seq 100000 >text; sluice run wordcount --reducers 1 text -o right");
    let zeros =
        "dd if=/dev/zero of=$(echo .sluice-*/*/output/*0.tsv) bs=4k seek=9 count=1 conv=notrunc";
    let said = sandbox.shell(&harmed(&sandbox, "pread64", zeros, "fetch 1 -o out"));
    sandbox.shell("diff -r right out >/dev/null");
    assert!(said.contains("has not reached the output's folder"), "{said}");
}

#[test]
fn a_file_that_goes_during_a_download_is_not_taken_for_no_output() {
    if !has_tool("cc --version") {
        return;
    }
    let sandbox = Sandbox::with_cluster("--schedulers 1 --threads 1");
    sandbox
        .shell("echo word >text; sluice run wordcount text; sluice data put texts text; mkdir tmp");
    for (command, file) in [("fetch 1", "selected-0"), ("data get texts -o out", "text")] {
        let remove = format!("find tmp .sluice-* -name {file} -delete");
        let command = harmed(&sandbox, "pwrite64", &remove, command);
        let said = sandbox.shell(&format!("TMPDIR=$PWD/tmp {command} || echo failed"));
        assert!(said.ends_with("failed\n") && said.contains(file), "{said}");
        assert!(!sandbox.path("out").exists());
    }
}

#[test]
fn a_new_try_takes_over_what_a_killed_client_has_delivered_as_far_as_it_is_intact() {
    if !has_tool("cc --version") {
        return;
    }
    let sandbox = Sandbox::new();
    committed(&sandbox, "--stages 1 -o right");
    sandbox.write("log.c", LOG_READS);
    sandbox.shell("cc -shared -fPIC -DDIES -o dies.so log.c");
    let killed = "! LD_PRELOAD=$PWD/dies.so sluice fetch 1 -o out";
    let vcf = "$(echo .sluice-*/*/output/variants.vcf.gz)";
    let flip = format!("printf mine | dd of={vcf} bs=1 seek=5000 conv=notrunc");
    let (grow, remove) = (format!("echo more >>{vcf}"), format!("rm {vcf}"));
    for (harm, options, words) in [
        (killed, "", "3 of 3 parts are taken over"),
        (&flip, "", "2 of 3 parts are taken over"),
        (&remove, "", "output is in"),
        (&grow, "", "begins afresh"),
        (&flip, "--download", "2 of 3 parts are taken over"),
    ] {
        assert_eq!(sandbox.moved(Purpose::Download), 0);
        let fetch = format!("umask 077; sluice fetch 1 -o out {options} 2>&1");
        let said =
            sandbox.shell(&format!("rm -rf out; {killed}; {harm}; {fetch}; diff -r right out"));
        assert!(said.contains(words) && hidden_names(&sandbox).is_empty(), "{harm}: {said}");
        assert_eq!(sandbox.shell("stat -c %a out/*"), "600\n600\n600\n");
    }
    // Other files have other bytes.
    let said =
        sandbox.shell(&format!("rm -r out; {killed}; sluice fetch 1 -o out --shard-size 1 2>&1"));
    assert!(!said.contains("taken over") && hidden_names(&sandbox).len() == 1, "{said}");
}

#[test]
fn shards_are_indexed_vcfs_that_together_have_every_row_once() {
    let sandbox = Sandbox::new();
    committed(&sandbox, "--stages 1 -o cut --shard-size 1kB");
    assert_eq!(sandbox.names("cut").len(), 9);
    let most_bytes = sandbox.path("expected/variants.vcf.gz").metadata().unwrap().len() * 9 / 10;
    sandbox.ok(&format!("fetch 1 -o two --shard-size {most_bytes} --download"));
    assert_eq!(
        sandbox.shell(&format!("find two -name '*.gz' -size -{most_bytes}c | wc -l")),
        "2\n"
    );
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o alone --shard-size 1kB cohort/*.bam"));
    sandbox.shell(
        "all=$(tabix -l expected/*.gz | paste -sd,)
        sluice fetch 1 -o piece --shard-size 1kB --regions $all
        for folder in cut two alone piece; do
            for shard in $folder/variants-0000?.vcf.gz; do
                bgzip -t $shard; cmp <(zgrep '^#' $shard) <(zgrep '^#' expected/*.gz)
                cp $shard by-tbi.gz; cp $shard.tbi by-tbi.gz.tbi
                cmp <(tabix by-tbi.gz $(tabix -l by-tbi.gz)) <(zgrep -v '^#' $shard)
                tabix $shard $(tabix -l $shard)
            done >rows
            zgrep -v '^#' expected/*.gz | cmp - rows
        done",
    );
    sandbox.ok("fetch 1 -o cut --overwrite");
    let parquet = format!("run {VARIANTS} --format parquet -o none --shard-size 1kB cohort/*.bam");
    sandbox.fails(&parquet, "--shard-size is for");
    sandbox.fails("status 2", "no job");
}

#[test]
fn changes_are_refused_where_there_can_be_none() {
    let sandbox = Sandbox::new();
    committed(&sandbox, "");
    let run = format!("run {VARIANTS} -o out cohort/*.bam");
    sandbox.fails(&format!("{run} --since 1"), "give both");
    sandbox.fails("run kmers -k 3 --deliver changes data:job-1", "cannot tell what has changed");
    for verb in ["fetch", "wait"] {
        sandbox.fails(&format!("{verb} 1 -o out --deliver changes"), "was not submitted with");
    }
    sandbox.fails("fetch 1 --deliver changes -o out --samples S001", "delivered whole");
}

/// Loaded into a client, this writes the length of each read of a VCF to descriptor 9. If it `DIES`, the
/// first such read kills it.
const LOG_READS: &str = r#"
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pread64(int file, void *bytes, size_t count, off64_t offset) {
    char link[32], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", file);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".vcf.gz") && !strstr(path, ".csi") && !strstr(path, ".tbi"))
#ifdef DIES
        syscall(SYS_kill, getpid(), 9);
#else
        dprintf(9, "%zu\n", count);
#endif
    return syscall(SYS_pread64, file, bytes, count, offset);
}"#;

#[test]
fn the_output_belongs_to_its_analyst_and_no_other_can_replace_it() {
    if !has_tool("setpriv --reuid 4001 true") {
        return;
    }
    let sandbox = Sandbox::new();
    let script = r#"
        cp "$(command -v sluice)" .; echo to be or not to be > text
        chmod 1777 .; mkdir ann bob; chown 4002 ann; chown 4003 bob
        as() { setpriv --reuid $1 --regid $1 --clear-groups env HOME=$PWD ./sluice "${@:2}"; }
        as 4001 cluster up --dir cluster --schedulers 3 --threads 1 >&2
        chmod -R a+rX cluster; export SLUICE_CLUSTER=cluster
        as 4002 run wordcount -o ann/out text >&2
        as 4003 fetch 1 -o ann/out --overwrite >&2 && exit 1
        stat -c '%u %a' ann/out ann/out/* | uniq
        setpriv --reuid 4002 rm -r ann/out"#;
    assert_eq!(sandbox.shell(&format!("umask 022; {script}")), "4002 755\n4002 644\n");
    assert_eq!(sandbox.moved(Purpose::Download), 0, "the workers should have written it");
}

#[test]
fn a_full_disk_is_named_and_the_output_can_be_delivered_again() {
    if !has_tool("unshare --map-root-user --mount true") {
        return;
    }
    let sandbox = Sandbox::new();
    let script = "mkdir small; mount -t tmpfs -o size=64k tmpfs small; seq 200000 > text
        sluice cluster up --dir cluster --schedulers 3 --threads 1 >&2
        sluice run wordcount --cluster cluster -o small/out text 2>&1 && exit 1
        test -z \"$(ls -A small)\"";
    let said = sandbox.shell(&format!("unshare --map-root-user --mount bash -ec '{script}'"));
    for words in ["small/out", "No space left", "sluice fetch 1"] {
        assert!(said.contains(words), "{said}");
    }
    assert_eq!(sandbox.shell("sluice fetch 1 -o out >&2; cat out/* | wc -l"), "200000\n");
}

#[test]
fn parquet_is_one_table_whose_files_can_be_skipped() {
    if !has_tool(&format!("{PYTHON} -c 'import duckdb, pandas, pyarrow'")) {
        return;
    }
    let sandbox = Sandbox::new();
    committed(&sandbox, "--genotypes --format parquet -o out");
    assert_eq!(sandbox.moved(Purpose::Download), 0);
    let expected = sandbox.shell(
        "sluice fetch 1 | bcftools query -f '[%CHROM,%POS,%REF,%ALT,%SAMPLE,%DP,%ADF{0},%ADR{0},\
         %ADF{1},%ADR{1},%GT,%GQ,%PL\\n]'",
    );
    let script = "
import duckdb, pandas, pyarrow.dataset as ds
path = 'out/variants.parquet'
table = duckdb.read_parquet(path).df()
assert len(table) == len(pandas.read_parquet(path))
files = list(ds.dataset(path).get_fragments())
chrom, pos = table.iloc[0, :2]
near = (ds.field('chrom') == chrom) & (ds.field('pos') <= int(pos))
assert len(files) >= 3 and sum(bool(file.subset(near).row_groups) for file in files) == 1
print(table.to_csv(index=False, header=False), end='')";
    sandbox.write("read.py", script);
    let found = sandbox.shell(&format!("{PYTHON} read.py"));
    assert!(expected.lines().count() > 100);
    assert_eq!(found.lines().count(), expected.lines().count());
    found.lines().zip(expected.lines()).for_each(|(found, due)| assert_eq!(found, due));
}

#[test]
fn in_parquet_a_haploid_sample_has_no_likelihood_of_a_heterozygote() {
    if !has_tool(&format!("{PYTHON} -c 'import duckdb'")) {
        return;
    }
    let sandbox = Sandbox::new();
    committed(&sandbox, "--genotypes --ploidy 1 --format parquet -o out");
    let script = "
import duckdb
table = duckdb.read_parquet('out/variants.parquet')
for row in table.select('genotype, pl_het, pl_hom_ref, pl_hom_alt').fetchall():
    print('{} {} {},{}'.format(*row))";
    sandbox.write("read.py", script);
    let expected = sandbox.shell("sluice fetch 1 | bcftools query -f '[%GT None %PL\\n]'");
    assert!(sandbox.shell(&format!("{PYTHON} read.py")) == expected);
}

#[test]
fn a_piece_is_what_bcftools_cuts_from_the_whole_and_little_else_moves() {
    let sandbox = Sandbox::new();
    committed(&sandbox, "--min-alt-reads 1 -o all");
    let contigs = sandbox.shell("tabix -l all/variants.vcf.gz");
    let (first, last) = (contigs.lines().next().unwrap(), contigs.lines().last().unwrap());
    let regions = format!("{first}:1000-2000,{last}:1000-1500");
    let rows = |view: &str| sandbox.shell(&format!("{view} | grep -v '^##'"));
    let expected = rows(&format!("bcftools view -I -t {regions} -s S003,S001 all/variants.vcf.gz"));
    assert!(expected.lines().count() > 20);

    let fetch = format!("sluice fetch 1 --regions {regions} --samples S003,S001");
    assert_eq!(rows(&fetch), expected);
    let whole_bytes = sandbox.path("all/variants.vcf.gz").metadata().unwrap().len();
    assert!((1..whole_bytes / 10).contains(&sandbox.downloaded()));
    assert_eq!(sandbox.moved(Purpose::Download), 0, "so small an answer takes no slot");
    let by_index = format!("bcftools view -r {regions} piece/variants.vcf.gz");
    assert_eq!(rows(&format!("{fetch} -o piece >&2; {by_index}")), expected);

    let bed = format!("track\n{last} 999 1500\n{first}\t999\t2000\tname\n");
    sandbox.write("regions.bed", format!("{bed}{first} 7 7\n"));
    sandbox.fails("fetch 1 --regions regions.bed -o none", "line 4: this region is empty");
    sandbox.write("regions.bed", bed);
    assert_eq!(rows("sluice fetch 1 --regions regions.bed --samples S003,S001"), expected);

    let moved = sandbox.downloaded();
    sandbox.fails("fetch 1 --regions /dev/null -o none", "has no regions");
    sandbox.write(first, format!("{last} 999 1500\n"));
    sandbox.fails(&format!("fetch 1 --regions {first} -o none"), "both a file and a region");
    sandbox.fails("fetch 1 --regions chrNone:1-5 -o none", "chrNone");
    sandbox.fails("fetch 1 --samples S001,nobody -o none", "`nobody` is not a sample");
    assert_eq!((sandbox.downloaded(), hidden_names(&sandbox)), (moved, vec![]));
}

#[test]
fn storage_behind_the_switch_is_read_and_written_in_slots() {
    let sandbox = Sandbox::new();
    let expected = committed(&sandbox, "-o first");
    assert_eq!(sandbox.moved(Purpose::Storage), 0);
    sandbox.ok("admin slots 1");
    sandbox.reconfigure_workers("$a storage-behind-switch = true");

    sandbox.ok("fetch 1 -o second");
    let output_bytes = sandbox.path("second/variants.vcf.gz").metadata().unwrap().len();
    // All but the end marker is also read back.
    assert!(sandbox.moved(Purpose::Storage) >= 2 * output_bytes - 28);
    let run = sandbox.ok(&format!("run {VARIANTS} --reuse none -o third cohort/*.bam"));
    assert!(sandbox.moved(Purpose::Storage) > run["report"]["input_bytes"].as_u64().unwrap());
    assert!(sandbox.vcf("second") == expected && sandbox.vcf("third") == expected);
}

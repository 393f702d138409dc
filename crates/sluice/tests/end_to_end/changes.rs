//! Delivering the changes of a cohort, and fetching the versions in its store.

use crate::sandbox::{PYTHON, Sandbox, VARIANTS, has_tool};
use sluice_protocol::Purpose;

/// A cluster whose data set `reads` has the sample A, and which has delivered that as changes to `first`.
/// B.bam and C.bam are yet to be added.
fn after_the_first_night(sandbox: &Sandbox) -> String {
    sandbox.cohort(1_000_000);
    sandbox.shell(
        r"set -- cohort/*.bam
        for name in A B C; do
            samtools view -h $1 | sed -E '/^@RG/s/SM:[^\t]*/SM:'$name/ | samtools view -b -o $name.bam
            shift
        done",
    );
    sandbox.up("--threads 2 --schedulers 1");
    sandbox.ok("data put reads A.bam");
    let night = format!("{VARIANTS} --deliver changes data:reads");
    sandbox.ok(&format!("run {night} -o first"));
    night
}

fn changes(sandbox: &Sandbox, folder: &str) -> String {
    sandbox.shell(&format!("grep -v '^sample' {folder}/changes.tsv | xargs echo -n"))
}

#[test]
fn changes_count_from_the_last_job_that_its_own_user_has_had_delivered() {
    let sandbox = Sandbox::new();
    let night = after_the_first_night(&sandbox);
    let files = "changes.tsv new-samples.vcf.gz new-samples.vcf.gz.csi new-samples.vcf.gz.tbi \
        sites.vcf.gz sites.vcf.gz.csi sites.vcf.gz.tbi";
    assert_eq!(sandbox.names("first").join(" "), files);
    assert_eq!(changes(&sandbox, "first"), "#since none A added");
    assert_eq!(sandbox.moved(Purpose::Download), 0);

    // Neither a piece nor another user's delivery counts.
    sandbox.ok("data add reads B.bam");
    sandbox.ok(&format!("run {night}"));
    sandbox.ok("fetch 2 --samples B -o piece");
    sandbox.ok("credentials issue cluster/credentials --user ada");
    sandbox.shell("sluice share job-2 ada; sluice share data:reads ada");
    let ada = "--credential cluster/credentials/client-ada.pem";
    sandbox.ok(&format!("{ada} wait 2 -o hers"));
    assert_eq!(changes(&sandbox, "hers"), "#since job-1 B added");
    assert_eq!([1, 2].map(|job| sandbox.status(job).delivered), [Some(true), Some(false)]);
    sandbox.fails(&format!("{ada} run {night} --since 1"), "not shared with ada");

    sandbox.ok("data add reads C.bam --remove A.bam");
    sandbox.ok(&format!("run {night} -o first --overwrite"));
    assert_eq!(changes(&sandbox, "first"), "#since job-1 A withdrawn B added C added");
    sandbox.ok(&format!("run {night} -o idle"));
    assert_eq!(changes(&sandbox, "idle"), "#since job-3");
    assert_eq!(sandbox.shell("bcftools view -H idle/new-samples.vcf.gz"), "");
    if has_tool(&format!("{PYTHON} -c 'import pyarrow'")) {
        let script = "import sluice
job = sluice.Cluster().submit('variants', 'data:reads', reference='cohort/reference.fa', deliver='changes', since=2)
job.fetch('python')
print(*sorted(set(job.to_arrow()['sample'].to_pylist())))";
        sandbox.write("night.py", script);
        let library = concat!(env!("CARGO_MANIFEST_DIR"), "/../../python");
        assert_eq!(sandbox.shell(&format!("PYTHONPATH={library} {PYTHON} -B night.py")), "B C\n");
        assert_eq!(changes(&sandbox, "python"), "#since job-2 A withdrawn C added");
    }
}

#[test]
fn a_version_gives_the_same_text_by_every_way_and_is_no_input() {
    let sandbox = Sandbox::new();
    let night = after_the_first_night(&sandbox);
    sandbox.ok("data add reads B.bam");
    sandbox.ok(&format!("run {night} -o second"));
    sandbox.ok(&format!("run {VARIANTS} --cluster= -o both A.bam B.bam"));
    let expected = sandbox.vcf("both");
    for command in ["fetch 2", "fetch 2 --download", "wait 2 --deliver all", "data get job-2"] {
        sandbox.ok(&format!("{command} -o whole --overwrite"));
        assert!(sandbox.vcf("whole") == expected, "{command}");
    }
    assert!(sandbox.shell("sluice fetch 2").as_bytes() == expected);
    sandbox.ok("fetch 2 -o cut --shard-size 1kB");
    sandbox
        .shell("cmp <(bcftools concat -a cut/*.gz | grep -v '^#') <(bcftools view -H both/*.gz)");
    sandbox.fails("run sort data:job-2", "lies in a cohort store");
    sandbox.fails(
        &format!("run {VARIANTS} --deliver changes --cluster= -o none A.bam"),
        "on a cluster",
    );

    sandbox.reconfigure_workers("s/^root = .*/root = []/");
    sandbox.ok("fetch 2 --deliver changes -o laptop");
    sandbox.shell("cd second; for name in *.tsv *.gz; do zcmp $name ../laptop/$name; done");
}

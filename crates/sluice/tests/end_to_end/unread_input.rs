//! Input is read or refused, and what is no input is not counted.

use crate::inputs::write_lane;
use crate::sandbox::Sandbox;

const SMALL: &str = "--threads 1 --schedulers 1 --workers 2";

#[test]
fn what_cannot_be_looked_at_is_not_taken_for_a_file_of_another_kind() {
    let sandbox = Sandbox::unprivileged();
    write_lane(&sandbox, "a.sam");
    for (scene, named) in [
        ("ln -s ../disk/run reads/2026.01.05", "2026.01.05"),
        ("mkdir -p closed/run; chmod 0 closed; ln -s ../closed/run reads/batch", "batch"),
        ("mkdir -p reads/batch/deep; chmod 644 reads/batch", "deep"),
        ("cp a.sam reads/b.aligned; chmod 0 reads/b.aligned", "b.aligned"),
    ] {
        sandbox.shell(&format!("mkdir reads; cp a.sam reads; {scene}"));
        sandbox.fails("run variants --reference ref.fa --recursive reads -o out", named);
        sandbox.shell("mkdir -p closed; chmod -R u+rwX reads closed; rm -r reads closed");
    }
}

#[test]
fn an_empty_subfolder_may_be_a_disk_that_is_not_mounted() {
    let sandbox = Sandbox::with_cluster(SMALL);
    sandbox.shell("mkdir -p texts/disk{1,2}; echo one >texts/disk1/a; touch texts/disk2/.keep");
    let folder = sandbox.path("texts").display().to_string();
    sandbox.fails("run wordcount --recursive texts", "disk2 holds no file");
    sandbox.fails(&format!("data adopt all {folder}"), "disk2 holds no file");
    sandbox.ok(&format!("submit wordcount --adopt {folder} data:lazy"));
    crate::sandbox::until("it waits", || sandbox.shell("sluice data ls").contains("disk2"));
    sandbox.shell("echo two >b; mv b texts/disk2");
    sandbox.ok("wait 1 -o out");
    assert_eq!(sandbox.parts("out"), b"one\t1\ntwo\t1\n");
    sandbox.shell("mkdir texts/spare; touch texts/spare/_SUCCESS");
    assert_eq!(sandbox.ok(&format!("data adopt all {folder}"))["files"], 2);
}

#[test]
fn what_an_overwrite_has_put_aside_is_input_only_if_it_is_named() {
    let sandbox = Sandbox::with_cluster(SMALL);
    sandbox.shell(
        "count() { echo $1 >text; sluice --cluster= run wordcount text -o all/a --overwrite; }
        count one; count two; echo kept >all/a.previous/notes; count three
        mkdir all/own.previous; echo own >all/own.previous/text",
    );
    let all = sandbox.path("all").display().to_string();
    sandbox.ok(&format!("data adopt all {all}"));
    let count = |input: &str| {
        sandbox.ok(&format!("run wordcount {input} -o out --overwrite"));
        sandbox.shell("cut -f1 out/* | xargs")
    };
    for input in ["data:all", &format!("--adopt {all} data:lazy"), "--recursive all"] {
        assert_eq!(count(input), "1 own three\n", "{input}");
    }
    sandbox.ok(&format!("data adopt named {all} a.previous/part-00000.tsv"));
    assert_eq!([count("all/a.previous"), count("data:named")], ["1 two\n"; 2]);
    sandbox.shell("cp -r all/a all/a.previous-0123456789");
    sandbox.fails("run wordcount --recursive all", "left from an --overwrite");
}

#[test]
fn packed_files_are_neither_passed_over_nor_read_as_text() {
    let sandbox = Sandbox::new();
    sandbox.write("b.fq", "@r\nGGGG\n+\nIIII\n");
    sandbox.write("reads/a.fq", "@r\nACGT\n+\nIIII\n");
    let python = |call| {
        format!(
            "python3 -c 'import bz2, lzma, sys, zlib; b = open(0, \"rb\").read(); sys.stdout.buffer.write({call})' <b.fq"
        )
    };
    for (name, packer) in [
        ("s_1_sequence.txt.bz2", python("bz2.compress(b)")),
        ("b.fq.lzma", python("lzma.compress(b, lzma.FORMAT_ALONE)")),
        ("nameless", python("zlib.compress(b)")),
        ("raw.deflate", python("zlib.compress(b)[2:-4]")),
        ("run.tar", "tar c b.fq".into()),
        ("star.out.tgz", "tar cz b.fq".into()),
        ("twice.gz", "gzip <b.fq | gzip".into()),
    ] {
        sandbox.shell(&format!("{packer} >reads/{name}"));
        sandbox.fails("run kmers -k 4 reads -o out", name);
        sandbox
            .fails(&format!("run wordcount reads/{name} -o out --split-size 7"), "only plain text");
        sandbox.shell(&format!("rm reads/{name}"));
    }
    sandbox.write("reads/b.fq.gz.xyz", b"\x01\xff");
    sandbox.fails("run kmers -k 4 reads -o out", "b.fq.gz.xyz");
    sandbox.shell("mv reads/b.fq.gz.xyz reads/a.fq.fxi; mkdir reads/out");
    sandbox.shell(
        "echo report >report; python3 -m zipfile -c reads/a_fastqc.zip report; cd reads
        cp a_fastqc.zip sheet.xlsx; gzip <../report >notes.txt.gz; gzip </dev/null >none.gz",
    );
    sandbox.ok("run kmers -k 4 reads -o reads/out");
}

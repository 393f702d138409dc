//! Inputs with equal content are refused by the jobs that count reads, however they are given.

use crate::sandbox::{Sandbox, has_tool};

const HEADER: &str = "@SQ\tSN:c\tLN:1\n@RG\tID:g\tSM:s\n";
const VARIANTS: &str = "variants --reference ref.fa";

/// Longer than the start by which most files are told apart. Only its last base is `last`.
fn reads(last: char) -> String {
    let read = |number, base| format!("r{number}\t0\tc\t1\t60\t1M\t*\t0\t0\t{base}\tI\tRG:Z:g\n");
    let lines = (0..3000).map(|number| read(number, 'C')).chain([read(3000, last)]);
    HEADER.to_owned() + &String::from_iter(lines)
}

fn said(sandbox: &Sandbox, job: &str) -> String {
    sandbox.shell(&format!("rm -rf out; sluice run {job} -o out 2>&1 && echo accepted || true"))
}

#[track_caller]
fn assert_refused(sandbox: &Sandbox, job: &str, names: [&str; 2]) {
    let refusal = said(sandbox, job);
    let is_named = |words: &&str| refusal.contains(words);
    assert!(
        names.iter().chain(&["would count twice", "--allow-duplicates"]).all(is_named),
        "{job}: {refusal}"
    );
    assert!(!sandbox.path("out").exists());
    assert_accepted(sandbox, &format!("{job} --allow-duplicates"));
}

#[track_caller]
fn assert_accepted(sandbox: &Sandbox, job: &str) {
    let said = said(sandbox, job);
    assert!(said.ends_with("accepted\n"), "{job}: {said}");
}

#[test]
fn equal_files_are_refused_on_one_machine_and_by_their_paths() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.write("ref.fa", ">c\nA\n");
    for name in ["one", "copy"] {
        sandbox.write(&format!("{name}.sam"), reads('C'));
        sandbox.write(&format!("{name}.fq"), "@r\nACGT\n+\nIIII\n");
        sandbox.write(&format!("no-reads-{name}.sam"), HEADER);
        sandbox.write(&format!("no-reads-{name}.fq"), "");
    }
    sandbox.write("other.sam", reads('G'));
    sandbox.shell("gzip -n <no-reads-one.fq | tee no-reads-one.fq.gz >no-reads-copy.fq.gz");
    for place in ["--cluster=", ""] {
        let (variants, kmers) = (format!("{VARIANTS} {place}"), format!("kmers -k 3 {place}"));
        assert_refused(
            &sandbox,
            &format!("{variants} one.sam other.sam copy.sam"),
            ["one.sam", "copy.sam"],
        );
        assert_refused(&sandbox, &format!("{kmers} one.fq copy.fq"), ["one.fq", "copy.fq"]);
        assert_accepted(&sandbox, &format!("{variants} one.sam other.sam no-reads-*.sam"));
        assert_accepted(&sandbox, &format!("{kmers} one.fq no-reads-*.fq*"));
        assert_accepted(&sandbox, &format!("wordcount {place} one.sam copy.sam"));
        let refusal = said(&sandbox, &format!("{kmers} --allow-duplicates one.fq ./one.fq"));
        assert!(refusal.contains("given twice"), "{refusal}");
    }
}

#[test]
fn a_part_of_a_file_is_refused_under_any_plan_and_on_a_later_night() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.write(
        "simulate.py",
        r#"
from random import choices, randrange, seed
seed(1)
genome = "".join(choices("ACGT", k=20000))
open("ref.fa", "w").write(f">c\n{genome}\n")
def read(number):
    at, qualities = randrange(19900), "".join(choices("5:?FI", k=100))
    return f"r{number}\t0\tc\t{at + 1}\t60\t100M\t*\t0\t0\t{genome[at:at + 100]}\t{qualities}\n"
ann, bob = ([read(number) for number in range(5000)] for _ in range(2))
for name, reads in {"ann": ann, "bob": bob, "part": ann[::3]}.items():
    open(f"{name}.sam", "w").writelines(["@SQ\tSN:c\tLN:20000\n", *reads])
"#,
    );
    sandbox.shell("python3 simulate.py; sluice data put cohort ann.sam bob.sam");
    let job = |words: &str| format!("{VARIANTS} {words}");
    assert_accepted(&sandbox, &job("ann.sam bob.sam"));
    // The first finds pileups of two whole files, and maps the third only in its region.
    for options in ["--regions c:500-510", "--reuse none --split-size 100kB", "", "--cluster="] {
        let words = format!("{options} ann.sam bob.sam part.sam");
        assert_refused(&sandbox, &job(&words), ["ann.sam", "part.sam"]);
    }
    assert_accepted(&sandbox, &job("data:cohort"));
    sandbox.ok("data add cohort part.sam");
    for _night in 0..2 {
        assert_refused(&sandbox, &job("data:cohort"), ["ann.sam", "part.sam"]);
    }
}

/// Writes `ref.fa`, Ann's two chunks of one run, and an extract of the first that no sample of its reads can show.
fn chunks_and_an_extract(sandbox: &Sandbox) {
    sandbox.write(
        "simulate.py",
        r#"
from random import choices, randrange, seed
seed(1)
genome = "".join(choices("ACGT", k=400000))
open("ref.fa", "w").write(f">c\n{genome}\n")
def read(number, at):
    return f"A1:7:F:1:{number}\t0\tc\t{at + 1}\t60\t50M\t*\t0\t0\t{genome[at:at + 50]}\t{'F' * 50}\tRG:Z:1\n"
reads = list(enumerate(sorted(randrange(399900) for _ in range(40000))))
gene = [one for one in reads[::2] if 250000 < one[1] < 250100]
for name, own in {"ann": reads[::2], "chunk": reads[1::2], "gene": gene}.items():
    lines = ["@SQ\tSN:c\tLN:400000\n@RG\tID:1\tSM:Ann\n", *(read(*one) for one in own)]
    open(f"reads/{name}.sam", "w").writelines(lines)
"#,
    );
    sandbox.shell("mkdir reads; python3 simulate.py");
}

#[test]
fn an_extract_is_refused_beside_its_source_wherever_the_two_lie() {
    let sandbox = Sandbox::with_cluster("--workers 3 --schedulers 1 --threads 1");
    chunks_and_an_extract(&sandbox);
    let (job, names) = (|words: &str| format!("{VARIANTS} {words}"), ["ann.sam", "gene.sam"]);
    assert_refused(&sandbox, &job("reads"), names);
    sandbox.ok("data put uploaded reads/ann.sam reads/chunk.sam --block-size 1MB");
    sandbox.shell("mv reads/gene.sam .; sluice data adopt adopted $PWD/reads; mv gene.sam reads");
    for (set, addition) in [
        ("uploaded", "add uploaded reads/gene.sam"),
        ("adopted", "add adopted --adopt $PWD/reads gene.sam"),
    ] {
        let night = job(&format!("data:{set}"));
        assert_accepted(&sandbox, &night);
        sandbox.shell(&format!("sluice data {addition}"));
        for _night in 0..2 {
            assert_refused(&sandbox, &night, names);
        }
    }
}

#[test]
fn a_folder_refuses_an_extract_of_a_file_that_is_at_hand_and_needs_none_that_is_archived() {
    let sandbox = Sandbox::new();
    chunks_and_an_extract(&sandbox);
    let add = |files: &str| {
        sandbox.shell(&format!("sluice cohort add study {files} 2>&1 && echo accepted || true"))
    };
    let is_refusal = |said: String| said.contains("ann.sam and gene.sam have the same reads");
    sandbox.ok("cohort init study --reference ref.fa");
    assert!(is_refusal(add("reads")));
    assert!(add("reads/ann.sam").ends_with("accepted\n"));
    assert!(is_refusal(add("reads/gene.sam")));
    sandbox.shell("mkdir other; mv reads/ann.sam other");
    assert!(is_refusal(add("other/ann.sam reads/gene.sam")));
    sandbox.shell("rm other/ann.sam");
    assert!(add("reads/chunk.sam").ends_with("accepted\n"));
    sandbox.ok("cohort update study");
}

#[test]
fn a_reference_counts_with_the_reads_only_if_the_user_says_so() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.write("in/reads.fq", "@r\nACGT\n+\nIIII\n");
    sandbox.write("in/genome.fa", ">c\nACGTACGT\n");
    sandbox.write("files", "in/reads.fq\nin/genome.fa\n");
    sandbox.write("folders", "in\n");
    sandbox.ok("data put both in/reads.fq in/genome.fa");
    for input in ["--cluster= in", "in", "--input-list folders", "data:both"] {
        let refusal = said(&sandbox, &format!("kmers -k 3 {input}"));
        assert!(refusal.contains("genome.fa is FASTA"), "{input}: {refusal}");
        assert_accepted(&sandbox, &format!("kmers -k 3 --allow-mixed {input}"));
    }
    for input in ["in/reads.fq in/genome.fa", "--input-list files"] {
        assert_accepted(&sandbox, &format!("kmers -k 3 {input}"));
    }
}

#[test]
fn a_file_beside_its_own_gzip_is_refused() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.write("reads/a.fq", "@r\nACGT\n+\nIIII\n");
    sandbox.write("other/a.fq", "@r\nACGA\n+\nIIII\n");
    sandbox.shell("gzip -k reads/a.fq && gzip other/a.fq");
    sandbox.ok("data put both reads/a.fq reads/a.fq.gz");
    let first_night = format!("--adopt {} data:lazy", sandbox.path("reads").display());
    for input in ["--cluster= reads", "reads", "data:both"] {
        assert_refused(&sandbox, &format!("kmers -k 3 {input}"), ["a.fq.gz", "a.fq,"]);
    }
    let refusal = said(&sandbox, &format!("kmers -k 3 {first_night}"));
    assert!(refusal.contains("would count twice"), "{refusal}");
    sandbox.ok("data put plain reads/a.fq");
    sandbox.ok("data put zipped other/a.fq.gz");
    let others = "reads/a.fq other/a.fq.gz";
    for input in [&format!("--cluster= {others}"), others, "data:plain data:zipped"] {
        assert_accepted(&sandbox, &format!("kmers -k 3 {input}"));
    }
}

#[test]
fn equal_files_are_refused_within_and_across_data_sets_of_every_kind() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    let fastq = |last| "@r\nACGT\n+\nIIII\n".repeat(5000) + &format!("@r\nACG{last}\n+\nIIII\n");
    for name in ["path", "uploaded", "hashed", "trusted", "lazy", "both/a", "both/b"] {
        sandbox.write(&format!("{name}/{}.fq", name.replace('/', "-")), fastq('T'));
    }
    sandbox.write("other/other.fq", fastq('A'));
    sandbox.shell(
        "sluice data put uploaded uploaded/*.fq; sluice data adopt hashed $PWD/hashed
        sluice data adopt trusted $PWD/trusted --trust-copies; sluice data adopt both $PWD/both",
    );
    let kmers = |inputs: &str| format!("kmers -k 3 {inputs}");
    assert_refused(&sandbox, &kmers("data:both"), ["both-a.fq", "both-b.fq"]);
    let inputs = ["path", "data:uploaded", "data:hashed", "data:trusted"];
    for (at, one) in inputs.iter().enumerate() {
        for other in &inputs[..at] {
            let names =
                [one, other].map(|input| format!("{}.fq", input.trim_start_matches("data:")));
            assert_refused(&sandbox, &kmers(&format!("{one} {other}")), [&names[0], &names[1]]);
        }
        assert_accepted(&sandbox, &kmers(&format!("{one} other")));
    }
    let refusal = said(&sandbox, &kmers("--adopt $PWD/lazy data:lazy path"));
    assert!(
        refusal.contains("lazy.fq of data:lazy") && refusal.contains("equal content"),
        "{refusal}"
    );
    assert_accepted(&sandbox, &format!("wordcount {}", inputs.join(" ")));
}

#[test]
fn one_file_is_not_counted_both_directly_and_through_an_overlay() {
    if !has_tool("unshare --map-root-user --mount true") {
        return;
    }
    let sandbox = Sandbox::new();
    sandbox.write("lower/text", "word");
    sandbox.write(
        "script",
        "mkdir upper work merged
        mount -t overlay none -o lowerdir=lower,upperdir=upper,workdir=work merged ||
            { echo no overlay; exit; }
        sluice run wordcount -o out lower/text merged/text 2>&1 || true
        rmdir work/work",
    );
    let said = sandbox.shell("unshare --map-root-user --mount sh script");
    assert!(said.contains("given twice") || said.contains("no overlay"), "{said}");
}

#[test]
fn a_trusted_file_that_is_written_with_its_time_set_back_is_refused() {
    let sandbox = Sandbox::with_cluster("--workers 2 --schedulers 1 --threads 1");
    sandbox.write("trusted/text", "old\n");
    sandbox.shell(
        "sluice data adopt trusted $PWD/trusted --trust-copies; touch -r trusted/text then
        sleep 0.05; echo new 1<>trusted/text; touch -r then trusted/text",
    );
    let refusal = said(&sandbox, "wordcount data:trusted");
    assert!(refusal.contains("text has changed"), "{refusal}");
}

#[test]
fn two_wells_of_one_read_are_told_apart_by_the_sequencers_names() {
    let sandbox = Sandbox::new();
    let (bases, qualities) = ("ACGGTCATTG".repeat(4), "CFGHHGHFGH".repeat(4));
    sandbox.write("ref.fa", format!(">c\n{bases}\n"));
    let write_well = |well: &str, tile: u32| {
        let name = format!("M0123:45:000-ABCDE:1:{tile}:1476:7533");
        sandbox.write(&format!("{well}.fq"), format!("@{name} {well}\n{bases}\n+\n{qualities}\n"));
        let header = format!("@SQ\tSN:c\tLN:40\n@RG\tID:g\tSM:{well}\n");
        let read = format!("{name}\t0\tc\t1\t60\t40M\t*\t0\t0\t{bases}\t{qualities}\tRG:Z:g\n");
        sandbox.write(&format!("{well}.sam"), header + &read);
    };
    write_well("A", 1101);
    for (tile, verdict) in [(1101, "the same reads"), (2114, "accepted")] {
        write_well("B", tile);
        for job in ["kmers -k 21 A.fq B.fq", &format!("{VARIANTS} A.sam B.sam")] {
            let said = said(&sandbox, job);
            assert!(said.contains(verdict), "{job}: {said}");
        }
    }
}

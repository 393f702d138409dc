//! What the documents tell a user to do is done here: the README, the tutorial, the recipes, the
//! Python client and the examples.

use crate::sandbox::Sandbox;
use sluice_testing::skip;
use std::fs;
use std::path::Path;
use std::time::Duration;

const REPOSITORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// A sandbox with Python's programs on `PATH`, if `make test` has prepared this clone.
fn prepared_sandbox() -> Option<Sandbox> {
    let (mut sandbox, python) = (Sandbox::new(), format!("{REPOSITORY}/target/python/bin"));
    let lab = sandbox.program.with_file_name("sluice-lab");
    if !lab.exists() || !Path::new(&python).join("snakemake").exists() {
        skip("run `make setup build` first");
        return None;
    }
    let cache = sandbox.path(".cache").display().to_string();
    sandbox.set("XDG_CACHE_HOME", cache);
    sandbox.set("PATH", format!("{python}:{}", std::env::var("PATH").unwrap()));
    sandbox.set("REPOSITORY", REPOSITORY);
    sandbox.set("PYTHONDONTWRITEBYTECODE", "1");
    sandbox.timeout = Duration::from_secs(600);
    Some(sandbox)
}

/// What a page's script prints after each block.
const END_OF_BLOCK: &str = "-- end of block --\n";

/// Runs the `sh` and `python` blocks of a text in one shell, and returns all that they print. A
/// `text` block must show what the block before it prints, apart from the width of its columns.
fn follow(sandbox: &Sandbox, text: &str) -> String {
    let mut script = String::new();
    let mut shown: Vec<Option<&str>> = Vec::new();
    for block in text.split("```").skip(1).step_by(2) {
        match block.split_once('\n').unwrap() {
            ("sh", commands) => script += commands,
            ("python", code) => {
                script += &format!("PYTHONPATH=$REPOSITORY/python python - <<'END'\n{code}END\n");
            }
            ("text", output) => {
                *shown.last_mut().expect("no command comes before the output") = Some(output);
                continue;
            }
            (language, _) => panic!("cannot run a block of {language:?}"),
        }
        script += &format!("printf %s '{END_OF_BLOCK}'\n");
        shown.push(None);
    }
    let printed = sandbox.shell(&script);
    let outputs: Vec<_> = printed.split_terminator(END_OF_BLOCK).collect();
    assert_eq!(outputs.len(), shown.len(), "{printed}");
    for (output, shown) in outputs.iter().zip(shown) {
        if let Some(shown) = shown {
            assert_eq!(cells(output), cells(shown), "the page should show:\n{output}");
        }
    }
    outputs.concat()
}

fn cells(table: &str) -> Vec<Vec<&str>> {
    table.lines().map(|line| line.split_whitespace().collect()).collect()
}

fn page(path: &str) -> String {
    fs::read_to_string(format!("{REPOSITORY}/{path}")).unwrap()
}

#[test]
#[should_panic(expected = "the page should show")]
fn a_page_that_shows_the_wrong_output_fails() {
    follow(&Sandbox::new(), "```sh\necho 1\n```\n```sh\necho 2\n```\n```text\n1\n```");
}

#[test]
fn the_readmes_commands_give_what_it_shows() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let readme = page("README.md");
    let (_, once_installed) = readme.split_once("In an empty folder").unwrap();
    assert!(follow(&sandbox, once_installed).contains("GENE1"));
}

#[test]
fn the_tutorials_commands_work() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let printed = follow(&sandbox, &page("docs/start/tutorial.md"));

    let said = |who| printed.lines().find_map(|line| line.strip_prefix(who)).expect(who);
    assert_eq!(said("depth by samtools:"), said("depth by sluice:"));
    assert_eq!(sandbox.vcf("counts"), sandbox.vcf("counts-2"));
    assert!(printed.contains("sample\tchange\nS001\tadded\nCHROM\t"), "{printed}");
    assert!(!sandbox.path("cluster").exists(), "the tutorial leaves its cluster running");
}

#[test]
fn the_commands_of_the_guide_to_samples_work() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let printed = follow(&sandbox, &page("docs/guide/samples.md"));
    assert!(printed.contains("held father, and is removed"), "{printed}");
    let changes = sandbox.shell("tail -qn +3 tuesday/changes.tsv wednesday/changes.tsv");
    assert_eq!(changes, "child\tchanged\nmother\tchanged\nfather\twithdrawn\n");
}

#[test]
fn the_questions_of_the_guide_are_answered() {
    let Some(sandbox) = prepared_sandbox() else { return };
    follow(&sandbox, &page("docs/guide/questions.md"));
    assert_eq!(sandbox.shell("bcftools query --list-samples piece.vcf"), "S001\nS002\n");
}

/// Each recipe must print what it shows, and that must have what `sluice-lab example` has planted
/// for it.
mod recipes {
    use super::{follow, page, prepared_sandbox};

    fn finds(recipe: &str, findings: &[&str]) {
        let Some(sandbox) = prepared_sandbox() else { return };
        let printed = follow(&sandbox, &page(&format!("docs/recipes/{recipe}.md")));
        let printed = printed.replace('\t', " ");
        for finding in findings {
            assert!(printed.contains(finding), "{finding:?} is not in:\n{printed}");
        }
    }

    #[test]
    fn nightly_cohort() {
        finds("nightly-cohort", &["change\nS005 added\nFILE\nS006.bam\n", "S005 S006\n"]);
    }

    #[test]
    fn rare_carriers() {
        finds("rare-carriers", &["chr1 14600 "]);
    }

    #[test]
    fn association_export() {
        finds("association-export", &["chr2:40000:"]);
    }

    #[test]
    fn new_mutations() {
        finds("new-mutations", &["S004 S006 unrelated parent-child contradicted", "chr1 14600 "]);
    }

    #[test]
    fn mosaics() {
        finds("mosaics", &["chr1 10400 ", "chr2 20700 "]);
    }

    #[test]
    fn sample_checks() {
        finds("sample-checks", &["duplicated", "contaminated", "thin", "swapped", "S001 S003 "]);
    }

    #[test]
    fn panel_coverage() {
        finds("panel-coverage", &["\nchr10 8"]);
    }

    #[test]
    fn withdrawal() {
        finds("withdrawal", &["S002 withdrawn\n", "no file of the cohort", "S001 S003 S004\n"]);
    }
}

#[test]
fn the_python_client_installs_is_typed_and_works() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let script = r#"
        pip install --quiet --no-index --no-build-isolation --no-deps --target site \
            "$REPOSITORY/python"
        mypy --config-file "$REPOSITORY/python/pyproject.toml" "$REPOSITORY/python/sluice"
        PYTHONPATH=$PWD/site python -m unittest discover --verbose "$REPOSITORY/python/tests""#;
    sandbox.shell(script);
}

#[test]
fn random_questions_get_one_answer_in_every_format_and_from_python() {
    let Some(sandbox) = prepared_sandbox() else { return };
    sandbox.shell(
        r#"PYTHONPATH="$REPOSITORY/python:$REPOSITORY/python/tests" python -B -m unittest random_questions"#,
    );
}

#[test]
fn the_snakemake_example_runs_its_job_on_the_cluster_once() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let expected = sandbox.cohort(3_000_000);
    sandbox.up("--threads 1");
    let snakemake = r#"snakemake --cores 1 \
        --snakefile "$REPOSITORY/examples/snakemake/Snakefile" \
        --config reference=cohort/reference.fa bams=cohort"#;
    sandbox.shell(snakemake);
    sandbox.shell(snakemake);
    assert_eq!(sandbox.vcf("counts"), expected);
    assert_eq!(sandbox.job_count(), 1);
    assert_eq!(
        fs::read_to_string(sandbox.path("alleles-by-sample.tsv")).unwrap().lines().count(),
        5
    );
}

#[test]
fn the_commands_of_the_guide_to_cohorts_work() {
    let Some(sandbox) = prepared_sandbox() else { return };
    follow(&sandbox, &page("docs/guide/cohorts.md"));
    sandbox.shell(
        "sluice run variants --reference example/reference.fa --genotypes -o plain example/S00[1-6].bam",
    );
    assert_eq!(sandbox.vcf("whole"), sandbox.vcf("plain"));
}

#[test]
fn the_examples_for_slurm_and_snakemake_keep_a_cohort() {
    const SBATCH: &str = r#"#!/bin/bash
        set -eu; range=1-1
        while (($#)); do case $1 in --array) range=$2 ;; --wrap) command=$2 ;; esac; shift; done
        seq ${range/-/ } | xargs -P 0 -I N env SLURM_ARRAY_TASK_ID=N sh -c "$command" >&2
        echo 7"#;
    let Some(sandbox) = prepared_sandbox() else { return };
    let expected = sandbox.cohort(3_000_000);
    sandbox.write("bin/sbatch", SBATCH);
    sandbox.shell(
        r#"chmod +x bin/sbatch; sluice cohort init 'by slurm' --reference cohort/reference.fa
        PATH=$PWD/bin:$PATH "$REPOSITORY/examples/slurm/night.sh" 'by slurm' cohort tonight 3
        sluice fetch 'by slurm' -o all"#,
    );
    assert_eq!(sandbox.vcf("all"), expected);
    // A night that is repeated keeps its changes.
    let told = sandbox.shell(
        r#"mkdir reads; for night in 123 45 45; do
            cp cohort/S00[$night].bam reads
            snakemake --forcerun update --cores 8 --snakefile "$REPOSITORY/examples/snakemake/cohort.smk" \
                --config reference=cohort/reference.fa reads=reads night=$night >&2
        done; xargs <changes/45/changes.tsv"#,
    );
    assert_eq!(told, "#since job-1 sample change S004 added S005 added\n");
}

#[test]
fn the_snakemake_examples_leave_out_no_reads_after_a_trial_or_for_their_format() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let expected = sandbox.cohort(3_000_000);
    sandbox.shell(
        r#"mkdir reads; cp cohort/S00[1-4].bam reads; samtools view -h -o reads/S005.sam cohort/S005.bam
        flow() { snakemake --cores 4 --snakefile "$REPOSITORY/examples/snakemake/$1" --config reference=cohort/reference.fa "${@:2}" >&2; }
        flow Snakefile bams=reads
        flow cohort.smk reads=reads cohort=trial night=trial
        sluice cohort init study --reference cohort/reference.fa
        flow cohort.smk reads=reads night=monday
        sluice fetch study -o whole"#,
    );
    assert_eq!(sandbox.vcf("counts"), expected);
    assert_eq!(sandbox.vcf("whole"), expected);
}

#[test]
fn bash_completes_commands_jobs_and_their_options() {
    let complete = |words: &str| {
        let script = format!(
            r#"source <(sluice completions bash); COMP_WORDS=({words})
            COMP_CWORD=$((${{#COMP_WORDS[@]}} - 1))
            _sluice sluice "${{COMP_WORDS[-1]}}" "${{COMP_WORDS[-2]}}"; echo "${{COMPREPLY[@]}}""#
        );
        Sandbox::new().shell(&script)
    };
    assert_eq!(complete("sluice pro"), "probe\n");
    assert_eq!(complete("sluice run va"), "variants\n");
    assert_eq!(complete("sluice run variants --refe"), "--reference\n");
}

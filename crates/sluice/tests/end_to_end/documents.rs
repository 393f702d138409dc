//! What the documents tell a user to do is done here: the tutorial, the Python client, the
//! Snakemake example.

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

fn commands_of(document: &str) -> String {
    let text = fs::read_to_string(format!("{REPOSITORY}/docs/{document}")).unwrap();
    text.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

#[test]
fn the_tutorials_commands_work() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let printed = sandbox.shell(&commands_of("start/tutorial.md"));

    let said = |who| printed.lines().find_map(|line| line.strip_prefix(who)).expect(who);
    assert_eq!(said("depth by samtools:"), said("depth by sluice:"));
    assert_eq!(sandbox.vcf("counts"), sandbox.vcf("counts-2"));
    assert!(printed.contains("sample\tchange\nS001\tadded\nCHROM\t"), "{printed}");
    assert!(!sandbox.path("cluster").exists(), "the tutorial leaves its cluster running");
}

#[test]
fn the_commands_of_the_guide_to_samples_work() {
    let Some(sandbox) = prepared_sandbox() else { return };
    sandbox.up("--threads 1 --schedulers 1");
    sandbox.shell("sluice-lab cohort -o cohort --size 6MB --samples 6");
    let printed = sandbox.shell(&commands_of("guide/samples.md"));
    assert!(printed.contains("held S002, and is removed"), "{printed}");
}

#[test]
fn the_questions_of_the_guide_are_answered() {
    let Some(sandbox) = prepared_sandbox() else { return };
    let guide = fs::read_to_string(format!("{REPOSITORY}/docs/guide/questions.md")).unwrap();
    let commands =
        guide.split("```").skip(1).step_by(2).map(|block| match block.split_once('\n').unwrap() {
            ("python", code) => {
                format!("PYTHONPATH=$REPOSITORY/python python - <<'END'\n{code}END\n")
            }
            (_, lines) => lines.into(),
        });
    let printed = sandbox.shell(&commands.collect::<String>());
    let rows = sandbox.shell("bcftools view -H night-2/sites.vcf.gz").lines().count();
    assert!(printed.contains(&format!("\n{rows} alleles in job 2\n")), "{printed}");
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
    let printed = sandbox.shell(&commands_of("guide/cohorts.md"));
    assert!(printed.contains("sample\tchange\nS007\tadded\nS008\tadded\nCHROM\t"), "{printed}");
    assert!(printed.contains("0 added, 0 changed, 1 withdrawn"), "{printed}");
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

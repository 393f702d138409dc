# Keeps a cohort in a folder. Each new file is one job, and the changes of each night go to changes/NIGHT.
#
#   snakemake --cores 8 --snakefile examples/snakemake/cohort.smk --config reference=ref.fa reads=folder night=2027-01-10
#
# Neither the cohort nor the changes are the output of any rule, since Snakemake deletes the outputs of a job that fails or
# is repeated. Changes that have appeared are not told again. So files that come after them wait for the next night.

from pathlib import Path

COHORT = config.get("cohort", "study")
FILES = sorted(path.name for path in Path(config["reads"]).iterdir() if path.suffix in (".bam", ".cram"))


rule update:
    input:
        expand("added/{file}", file=FILES),
    output:
        touch(f"updated/{config['night']}"),
    params:
        changes=f"changes/{config['night']}",
    threads: workflow.cores
    shell:
        "test -e {params.changes:q}/changes.tsv || sluice cohort update {COHORT:q} --threads {threads} -o {params.changes:q}"


rule add:
    input:
        reads=str(Path(config["reads"], "{file}")),
        cohort=ancient("cohort-made"),
    output:
        touch("added/{file}"),
    threads: 4
    retries: 2
    shell:
        "sluice cohort add {COHORT:q} --threads {threads} {input.reads:q}"


rule init:
    input:
        config["reference"],
    output:
        touch("cohort-made"),
    shell:
        "sluice cohort init {COHORT:q} --reference {input:q} --genotypes"

# Keeps a cohort in a folder. Each new file is one job, and the changes of each night go to changes/NIGHT.
#
#   snakemake --cores 8 --snakefile examples/snakemake/cohort.smk --config reference=ref.fa reads=folder night=2027-01-10
#
# Neither the cohort nor the changes are the output of any rule, since Snakemake deletes the outputs of a job that fails or
# is repeated. Changes that have appeared are not told again. So files that come after them wait for the next night.
# Each night adds the whole folder, so move a file out of it when you drop it from the cohort.

from pathlib import Path
from urllib.parse import quote

COHORT = config.get("cohort", "study")
# Each cohort has its own markers of what is done. They only save work: the update adds whatever the cohort still lacks.
DONE = f"done/{quote(COHORT, safe='')}"
FILES = sorted(path.name for path in Path(config["reads"]).iterdir() if path.suffix in (".bam", ".cram"))


rule update:
    input:
        expand(DONE + "/added/{file}", file=FILES),
    output:
        touch(f"{DONE}/updated/{config['night']}"),
    params:
        changes=f"changes/{config['night']}",
        begun=f"{DONE}/begun-{config['night']}",
        reads=config["reads"],
    threads: workflow.cores
    shell:
        """
        test -e {params.changes:q} || touch {params.begun:q}
        if ! test -e {params.begun:q} -a -e {params.changes:q}/changes.tsv; then
            sluice cohort add {COHORT:q} --threads {threads} {params.reads:q}
            sluice cohort update {COHORT:q} --threads {threads} -o {params.changes:q}
        fi
        """


rule add:
    input:
        reads=str(Path(config["reads"], "{file}")),
        cohort=ancient(f"{DONE}/made"),
    output:
        touch(DONE + "/added/{file}"),
    threads: 4
    retries: 2
    shell:
        "sluice cohort add {COHORT:q} --threads {threads} {input.reads:q}"


rule init:
    input:
        config["reference"],
    output:
        touch(f"{DONE}/made"),
    shell:
        "sluice cohort ls {COHORT:q} >/dev/null 2>&1 || sluice cohort init {COHORT:q} --reference {input:q} --genotypes"

"""Seeded random questions get one answer from a store and an ordinary output, in every format, and from Python."""

import os
import re
import shutil
import subprocess
import tempfile
import unittest
import warnings
from collections import Counter
from io import BytesIO
from pathlib import Path
from random import Random

import sluice
from pyarrow import parquet

SAMPLES = ["S001", "S002", "S003"]
FLAGS = {"to_arrow": [], "sites": ["--no-samples"], "frequencies": ["--no-samples", "--frequencies"], "carriers": ["--carriers"]}
ALLELE = "%CHROM %POS %REF %ALT"
SUMS = "%INFO/DP %INFO/ADF{0} %INFO/ADR{0} %INFO/ADF{1} %INFO/ADR{1}"
QUERIES = {
    "to_arrow": f"[{ALLELE} %SAMPLE {SUMS.replace('INFO/', '')} %GT\n]",
    "sites": f"{ALLELE} {SUMS}\n",
    "frequencies": f"{ALLELE} {SUMS} %AC %AN\n",
}
COUNTS = ["depth", "ref_forward", "ref_reverse", "alt_forward", "alt_reverse"]
COLUMNS = ["chrom", "pos", "ref", "alt", "sample", *COUNTS, "genotype", "AC", "AN"]


def of_any_job(message):
    return re.sub(r"job \d+", "job", str(message).strip())


def lines_of(rows):
    return [" ".join(str(row[column]) for column in COLUMNS if column in row) for row in rows]


class OneAnswer(unittest.TestCase):
    def setUp(self):
        if not shutil.which("bcftools"):
            self.skipTest("bcftools is not installed")
        scratch = tempfile.TemporaryDirectory()
        self.addCleanup(scratch.cleanup)
        os.chdir(scratch.name)
        self.addCleanup(subprocess.check_output, ["sluice", "cluster", "down"])
        for line in "sluice-lab cohort -o cohort --size 1MB --samples 3", "sluice cluster up --threads 1 --schedulers 1":
            subprocess.check_output(line.split())

    def from_python(self, job, kind, options):
        """The lines of the answer and its warnings, or the refusal."""
        with warnings.catch_warnings(record=True) as seen:
            warnings.simplefilter("always")
            try:
                rows = getattr(job, kind)(**options).to_pylist()
            except sluice.SluiceError as error:
                return of_any_job(error)
        return lines_of(rows), sorted(of_any_job(one.message) for one in seen if one.category is UserWarning)

    def from_the_command(self, job, kind, options, form):
        words = ["sluice", "fetch", "--cluster=sluice-cluster", str(job.id), f"--format={form}", *FLAGS[kind]]
        for name, value in options.items():
            words += ["--" + name.replace("_", "-")] + ([] if value is True else [",".join(value) if isinstance(value, list) else str(value)])
        done = subprocess.run(words, capture_output=True, check=False)
        if done.returncode:
            return of_any_job(done.stderr.decode().partition("error: ")[2])
        if form == "tsv":
            titles, *rows = (line.split("\t") for line in done.stdout.decode().splitlines())
            titles = [title if title in COLUMNS else title.lower() for title in titles]
            text = "\n".join(lines_of(dict(zip(titles, row, strict=True)) for row in rows)).encode()
        elif form == "parquet":
            text = "\n".join(lines_of(parquet.read_table(BytesIO(done.stdout)).to_pylist())).encode()
        else:
            text = subprocess.check_output(["bcftools", "query", "-f", QUERIES[kind], "-"], input=done.stdout)
        return text.decode().splitlines(), sorted(map(of_any_job, re.findall("warning: (.*)", done.stderr.decode())))

    def test_a_question_is_answered_or_refused_alike(self):
        cluster, random, outcomes = sluice.Cluster("sluice-cluster"), Random(int(os.environ.get("SEED", "1"))), Counter()
        bounds = Random(os.environ.get("SEED", "1"))
        files = sorted(Path("cohort").glob("*.bam"))
        stored_files = cluster.put("cohort", files)
        Path("groups.csv").write_text("S001,a\nS002,b\n")
        for count, choices in (60, {"min_alt_reads": 1, "regions": "chr1:1-900,chr2"}), (30, {"min_alt_reads": 2}):
            night = {"reference": "cohort/reference.fa", "genotypes": True, **choices}
            jobs = [cluster.submit("variants", files, **night)]
            jobs.append(cluster.submit("variants", stored_files, deliver="changes", **night))
            sites, stored = (job.sites().to_pylist() for job in jobs)
            self.assertEqual(sites, stored)
            for _ in range(count):
                kind, options = question(random, sites)
                options |= filters(bounds)
                if kind == "frequencies" and "regions" not in night:
                    options["groups"] = "groups.csv"
                expected = self.from_python(jobs[0], kind, options)
                self.assertEqual(self.from_python(jobs[1], kind, options), expected, (kind, options))
                for job in jobs:
                    for form in ["tsv"] if kind == "carriers" else ["vcf", "bcf", "parquet"]:
                        self.assertEqual(self.from_the_command(job, kind, options, form), expected, (job.id, kind, options, form))
                outcomes["refused" if isinstance(expected, str) else "warned" if expected[1] else bool(expected[0])] += 1
        self.assertTrue(outcomes["refused"] and outcomes["warned"] and outcomes[True], outcomes)


def question(random, sites):
    """It may have one mistake: a wrong REF, or a region that the job or the reference lacks."""
    kind, options = random.choice(list(FLAGS)), {}
    if random.random() < 0.5:
        first = random.choice([1, 500, 850, 1000, 10**8])
        options["regions"] = [f"chr{random.randint(1, 2)}:{first}-{first + random.randrange(300)}"]
    else:
        indels = [site for site in sites if len(site["ref"]) != len(site["alt"])]
        some = [*random.sample(sites, 2), random.choice(indels)]
        if random.random() < 0.3 and some[0] not in indels:
            some[0] = some[0] | {"ref": min(set("ACGT") - {some[0]["ref"], some[0]["alt"]})}
        options["alleles"] = ["{chrom}:{pos}:{ref}:{alt}".format(**site) for site in some]
    if kind != "sites" and random.random() < 0.6:
        options[random.choice(["samples", "exclude_samples"])] = random.sample(SAMPLES, 2)
    if random.random() < 0.4:
        options["allow_partial"] = True
    return kind, options


def filters(random):
    choices = {"max_af": 0.5, "min_ac": 1, "min_gq": 30, "min_depth": 25, "min_fraction": 0.4}
    return {name: bound for name, bound in choices.items() if random.random() < 0.15}

"""The installed client against a real cluster. It needs `sluice` and `sluice-lab` on PATH."""

import gzip
import json
import os
import re
import signal
import subprocess
import tempfile
import time
import unittest
from collections import Counter
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

import sluice

README = Path(__file__).resolve().parent.parent / "README.md"


def run(line):
    return subprocess.run(line.split(), check=True, stdout=subprocess.PIPE).stdout


def rows(table):
    return list(zip(*table.to_pydict().values()))


class Client(unittest.TestCase):
    @classmethod
    def setUpClass(cls):
        folder = tempfile.TemporaryDirectory()
        cls.addClassCleanup(folder.cleanup)
        os.chdir(folder.name)
        run("sluice-lab cohort -o cohort --size 3MB --samples 3")
        cls.nodes = json.loads(run("sluice cluster up --json --threads 1 --allow-stream"))["nodes"]
        cls.addClassCleanup(run, "sluice cluster down")
        os.environ["SLUICE_CLUSTER"] = os.path.abspath("sluice-cluster")
        cls.cluster = sluice.Cluster()
        Path("text").write_text("to be or not to be\n")

    @contextmanager
    def paused(self, role):
        pids = [node["process"]["pid"] for node in self.nodes if node["name"].startswith(role)]
        for pid in pids:
            os.kill(pid, signal.SIGSTOP)
        try:
            yield
        finally:
            for pid in pids:
                os.kill(pid, signal.SIGCONT)

    def test_the_readmes_example_gives_the_counts_of_the_vcf(self):
        example = {}
        exec(re.search(r"```python\n(.*?)```", README.read_text(), re.S)[1], example)

        bams = " ".join(map(str, Path("cohort").glob("*.bam")))
        run(f"sluice run variants --cluster= --reference cohort/reference.fa --min-alt-reads 5 -o vcf {bams}")
        with gzip.open("vcf/variants.vcf.gz", "rt") as vcf:
            heading, *lines = [line.split() for line in vcf if not line.startswith("##")]
        expected = []
        for line in lines:
            for sample, cell in zip(heading[9:], line[9:]):
                depth, _, _, ref_f, alt_f, ref_r, alt_r = map(int, re.split("[:,]", cell))
                expected.append((line[0], int(line[1]), *line[3:5], sample, depth, ref_f, ref_r, alt_f, alt_r))
        self.assertGreater(len(expected), 20)
        self.assertEqual(list(example["counts"].itertuples(index=False, name=None)), expected)

    def test_samples_are_listed_chosen_and_withdrawn(self):
        people = self.cluster.put("people", Path("cohort").glob("*.bam"))
        first, second, third = self.cluster.samples("people")["sample"].to_pylist()
        pair = self.cluster.submit("variants", people, reference="cohort/reference.fa", samples=[first, third])
        self.assertEqual(set(pair.to_arrow()["sample"].to_pylist()), {first, third})
        for leaving, holders in (second, []), ([third], [pair.id]):
            # Other tests' outputs have the same names, and so may hold her.
            named = [output["job"] for output in self.cluster.withdraw("people", leaving)["outputs"]]
            self.assertEqual([job for job in named if job >= pair.id], holders)
        expected = [(first, [f"{first}.bam"], [pair.id], False), (third, [], [pair.id], True)]
        self.assertEqual(rows(self.cluster.samples("people")), expected)
        self.cluster.readmit("people", third)
        self.assertEqual(self.cluster.samples("people")["withdrawn"].to_pylist(), [False, False])

    def test_a_relabel_says_whose_the_reads_were(self) -> None:
        self.cluster.put("tubes", Path("cohort").glob("*.bam"))
        first, second, third = self.cluster.samples("tubes")["sample"].to_pylist()
        Path("joined.csv").write_text(f"sample,file\nAda,{first}.bam\nAda,{second}.bam\n{third},{third}.bam\n")
        moves = self.cluster.relabel("tubes", "joined.csv")["moves"]
        self.assertEqual({(move["from"], move["to"]) for move in moves}, {(first, "Ada"), (second, "Ada")})
        with self.assertRaisesRegex(sluice.SluiceError, "has joined as Ada"):
            self.cluster.withdraw("tubes", "Ada")
        dropped = self.cluster.withdraw("tubes", "Ada", confirm=True)["dropped_files"]
        self.assertEqual(dropped, [f"{first}.bam", f"{second}.bam"])
        self.assertEqual(self.cluster.relabel("tubes", headers=True)["moved"], 0)

    def test_a_job_may_have_more_files_than_a_command_line_holds(self):
        folder = Path(*15 * ["long" * 60])
        folder.mkdir(parents=True)
        files = [folder / f"{number} \n.txt" for number in range(2000)]
        for number, file in enumerate(files):
            file.write_text(f"word w{number}\n")
        counts = dict(rows(self.cluster.submit("wordcount", files).to_arrow()))
        self.assertEqual((counts["word"], len(counts)), (2000, 2001))

    def test_coverage_and_statistics_have_a_row_for_each_sample(self):
        covered = self.cluster.put("covered", Path("cohort").glob("*.bam"))
        job = self.cluster.submit("variants", covered, reference="cohort/reference.fa", deliver="changes")
        coverage = job.coverage(regions=["chr1:1001-2000", "chr2:1-10"], thresholds=[0, 10**6], by_region=True)
        self.assertEqual(rows(coverage.select(["bases", "share_0x", "share_1000000x"])), 3 * [(1000, 1, 0)] + 3 * [(10, 1, 0)])
        self.assertEqual(job.sample_stats()["flags"].to_pylist(), [None] * 3)

    def test_a_piece_has_the_rows_of_the_whole_that_were_asked_for(self):
        job = self.cluster.submit("variants", Path("cohort").glob("*.bam"), reference="cohort/reference.fa")
        whole = job.to_pandas()
        chrom, first, last = whole.chrom[0], whole.pos[0] + 1, whole.pos[0] + 20_000
        samples = list(whole["sample"][:2])
        piece = job.to_pandas(regions=f"{chrom}:{first}-{last}", samples=samples)
        due = whole[(whole.chrom == chrom) & whole.pos.between(first, last) & whole["sample"].isin(samples)]
        self.assertGreater(len(due), 0)
        self.assertEqual(piece.values.tolist(), due.values.tolist())

    def test_a_data_sets_newest_output_answers_questions_and_is_not_delivered_by_them(self):
        *old, new = sorted(Path("cohort").glob("*.bam"))
        options = {"reference": "cohort/reference.fa", "genotypes": True, "deliver": "changes", "format": "vcf"}
        first = self.cluster.submit("variants", self.cluster.put("asked", old), **options)
        before = first.to_pandas()
        self.cluster.add("asked", new)
        cohort = self.cluster.output("asked")
        with self.assertWarnsRegex(UserWarning, f"has changed since job {first.id}"):
            self.assertEqual(cohort.to_pandas().attrs["sluice_job"], first.id)
        self.assertFalse(json.loads(run(f"sluice status {first.id} --json"))["delivered"])

        whole = self.cluster.submit("variants", "data:asked", since=first, **options).to_pandas()
        carriers = cohort.carriers(exclude_samples=whole["sample"][:1]).to_pandas()
        due = whole[(whole.alt_forward + whole.alt_reverse >= 3) & (whole["sample"] != whole["sample"][0])]
        self.assertEqual(carriers.values.tolist(), due[carriers.columns].values.tolist())

        def alleles(frame):
            return set(zip(frame.chrom, frame.pos, frame.ref, frame.alt))

        self.assertEqual(alleles(cohort.to_pandas(new_since=first)), alleles(whole) - alleles(before))
        self.assertTrue(alleles(whole) - alleles(before))
        self.assertEqual(alleles(cohort.sites().to_pandas()), alleles(whole))
        hers = cohort.frequencies(samples=whole["sample"][0]).to_pandas()
        self.assertEqual((hers.AN.max(), set(hers.AC)), (2, {0, 1, 2}))

        with gzip.open(cohort.fetch("newest") / "variants.vcf.gz", "rt") as vcf:
            self.assertEqual(sum(not line.startswith("#") for line in vcf), len(alleles(whole)))
        self.assertTrue((cohort.fetch("piece-of-newest", regions="chr1", format="bcf") / "variants.bcf").exists())

    def test_a_data_set_is_exported_and_imported_under_another_name(self):
        data = self.cluster.put("exported", sorted(Path("cohort").glob("*.bam")))
        whole = self.cluster.submit("variants", data, reference="cohort/reference.fa").to_pandas()
        self.assertEqual(self.cluster.export_data("exported", Path("backup"))["new_files"], 3)
        self.assertEqual(self.cluster.import_data("imported", "backup")["new_files"], 3)
        self.assertTrue(self.cluster.output("imported").to_pandas().equals(whole))

    def test_genes_and_families_are_asked_about_by_keywords(self):
        files = self.cluster.put("genes", Path("cohort").glob("*.bam"))
        job = self.cluster.submit("variants", files, reference="cohort/reference.fa", genotypes=True, deliver="changes")
        Path("genes.bed").write_text("chr1\t0\t3000\tONE\nchr1\t4000\t9000\tONE\n")
        Path("trio.ped").write_text("f S001 S002 S003 2 0\n")
        cells = job.to_pandas(regions="genes.bed")
        found = job.carriers(regions="genes.bed", max_ac=2, min_gq=20, background=["S002"]).to_pandas()
        self.assertEqual((set(found.name), found.AC.max(), found.genotype_quality.min() >= 20), ({"ONE"}, 2, True))
        normal = found.merge(cells[cells["sample"] == "S002"], on=["chrom", "pos", "ref", "alt"])
        self.assertEqual(found.background_depth.tolist(), normal.depth_y.tolist())
        self.assertEqual(job.sites(regions="genes.bed", samples=["S002"])["depth"].to_pylist(), cells[cells["sample"] == "S002"].depth.tolist())
        self.assertEqual(set(job.carriers(de_novo=True, pedigree="trio.ped")["sample"].to_pylist()), {"S001"})
        self.assertEqual(set(job.coverage(regions="genes.bed", by_name=True)["bases"].to_pylist()), {8000})
        self.assertEqual(job.coverage(regions="genes.bed", gaps=10**6, samples="S001")["end"].to_pylist(), [3000, 9000])
        files = job.fetch("plink", format="pgen", min_ac=1)
        self.assertEqual(sorted(file.name for file in files.glob("v*")), ["variants.pgen", "variants.psam", "variants.pvar"])
        self.assertRaisesRegex(sluice.SluiceError, "too few", job.kinship, regions="chr1:1-100", pedigree="trio.ped")
        self.assertRaisesRegex(TypeError, "max_maf", job.carriers, max_maf=0.1)

    def test_an_answer_has_its_jobs_warnings_and_no_group_of_missing_values(self):
        Path("some-sexes").write_text("S001 F\n")
        options = {"reference": "cohort/reference.fa", "genotypes": True, "sexes": "some-sexes"}
        job = self.cluster.submit("variants", self.cluster.put("warned", Path("cohort").glob("*.bam")), **options)
        cohort, groups = self.cluster.output("warned"), {"S001": "a", "S002": float("nan"), "S003": None}
        for ask in job.wait, cohort.carriers, lambda: cohort.fetch("warned"), lambda: cohort.frequencies(groups=groups):
            with self.assertWarnsRegex(UserWarning, "--sexes does not list"):
                answer = ask()
        self.assertEqual([name for name in answer.column_names if name.startswith("AC_")], ["AC_a"])

    def test_a_place_that_was_not_counted_is_answered_only_on_purpose(self):
        job = self.cluster.submit("variants", Path("cohort").glob("*.bam"), reference="cohort/reference.fa", regions="chr1")
        self.assertRaisesRegex(sluice.SluiceError, "has not counted", job.carriers, regions="chr2")
        with self.assertWarnsRegex(UserWarning, "has not counted"):
            self.assertEqual(len(job.carriers(regions="chr2", allow_partial=True)), 0)

    def test_an_empty_selection_is_not_everything(self):
        bams, reference = list(Path("cohort").glob("*.bam")), "cohort/reference.fa"
        job = self.cluster.submit("variants", bams, reference=reference)
        both = ",".join(job.to_pandas()["sample"][:2])
        for selection in {"samples": []}, {"regions": ()}, {"samples": [both]}:
            self.assertRaises(ValueError, job.to_arrow, **selection)
        self.assertRaises(sluice.SluiceError, job.to_arrow, regions="")
        self.assertRaises(ValueError, self.cluster.submit, "variants", bams, reference=reference, regions=[])
        self.assertRaises(ValueError, self.cluster.add, "any", iter([]), adopt="cohort")

    def test_a_job_stays_with_its_cluster(self):
        job = self.cluster.submit("wordcount", "text")
        self.assertRaises(ValueError, sluice.Cluster("127.0.0.1:1", timeout_s=1).submit, "wordcount", job)
        clusters = [sluice.Cluster(), sluice.Cluster("sluice-cluster")]
        self.addCleanup(os.chdir, os.getcwd())
        os.chdir("cohort")
        with mock.patch.dict(os.environ, SLUICE_CLUSTER="elsewhere", SLUICE_CREDENTIAL="other.pem"):
            for cluster in clusters:
                self.assertEqual(cluster.job(job.id).wait(progress=None).state, "committed")
                cluster.submit("wordcount", job)

    def test_a_job_is_not_taken_for_one_of_a_new_cluster_in_the_same_place(self):
        up, down = "sluice cluster up --dir anew --schedulers 1 --workers 2 --threads 1", "sluice cluster down --dir anew"
        run(up)
        self.addCleanup(run, down)
        cluster = sluice.Cluster("anew")
        submitted, waited_for, asked_about, read = cluster.submit("wordcount", "text"), *map(cluster.job, [1, 1, 1])
        self.assertEqual({submitted}, {waited_for})
        waited_for.wait(progress=None), asked_about.status(), cluster.submit("wordcount", read)
        run(down), run(up)
        new = cluster.submit("wordcount", "text")
        new.wait(progress=None)
        for old in submitted, waited_for, asked_about, read:
            for use in old.to_arrow, old.status, old.cancel, old.wait, lambda: cluster.submit("wordcount", old):
                self.assertRaisesRegex(sluice.SluiceError, "another cluster", use)
            self.assertRaises(ValueError, cluster.submit, "wordcount", [new, old])
            self.assertNotEqual(old, new)
        self.assertEqual([status.job for status in cluster.jobs()], [submitted.id])

    def test_a_removal_is_repeated_with_its_token(self):
        self.cluster.put("twice", "text")
        with self.paused("worker"):
            job = self.cluster.submit("wordcount", "data:twice")
            token = json.loads(subprocess.run("sluice data rm twice --json".split(), capture_output=True).stdout)["token"]
            job.cancel()
        self.cluster.remove("twice", token=token)
        self.cluster.put("twice", "text")
        self.cluster.remove("twice", token=token)
        self.assertEqual(self.cluster.files("twice"), ["text"])

    def test_an_upload_is_confirmed_with_the_copies_that_it_asks_for(self):
        self.cluster.put("thrice", "text", copies=3)
        listed = json.loads(run("sluice data ls --json"))["datasets"]
        self.assertEqual([each["needed_copies"] for each in listed if each["name"] == "thrice"], [3])
        self.cluster.remove("thrice")

    def test_words_of_any_bytes_come_back_as_they_were(self):
        text = b'\xef\xbb\xbfmark "quoted NA \xff\x00 NA 007 ' + b"long" * 1_000_000
        Path("-odd name").write_bytes(text)
        job = self.cluster.submit("wordcount", self.cluster.put("odd", "-odd name"))
        self.assertEqual(rows(job.to_arrow()), sorted(Counter(text.split()).items()))
        self.cluster.share("data:odd", "bob", "group:lab")
        self.cluster.unshare("data:odd", "bob")
        self.cluster.remove("odd")

    def test_a_data_set_gains_and_loses_files(self):
        for name in "abc":
            Path(name).write_text(name)
        words = self.cluster.put("words", "a")
        self.cluster.add("words", ["b", "c"], remove=["a"])
        self.cluster.drop("words", ["b"])
        self.assertEqual(self.cluster.files("words"), ["c"])
        self.assertEqual(rows(self.cluster.submit("wordcount", words).to_arrow()), [("c", 1)])

    def test_an_adoption_declares_its_copies(self) -> None:
        Path("single").mkdir()
        Path("single/text").write_text("once")
        Path("first").write_text("first")
        self.cluster.put("declared", "first")
        self.cluster.add("declared", adopt=os.path.abspath("single"), copies=1)
        self.assertEqual(json.loads(run("sluice data ls declared --json"))["files"][1]["wanted_copies"], 1)

    def test_workers_whose_files_were_left_out_are_named_in_a_warning(self):
        Path("reads").mkdir()
        Path("reads/words").write_text("word")
        with self.paused("worker-2"):
            while all(one["up"] for one in json.loads(run("sluice nodes --json"))["workers"]):
                time.sleep(0.1)
            run(f"sluice data adopt partly {os.path.abspath('reads')} --without worker-2")
        with self.assertWarnsRegex(UserWarning, "left out.*worker-2"):
            self.cluster.submit("wordcount", "data:partly").to_arrow()

    def test_allow_absent_is_refused_with_the_option_that_has_taken_its_place(self):
        with self.assertRaisesRegex(sluice.SluiceError, "--allow-absent is gone.*--without"):
            self.cluster.submit("wordcount", "data:night", adopt="reads", allow_absent=True)

    def test_kmers_are_text_even_if_there_are_none(self):
        Path("reads.fa").write_text(">read\nAAAAC\n")
        some, none = (self.cluster.submit("kmers", "reads.fa", k=k).to_arrow() for k in (3, 9))
        self.assertEqual(some.to_pydict(), {"kmer": ["AAA", "AAC"], "count": [2, 1]})
        self.assertEqual((none.num_rows, none.schema), (0, some.schema))

    def test_a_file_that_is_being_written_is_kept_with_a_warning(self):
        job = self.cluster.submit("wordcount", ["text"])
        with open(job.fetch("edited") / "part-00000.tsv", "a") as file:
            job.fetch("edited", overwrite=True)
            file.write("mine")
        with self.assertWarnsRegex(UserWarning, r"edited\.kept-"):
            job.fetch("edited", overwrite=True, allow_unguarded=True)
        [kept] = Path().glob("edited.kept-*/part-00000.tsv")
        self.assertTrue(kept.read_text().endswith("mine"))

    def test_one_job_feeds_the_next(self):
        words = self.cluster.submit("wordcount", "text")
        words.wait(progress=None)
        swapped = self.cluster.submit("stream", words, mapper="""awk '{ print $2 "\\t" $1 }'""")
        self.assertEqual(rows(swapped.to_arrow()), [("1", "not"), ("1", "or"), ("2", "be"), ("2", "to")])

    def test_waiting_reports_progress_and_outlasts_an_outage(self):
        seen = []
        with self.paused("worker"):
            job = self.cluster.submit("wordcount", "text", token="once")
            while not seen:
                self.assertRaises(TimeoutError, job.wait, progress=seen.append, timeout_s=1.5)
            with self.paused("scheduler"):
                self.assertRaises(TimeoutError, job.wait, timeout_s=3)
                self.assertRaises(sluice.Busy, sluice.Cluster(timeout_s=1).jobs)
        self.assertEqual((seen[0].state, seen[0].mapped), ("running", 0))
        self.assertEqual(job.wait(progress=seen.append), seen[-1])
        self.assertEqual((seen[-1].state, seen[-1].mapped), ("committed", 1))
        self.assertEqual(self.cluster.submit("wordcount", "text", token="once"), job)

    def test_hidden_files_are_not_parts_of_an_output(self):
        self.cluster.submit("wordcount", "text").fetch("marked")
        # Sluice leaves this on a file system without extended attributes.
        Path("marked/.delivered-by-sluice").touch()
        table = sluice.read_output("marked", "wordcount")
        self.assertEqual(rows(table), [("be", 2), ("not", 1), ("or", 1), ("to", 2)])

    def test_failures_are_raised_in_a_process_that_ignores_its_children(self):
        self.addCleanup(signal.signal, signal.SIGCHLD, signal.signal(signal.SIGCHLD, signal.SIG_IGN))
        self.cluster.put("taken", "text")
        self.assertRaises(sluice.Conflict, self.cluster.put, "taken", "cohort/reference.fa")
        self.assertRaises(sluice.JobFailed, self.cluster.submit("sort", "text").wait, progress=None)

    def test_failures_say_what_is_wrong(self):
        with self.assertRaises(sluice.NotFound) as caught:
            self.cluster.job(999_999).status()
        self.assertEqual(caught.exception.code, "not_found")
        with self.assertRaisesRegex(sluice.JobFailed, "text"):
            self.cluster.submit("sort", "text").to_arrow()
        with self.assertRaisesRegex(sluice.SluiceError, "--no-such-option"):
            self.cluster.submit("wordcount", "text", no_such_option=1)
        with self.assertRaisesRegex(sluice.SluiceError, "parquet"):
            bam = next(Path("cohort").glob("*.bam"))
            job = self.cluster.submit("variants", bam, reference="cohort/reference.fa", format="vcf")
            sluice.read_output(job.fetch("one-vcf"), "variants")
        with self.paused("worker"):
            job = self.cluster.submit("wordcount", "text")
            self.assertEqual(job.cancel().state, "cancelled")
        self.assertRaises(sluice.JobFailed, job.wait)

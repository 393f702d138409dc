"""A cohort in a folder, with no cluster."""

import gzip
import tempfile
import unittest
from pathlib import Path

import sluice
from sluice._tables import read_output


class CohortTest(unittest.TestCase):
    def setUp(self):
        self.folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        (self.folder / "reference.fa").write_text(">c\n" + "A" * 1000 + "\n")
        for position, name in [(100, "Ann"), (200, "Bea"), (300, "Cleo")]:
            read = f"r{name}\t0\tc\t{position}\t60\t1M\t*\t0\t0\tC\tI\n"
            (self.folder / f"{name}.sam").write_text("@SQ\tSN:c\tLN:1000\n" + read * 5)

    def test_nights_questions_and_a_withdrawal(self):
        url = self.folder / "study"
        cohort = sluice.Cohort.init(url, reference=self.folder / "reference.fa", genotypes=True)
        cohort.add(self.folder / "Ann.sam")
        self.assertEqual(cohort.update(self.folder / "monday")["version"], 1)
        self.assertEqual(cohort.add(self.folder.glob("*.sam"))["new_files"], 2)
        self.assertEqual(cohort.update(self.folder / "tuesday")["changes"]["added"], ["Bea", "Cleo"])

        carriers = sluice.Cohort(url).carriers(regions="c:150-400")
        self.assertEqual(carriers["sample"].to_pylist(), ["Bea", "Cleo"])
        self.assertEqual(carriers.schema.metadata[b"sluice_job"], b"2")
        self.assertEqual(sluice.Cohort(url, version=1).sites()["pos"].to_pylist(), [100])
        self.assertTrue((cohort.fetch(self.folder / "all") / "variants.vcf.gz").exists())

        cohort.withdraw("Bea")
        with self.assertRaisesRegex(sluice.SluiceError, "withdrawn"):
            cohort.carriers()
        cohort.update(self.folder / "wednesday")
        self.assertEqual(cohort.sweep()["versions"], [1, 3])
        self.assertEqual(cohort.ls()["samples"], ["Ann", "Cleo"])
        self.assertGreater(cohort.verify()["bytes"], 0)

    def test_bad_files_and_unknown_names_are_passed_over_on_request(self):
        cohort = sluice.Cohort.init(self.folder / "study", reference=self.folder / "reference.fa")
        (self.folder / "Bea.sam").write_text("@SQ\tSN:c\tLN:1000\nnot a read\n")
        with self.assertWarnsRegex(UserWarning, "Bea.sam is set aside"):
            added = cohort.add(self.folder.glob("*.sam"), set_aside_bad_files=True, skip_unknown=True)
            cohort.update()
        self.assertEqual(list(added["bad_files"]), ["Bea.sam"])
        with self.assertRaisesRegex(sluice.SluiceError, "Bea"):
            cohort.carriers(samples=["Ann", "Bea"])
        with self.assertWarnsRegex(UserWarning, "passed over"):
            carriers = cohort.carriers(samples=["Ann", "Bea"], skip_unknown=True)
            coverage = cohort.coverage(regions=["c", "virus"], skip_unknown=True)
        self.assertEqual(carriers["sample"].to_pylist(), ["Ann"])
        self.assertEqual(coverage["sample"].to_pylist(), ["Ann", "Cleo"])

    def test_any_collection_of_names_is_excluded(self):
        cohort = sluice.Cohort.init(self.folder / "study", reference=self.folder / "reference.fa")
        cohort.add(self.folder.glob("*.sam"))
        cohort.update()
        with self.assertWarnsRegex(UserWarning, "Nobody"):
            folder = cohort.fetch(self.folder / "shared", exclude_samples={"Bea", "Nobody"}, skip_unknown=True)
        with gzip.open(folder / "variants.vcf.gz", "rt") as vcf:
            self.assertEqual(next(line for line in vcf if line.startswith("#CHROM")).split()[9:], ["Ann", "Cleo"])

    def test_lists_may_be_longer_than_a_command_line(self):
        cohort = sluice.Cohort.init(self.folder / "study", reference=self.folder / "reference.fa")
        cohort.add(self.folder.glob("*.sam"))
        cohort.update()
        # Linux allows 6 MiB of arguments at most, and 128 KiB in one.
        regions = [f"{'unplaced' * 12}-{number}:1-9" for number in range(70_000)] + ["c:150-400"]
        samples = ",".join([f"Nobody-{number}" for number in range(20_000)] + ["Cleo"])
        with self.assertWarnsRegex(UserWarning, "passed over"):
            carriers = cohort.carriers(regions=regions, samples=samples, skip_unknown=True)
        self.assertEqual(carriers["sample"].to_pylist(), ["Cleo"])

    def test_a_url_that_pathlib_has_mangled_is_refused(self):
        with self.assertRaisesRegex(sluice.SluiceError, "looks like a URL"):
            sluice.Cohort.init(Path("s3://bucket/study"), reference=self.folder / "reference.fa")

    def test_the_list_of_bad_files_is_no_part_of_an_output(self):
        output = self.folder / "output"
        output.mkdir()
        (output / "part-00000.tsv").write_text("apple\t1\n")
        (output / "set-aside.tsv").write_text("FILE\tREASON\nb.txt\tit is packed\n")
        self.assertEqual(read_output(output, "wordcount").to_pydict(), {"word": ["apple"], "count": [1]})

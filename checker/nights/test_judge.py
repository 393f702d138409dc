"""Shows that the judge of nights can fail: each promise has forgeries of an honest record that break it."""

import unittest
from collections import Counter
from dataclasses import replace

from ..judge import p2_an_end_is_final, p2_no_job_is_forgotten
from ..pileup import REFERENCE
from ..record import (
    Call,
    Delivery,
    Erasure,
    Errand,
    Expiry,
    Holding,
    LookUp,
    Night,
    Record,
    Recovery,
    Restoration,
    Withdrawal,
)
from . import judge
from .questions import CARRIERS, Question, spellings
from .repeats import Caller
from .truth import OPTIONS, Truth, digest_of, text_of


def lane(position, reads, alt="C"):
    return {("chr2", position): Counter({"depth": 9, (("A", alt), "forward"): reads})}


TRUTH = Truth({"a": lane(1, 3), "b": lane(2, 4), "c": lane(3, 2), "d": lane(3, 1), "e": lane(5000, 3, "AC")})


def table(columns=None, **samples):
    return TRUTH.digest({name: frozenset(lanes) for name, lanes in samples.items()}, OPTIONS["usual"], columns)


def night(job, time, **rest):
    return replace(Night("cohort", "owner", "usual", {}, True, None, time, time + 1, time + 2, job), **rest)


def delivery(job, time, found, status=0, **rest):
    return Delivery(job, "owner", time, time + 1, status, "changes" in (found or {}), found, **rest)


def changes(since, lines, **new):
    text = f"#since\t{since}\nsample\tchange\n{lines}"
    return {"changes": text, "sites": table([], bo="b", cy="cd"), "new-samples": table(**new)}


def look_up(job, question, found, **rest):
    return replace(LookUp("cohort", False, "owner", question._asdict(), 50, 51, int(not found), job, found), **rest)


def withdrawal(outputs, removes_them=False, files=("2", "3")):
    return Withdrawal("cohort", ["al"], 20, 21, outputs, removes_them, list(files))


def version(job):
    return Call(["status", str(job)], 45, 46, 0, False, {"job": job, "state": "committed", "is_version": True}, "")


SITES, SITES_1, SITES_3 = Question("sites"), table([], al="a"), table([], bo="b", cy="cd")
DEPTH = Question("coverage", region="chr2:1-4", samples=["cy"])
DEPTH_3 = digest_of(text_of([["cy", 4, 18, 1, 1, 0]]))
CARRIERS_1 = digest_of(text_of([CARRIERS, ["chr2", 1, "A", "C", "al", 9, 0, 0, 3, 0]]))
# In the first job, two reads are too few for a row.
ROWLESS = Question("sites", alleles=["chr2:3:A:C"])
ROWLESS_1 = digest_of(text_of([[], "chr2 3 A C AD=0,2 ADF=0,2 ADR=0,0 DP=9 NS=1".split()]))
FREQUENCIES = Question("sites", "parquet", "chr2:2-2", frequencies=True)
FREQUENCIES_5 = digest_of(text_of(["chr2 2 A C 1 9 0 4 0 0 1 2 1".split()]))
FIRST, SECOND = {"variants": table(al="a", cy="c")}, {"variants": table(bo="b", cy="cd")}
CHANGES = changes("job-1", "al\twithdrawn\nbo\tadded\ncy\tchanged\n", bo="b", cy="cd")
# The second night's client is killed, so the third tells its changes again.
HONEST = [
    Holding("cohort", 0, 1, {"1": {"al": "a"}, "2": {"cy": "c"}}),
    night(1, 10, tells_changes=False),
    delivery(1, 12, FIRST),
    Holding("cohort", 20, 21, {"2": {"cy": "c"}, "3": {"bo": "b", "cy": "d"}}),
    night(2, 30),
    delivery(2, 32, None, status=None, litter=[".sluice-1"]),
    night(3, 40),
    delivery(3, 42, CHANGES),
    delivery(3, 44, None, status=1, samples=["al"]),
    version(3),
    Call(["share", "job-1", "guest"], 45, 46, 0, False, {}, ""),
    withdrawal([{"job": 1, "removed": False}]),
    look_up(3, DEPTH, DEPTH_3, by_name=True),
    look_up(1, DEPTH, None),
    look_up(1, Question("carriers"), CARRIERS_1),
    look_up(1, ROWLESS, ROWLESS_1),
    look_up(3, SITES._replace(new_since=1), SITES_3),
    look_up(3, DEPTH, None, user="guest"),
    look_up(1, SITES, SITES_1, by_name=True, user="guest", warns_of_an_edit=True),
    Call(["data", "rm", "job-1"], 60, 61, 0, False, {}, ""),
    delivery(1, 62, None, status=1),
    Erasure(["al"], [], [], 3),
    night(5, 63, options="genotypes"),
    look_up(5, FREQUENCIES, FREQUENCIES_5),
    look_up(3, FREQUENCIES, None),
    night(6, 63, subset=["cy"]),
    delivery(6, 65, {"variants": table(cy="cd")}),
    night(7, 63, subset=["al"], error="the input lacks al"),
]
WITHOUT_BO = Holding("cohort", 70, 71, {"2": {"cy": "c"}})
WITH_ANOTHER_BO = Holding("cohort", 70, 71, {"2": {"cy": "c"}, "3": {"bo": "a", "cy": "d"}})
WITH_DI = Holding("cohort", 70, 71, {"2": {"cy": "c"}, "3": {"bo": "b", "cy": "d"}, "4": {"di": "a"}})
IN_REPEAT = "reads may show this indel at another position that has no row"
WITH_INDEL = [Holding("other", 0, 1, {"1": {"al": "e"}}), night(4, 2, cohort="other", tells_changes=False)]
INDEL = Question("sites", alleles=["chr2:5000:A:AC"], spellings=["chr2:5001:C:CC"])
RESTORE = Restoration(50, 80, [1, 2, 3], ["job-2", "job-3"], {"cohort": ["2", "3"]})
SINCE_3 = [night(9, 76), delivery(9, 78, changes("job-3", ""))]
# The last output is gone, and so is file 3.
UNAIDED = [Expiry(["job-3"], [], 70, 10), replace(WITHOUT_BO, start=72, end=73), night(8, 74)]


def unaided(lines, **new):
    return [*UNAIDED, delivery(8, 76, changes("job-3", lines, **new) | {"sites": table([], cy="c")})]


def errand(verb: str, found: dict[str, str] | None = None, status: int = 0, **rest: str | list[str]) -> Errand:
    return Errand("cohort", verb, 70, status, found=found, **rest)


BAD = ["file-8.bam", "file-9.bam"]
SET_ASIDE = {"set-aside": "file-8.bam\tis cut short\nfile-9.bam\thas a wrong checksum\n"}
ALL_NEW = changes("none", "bo\tadded\ncy\tadded\n", bo="b", cy="cd")
# Each may follow the honest record.
SEQUELS = [
    [errand("night", SECOND | SET_ASIDE, bad=BAD), errand("night", ALL_NEW), errand("strict-night", SECOND)],
    [errand("strict-night", status=1, error=SET_ASIDE["set-aside"], bad=BAD)],
    [errand("withdraw", named=["folder"]), errand("export"), errand("fetch-export", SECOND), errand("fetch-import", SECOND)],
    unaided("bo\twithdrawn\ncy\tchanged\n", cy="c"),
    [RESTORE, delivery(6, 82, None, status=1), Recovery("a loss", 82, 90, [])],
    [Expiry(["job-3"], [], 70, 10), delivery(3, 72, None, status=1)],
    [night(8, 72), delivery(8, 74, changes("job-3", "")), RESTORE, night(None, 82, error="give --since none")],
]
FORGERIES = {
    judge.all_that_a_job_delivers_is_of_the_cohort_as_it_was_when_it_was_accepted: [
        [delivery(1, 50, SECOND)],
        unaided("cy\tchanged\n", cy="c"),
        unaided("3\twithdrawn\nbo\twithdrawn\ncy\tchanged\n", cy="c"),
        unaided("al\twithdrawn\nbo\twithdrawn\ncy\tchanged\n", cy="c"),
        [delivery(3, 50, FIRST)],
        [delivery(3, 50, changes("job-1", "al\twithdrawn\nbo\tadded\n", bo="b"))],
        [delivery(3, 50, CHANGES | {"sites": table([], al="a", bo="b", cy="cd")})],
        [delivery(3, 50, {"changes": CHANGES["changes"]})],
        [delivery(3, 50, {"variants": table(["al"], al="a", cy="c")}, samples=["al"])],
        [delivery(6, 65, {"variants": table(["cy"], bo="b", cy="cd")})],
        [night(4, 63, subset=["al", "cy"]), delivery(4, 65, {"variants": table(cy="cd")})],
        # `cy` shares a file with `bo`, and so has changed.
        [
            Holding("cohort", 70, 71, {"2": {"cy": "c"}, "3": {"cy": "d"}}),
            night(4, 72),
            delivery(4, 74, changes("job-3", "bo\twithdrawn\n") | {"sites": table([], cy="cd")}),
        ],
        [night(4, 72), delivery(4, 74, changes("job-3", "bo\tchanged\n", bo="b"))],
        # Either would be right for a job that races the edit, but not both.
        [night(4, 19.5), delivery(4, 50, FIRST), delivery(4, 52, SECOND)],
    ],
    judge.changes_are_told_since_the_last_output_that_their_user_got: [
        [delivery(3, 50, changes("job-2", ""))],
        [night(4, 50), delivery(4, 52, CHANGES)],
        [night(4, 50, since=1), delivery(4, 52, changes("job-3", ""))],
        # Changes that went back behind others are not skipped if they hide nothing.
        *(
            [*edits, night(8, 72, since=2), delivery(8, 74, changes("job-2", "")), *SINCE_3]
            for edits in ([], [WITH_DI])
        ),
    ],
    judge.whoever_applies_her_changes_in_order_has_the_cohort: [
        # Nothing says that `bo` has left, after a night that starts from nothing or counts from a whole output.
        [WITHOUT_BO, night(8, 72, options="fraction"), delivery(8, 74, changes("none", "cy\tadded\n"))],
        [WITHOUT_BO, night(8, 72), delivery(8, 74, SECOND), night(9, 76), delivery(9, 78, changes("job-8", ""))],
        # Or that she has other reads.
        [WITH_ANOTHER_BO, night(8, 72), delivery(8, 74, changes("job-3", "cy\tchanged\n"))],
        # Or that `di` has gone with a restore.
        [
            WITH_DI,
            night(8, 72),
            delivery(8, 74, changes("job-3", "di\tadded\n")),
            RESTORE,
            replace(HONEST[3], start=81, end=81),
            night(9, 82),
            delivery(9, 84, changes("job-3", "")),
        ],
        # Nor is `bo` told of after changes with new options that went back behind her last.
        [
            WITHOUT_BO,
            night(8, 72, since=1, options="fraction"),
            delivery(8, 74, changes("job-1", "al\twithdrawn\n")),
            night(9, 76, options="fraction"),
            delivery(9, 78, changes("job-8", "")),
        ],
        # Or from changes that went back behind her last.
        [
            WITHOUT_BO,
            night(8, 72, since=1),
            delivery(8, 74, changes("job-1", "al\twithdrawn\n")),
            night(9, 76),
            delivery(9, 78, changes("job-8", "")),
        ],
    ],
    judge.a_folder_and_status_0_come_together_and_nothing_else_stays: [
        [delivery(3, 50, None)],
        [delivery(3, 50, SECOND, status=1)],
        [delivery(3, 50, SECOND, litter=[".sluice-2"])],
    ],
    judge.an_output_can_be_fetched_until_it_is_removed: [
        [delivery(1, 50, None, status=1)],
        [delivery(3, 50, None, status=1, samples=["bo"])],
        [Expiry(["job-3"], [], 70, 10), RESTORE, delivery(3, 82, None, status=1)],
    ],
    judge.no_night_fails_without_a_cause: [
        [night(4, 50, error="a blob is missing")],
        [night(4, 50, error="give --since none")],
        [RESTORE, night(None, 82, error="give --since none")],
        # Neither a whole output with new options, nor later changes of the same cohort, are a cause to ask.
        [
            night(8, 72, options="fraction", tells_changes=False),
            delivery(8, 74, SECOND),
            night(9, 76, options="fraction", error="give --since 3"),
        ],
        [
            night(8, 72, options="fraction", since=3),
            delivery(8, 74, changes("job-3", "")),
            night(9, 76, error="give --since 8"),
        ],
        # Nor is a killed client, whatever has been undone since.
        [WITH_DI, night(8, 72), delivery(8, 74, None, status=None), replace(WITHOUT_BO, start=75, end=76), night(9, 77, error="give --since 8")],
        [night(4, 50, subset=["bo"], error="the input lacks bo")],
        [night(None, 50, error="only its owner may")],
        [night(4, 50, error="the sample sheet lacks a file")],
    ],
    judge.a_look_up_gives_what_samtools_counts: [
        [look_up(3, SITES, SITES_1)],
        [look_up(3, Question("carriers"), CARRIERS_1)],
        [look_up(1, DEPTH, DEPTH_3)],
        [look_up(3, ROWLESS, ROWLESS_1)],
        [look_up(1, ROWLESS._replace(unfit=ROWLESS.alleles), ROWLESS_1)],
        [look_up(3, SITES._replace(new_since=2), SITES_3)],
        [look_up(3, Question("variants", excluded=["al"]), SECOND["variants"])],
        [look_up(3, SITES, None, status=0)],
        [look_up(3, FREQUENCIES, FREQUENCIES_5)],
        [look_up(5, FREQUENCIES._replace(samples=["cy"]), FREQUENCIES_5)],
        [look_up(6, SITES, SITES_3)],
    ],
    judge.no_look_up_fails_without_a_cause: [
        [look_up(1, SITES, None)],
        [look_up(3, DEPTH, None)],
        [*WITH_INDEL, look_up(4, INDEL, None, error=IN_REPEAT)],
        [WITH_INDEL[0], replace(WITH_INDEL[1], options="region"), look_up(4, INDEL, None, error=IN_REPEAT)],
        [*WITH_INDEL, look_up(4, INDEL, None, error="reads show this indel at another position")],
    ],
    judge.a_share_of_an_output_gives_only_its_rows: [
        [look_up(3, DEPTH, DEPTH_3, user="guest")],
        [look_up(1, ROWLESS, ROWLESS_1, user="guest")],
    ],
    judge.a_data_sets_name_stands_for_its_owners_newest_whole_output_that_the_caller_may_read: [
        [look_up(2, SITES, SITES_3, by_name=True)],
        [look_up(None, SITES, None, by_name=True)],
        [look_up(3, SITES, SITES_3, by_name=True, user="guest")],
        [look_up(1, SITES, SITES_1, by_name=True, user="guest")],
        [look_up(6, SITES, table([], cy="cd"), by_name=True)],
        [night(4, 45, user="reader"), look_up(4, SITES, SITES_3, by_name=True)],
        [night(4, 45, options="region"), look_up(4, SITES, table([]), by_name=True)],
    ],
    judge.a_withdrawal_drops_her_own_files_and_names_every_output_that_has_her: [
        [withdrawal([])],
        [withdrawal([{"job": 1, "removed": False}], removes_them=True)],
        [withdrawal([{"job": 1, "removed": False}], files="123")],
        [Withdrawal("cohort", ["al"], 62, 63, [{"job": 3, "removed": True}], True, ["2", "3"])],
        # Another cohort's output goes, or one that has only her relative's lane.
        *(
            [
                Holding("o", 0, 1, {"9": {"di": "x", "ed": "y"}}),
                Holding("o", 70, 71, {"9": {"ed": "y"}}),
                Withdrawal("o", ["di"], 70, 71, [], False, ["9"]),
                night(8, 72, cohort="o", tells_changes=False),
                Withdrawal("o", ["di"], 80, 81, [{"job": job, "removed": True}], True, ["9"]),
            ]
            for job in (3, 8)
        ),
    ],
    judge.a_restore_brings_back_all_that_its_backup_knew: [
        [replace(RESTORE, jobs=[1, 2])],
        [replace(RESTORE, outputs=["job-2"])],
        [replace(RESTORE, files={"cohort": ["2"]})],
        [replace(RESTORE, files={"cohort": ["1", "2", "3"]})],
    ],
    judge.bad_files_fail_a_night_or_are_set_aside_and_all_are_named: [
        [errand("strict-night", SECOND, bad=BAD)],
        [errand("strict-night", status=1, error="file-8.bam is cut short", bad=BAD)],
        [errand("strict-night", status=1, error="file-7.bam, file-8.bam and file-9.bam", bad=BAD)],
        [errand("strict-night", status=1, error="file-8.bam is cut short")],
        [errand("night", status=1, error=SET_ASIDE["set-aside"], bad=BAD)],
        [errand("night", SECOND, bad=BAD)],
        [errand("night", SECOND | SET_ASIDE, bad=BAD[:1])],
        [errand("night", {"variants": table(bo="b", cy="c")} | SET_ASIDE, bad=BAD)],
        [errand("night", ALL_NEW | {"changes": CHANGES["changes"]})],
    ],
    judge.an_export_and_its_import_are_the_cohort_without_the_withdrawn: [
        [errand("export", status=1)],
        [errand("import", status=1)],
        [errand("export", traces=["al"])],
        [errand("fetch-export", FIRST)],
        [errand("fetch-import", FIRST)],
        [errand("fetch-import")],
        [errand("withdraw")],
    ],
    judge.only_outputs_that_are_too_old_expire: [[Expiry(["job-6"], [], 70, 10)]],
    judge.copies_return_and_drains_end_under_any_load: [[Recovery("a loss", 70, 250, ["job-3 has 1 of 2 copies"])]],
    judge.a_withdrawn_sample_is_erased_once_no_output_has_her: [
        [Erasure(["al"], ["worker-1/trash/7 al"], [], 3)],
        [Erasure(["al"], [], ["store 1 has files_to_erase: 1"], 3)],
    ],
}


class Judge(unittest.TestCase):
    def test_an_honest_record_breaks_no_promise(self):
        for sequel in [[], *SEQUELS]:
            case = judge.Case(Record(HONEST + sequel), TRUTH)
            self.assertEqual([line for promise in judge.PROMISES for line in promise(case)], [])

    def test_an_indel_has_a_spelling_at_each_place_of_its_repeat(self):
        genome = {"c": "GTACACGT"}
        self.assertEqual([*spellings(("c", 2, "TAC", "T"), genome)], [("c", 3, "ACA", "A"), ("c", 4, "CAC", "C")])
        self.assertEqual([*spellings(("c", 3, "A", "AA"), genome)], [("c", 2, "T", "TA")])
        self.assertEqual([*spellings(("c", 2, "T", "TG"), genome)], [])

    def test_changes_since_an_ordinary_output_may_be_skipped_after_edits_on_both_sides_of_the_last(self):
        def is_broken(*events):
            went_back = [night(8, 72, since=1), delivery(8, 74, changes("job-1", ""))]
            case = judge.Case(Record([*HONEST[:8], *events, *went_back, *SINCE_3]), TRUTH)
            return any(judge.changes_are_told_since_the_last_output_that_their_user_got(case))

        self.assertFalse(is_broken(WITH_DI))
        self.assertTrue(is_broken(WITH_DI, version(1)))
        self.assertTrue(is_broken())

    def test_an_indel_takes_all_spellings_and_only_its_carriers_may_be_refused(self) -> None:
        def site(depth: int, reads: int, strays: int = 0) -> dict:
            counts = {"depth": depth, (REFERENCE, "forward"): depth - reads, (("A", "AC"), "forward"): reads}
            return {("chr2", 5000): Counter(counts), ("chr2", 5001): Counter({(("C", "CC"), "forward"): strays})}

        truth = Truth({"carrier": site(20, 20), "thin": site(4, 0, 2), "deep": site(100, 0), "bare": {}})
        held = Holding("cohort", 0, 1, {name: {name: name} for name in truth.counts})
        indel, other = ("chr2", 5000, "A", "AC"), ("chr2", 5001, "C", "CC")
        samples = {name: frozenset([name]) for name in truth.counts}
        for has_pileups, thin in (True, "0/1"), (False, "./."):
            caller = Caller(truth, samples, OPTIONS["genotypes"], {indel, other}, set(), {indel}, has_pileups)
            self.assertEqual([caller.call(indel, name) for name in samples], ["1/1", thin, "0/0", "./."])
            self.assertEqual(caller.call(other, "thin"), "./.")
        carriers = INDEL._replace(kind="carriers", spellings=["chr2:5001:C:CC", "chr2:5002:C:CC"])

        def is_excused(question: Question, *events: Call, user: str = "owner") -> bool:
            record = Record([held, night(1, 2), *events, look_up(1, question, None, user=user)])
            return not any(judge.no_look_up_fails_without_a_cause(judge.Case(record, truth)))

        self.assertTrue(is_excused(carriers))
        self.assertTrue(is_excused(carriers, version(1), user="guest"))
        self.assertFalse(is_excused(carriers, version(1)))
        for change in {"kind": "sites"}, {"kind": "variants"}, {"excluded": ["thin"]}, {"spellings": INDEL.spellings}:
            self.assertFalse(is_excused(carriers._replace(**change)), change)

    def test_an_answer_must_heed_each_filter(self):
        def carriers(*rows):
            return digest_of(text_of([[*CARRIERS, "GENOTYPE", "AC", "AN", "AF"], *rows]))

        def is_right(question, found):
            case = judge.Case(Record([*HONEST, look_up(5, question, found)]), TRUTH)
            return not any(judge.a_look_up_gives_what_samtools_counts(case))

        # 4 of 9 reads give a GQ of 31. The other sample has no depth there.
        question, row = Question("carriers", region="chr2:2-2"), "chr2 2 A C bo 9 0 0 4 0 0/1 1 2 1".split()
        edges = {"min-gq": ("31", "32"), "min-depth": ("9", "10"), "min-fraction": ("0.25", "0.5")}
        edges |= {"min-af": ("0.5", "0.75"), "max-af": ("0.5", "0.25"), "min-ac": ("1", "2"), "max-ac": ("1", "0")}
        for name, (met, missed) in edges.items():
            with self.subTest(name):
                for bound, right, forged in (met, carriers(row), carriers()), (missed, carriers(), carriers(row)):
                    self.assertTrue(is_right(question._replace(bounds={name: bound}), right))
                    self.assertFalse(is_right(question._replace(bounds={name: bound}), forged))
        # A call that fails is missing from the frequencies, but a bound on them still goes by all calls.
        strict = FREQUENCIES._replace(bounds={"min-depth": "10", "min-ac": "1"})
        self.assertTrue(is_right(strict, digest_of(text_of(["chr2 2 A C 1 9 0 4 0 0 0 0 .".split()]))))
        self.assertFalse(is_right(strict, FREQUENCIES_5))
        self.assertFalse(is_right(strict, digest_of(b"")))

    def test_a_withdrawal_may_remove_an_output_whose_sheet_names_her(self):
        removal = Withdrawal("cohort", ["al"], 80, 81, [{"job": 8, "removed": True}], True, ["2", "3"])
        for name, subset, is_broken in ("al", None, False), ("al", ["bo"], True), ("di", None, True):
            case = judge.Case(Record([*HONEST, night(8, 72, sheet={"2": name}, subset=subset), removal]), TRUTH)
            self.assertEqual(any(judge.a_withdrawal_drops_her_own_files_and_names_every_output_that_has_her(case)), is_broken)

    def test_a_restore_excuses_only_what_came_after_its_backup(self):
        def listing(time, *states):
            return Call(["jobs"], time, time + 1, 0, False, {"jobs": [{"job": 3, "state": state} for state in states]}, "")

        for check, later in (p2_an_end_is_final, listing(90, "failed")), (p2_no_job_is_forgotten, listing(90)):
            for time, is_broken in (40, True), (60, False), (85, True):
                run = Call(["run"], time, time + 1, 0, False, {"job": 3, "state": "committed"}, "")
                self.assertEqual(bool(list(check(Record([run, RESTORE, later])))), is_broken)

    def test_a_restore_loses_only_the_confirmations_that_its_backup_lacks(self) -> None:
        def is_broken(*backups: float) -> bool:
            restores = [replace(RESTORE, backup=backup, time=80 + place) for place, backup in enumerate(backups)]
            case = judge.Case(Record([*HONEST[:8], *restores, night(8, 90), delivery(8, 92, CHANGES)]), TRUTH)
            return any(judge.changes_are_told_since_the_last_output_that_their_user_got(case))

        # The changes of job 3 were delivered from 42 to 43 s.
        for backups in [], [44], [42.5, 44], [44, 80.5]:
            self.assertTrue(is_broken(*backups), backups)
        for backups in [42.5], [44, 42.5], [42.5, 80.5]:
            self.assertFalse(is_broken(*backups), backups)

    def test_every_promise_catches_its_forgeries(self):
        for promise in judge.PROMISES:
            for forgery in FORGERIES[promise]:
                with self.subTest(promise.__name__, forgery=forgery):
                    self.assertTrue(list(promise(judge.Case(Record(HONEST + forgery), TRUTH))))

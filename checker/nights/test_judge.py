"""Shows that the judge of nights can fail: each promise has forgeries of an honest record that break it."""

import unittest
from collections import Counter
from dataclasses import replace

from ..record import Call, Delivery, Erasure, Holding, Night, Record
from . import judge
from .truth import OPTIONS, Truth


def lane(position, reads):
    return {("chr2", position): Counter({"depth": 9, (("A", "C"), "forward"): reads})}


TRUTH = Truth({"a": lane(1, 3), "b": lane(2, 4), "c": lane(3, 2), "d": lane(3, 1)})


def table(columns=None, **samples):
    return TRUTH.digest({name: frozenset(lanes) for name, lanes in samples.items()}, OPTIONS["usual"], columns)


def night(job, time, **rest):
    return replace(Night("cohort", "owner", "usual", {}, True, None, time, time + 1, time + 2, job), **rest)


def delivery(job, time, found, status=0, **rest):
    return Delivery(job, "owner", time, time + 1, status, "changes" in (found or {}), found, **rest)


def changes(since, lines, **new):
    text = f"#since\t{since}\nsample\tchange\n{lines}"
    return {"changes": text, "sites": table([], bo="b", cy="cd"), "new-samples": table(**new)}


FIRST, SECOND = {"variants": table(al="a", cy="c")}, {"variants": table(bo="b", cy="cd")}
CHANGES = changes("job-1", "al\twithdrawn\nbo\tadded\ncy\tchanged\n", bo="b", cy="cd")
# The second night's client is killed, so the third tells its changes again.
HONEST = [
    Holding("cohort", 0, 1, {"1": {"al": "a"}, "2": {"cy": "c"}}),
    night(1, 10),
    delivery(1, 12, FIRST),
    Holding("cohort", 20, 21, {"2": {"cy": "c"}, "3": {"bo": "b", "cy": "d"}}),
    night(2, 30),
    delivery(2, 32, None, status=None, litter=[".sluice-1"]),
    night(3, 40),
    delivery(3, 42, CHANGES),
    delivery(3, 44, None, status=1, samples=["al"]),
    Call(["data", "rm", "job-1"], 60, 61, 0, False, {}, ""),
    delivery(1, 62, None, status=1),
    Erasure(["al"], [], [], 3),
]
FORGERIES = {
    judge.all_that_a_job_delivers_is_of_the_cohort_as_it_was_when_it_was_accepted: [
        [delivery(1, 50, SECOND)],
        [delivery(3, 50, FIRST)],
        [delivery(3, 50, changes("job-1", "al\twithdrawn\nbo\tadded\n", bo="b"))],
        [delivery(3, 50, CHANGES | {"sites": table([], al="a", bo="b", cy="cd")})],
        [delivery(3, 50, {"changes": CHANGES["changes"]})],
        [delivery(3, 50, {"variants": table(["al"], al="a", cy="c")}, samples=["al"])],
        # Either would be right for a job that races the edit, but not both.
        [night(4, 19.5), delivery(4, 50, FIRST), delivery(4, 52, SECOND)],
    ],
    judge.changes_are_told_since_the_last_output_that_their_user_got: [
        [delivery(3, 50, changes("job-2", ""))],
        [night(4, 50), delivery(4, 52, CHANGES)],
        [night(4, 50, since=1), delivery(4, 52, changes("job-3", ""))],
    ],
    judge.a_folder_and_status_0_come_together_and_nothing_else_stays: [
        [delivery(3, 50, None)],
        [delivery(3, 50, SECOND, status=1)],
        [delivery(3, 50, SECOND, litter=[".sluice-2"])],
    ],
    judge.an_output_can_be_fetched_until_it_is_removed: [
        [delivery(1, 50, None, status=1)],
        [delivery(3, 50, None, status=1, samples=["bo"])],
    ],
    judge.no_night_fails_without_a_cause: [
        [night(4, 50, error="a blob is missing")],
        [night(None, 50, error="only its owner may")],
        [night(4, 50, error="the sample sheet lacks a file")],
    ],
    judge.a_withdrawn_sample_is_erased_once_no_output_has_her: [
        [Erasure(["al"], ["worker-1/trash/7 al"], [], 3)],
        [Erasure(["al"], [], ["store 1 has files_to_erase: 1"], 3)],
    ],
}


class Judge(unittest.TestCase):
    def test_an_honest_record_breaks_no_promise(self):
        case = judge.Case(Record(HONEST), TRUTH)
        self.assertEqual([line for promise in judge.PROMISES for line in promise(case)], [])

    def test_every_promise_catches_its_forgeries(self):
        for promise in judge.PROMISES:
            for forgery in FORGERIES[promise]:
                with self.subTest(promise.__name__, forgery=forgery):
                    self.assertTrue(list(promise(judge.Case(Record(HONEST + forgery), TRUTH))))

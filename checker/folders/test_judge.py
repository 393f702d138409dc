"""A sound record breaks no promise, and each promise catches a forged one."""

import unittest
from collections import Counter
from dataclasses import replace

from .. import pileup
from ..nights.truth import Options, Truth
from . import judge
from .judge import Deed

LANES = {"ann": "lane-0", "bob": "lane-1", "cy": "lane-2"}
TRUTH = Truth(
    {
        lane: {("chr2", 10 + number): Counter({pileup.DEPTH: 4, (("A", "C"), "forward"): 4})}
        for number, lane in enumerate(LANES.values())
    }
)
REFUSAL = "version 1 has a withdrawn sample"


def table(*names: str, has_columns: bool = True) -> tuple[str, list[str]]:
    columns = list(names) * has_columns
    return TRUTH.digest({name: frozenset([LANES[name]]) for name in names}, Options(), columns), columns


def changes(has: list[str], **listed: str) -> dict:
    new = [name for name in listed if listed[name] == "added"]
    return {"changes": listed, "tables": {"sites": table(*has, has_columns=False), "new-samples": table(*new)}}


SOUND = [
    Deed("add", 0, 1, samples=LANES),
    Deed("update", 2, 3, **changes(["ann", "bob", "cy"], ann="added", bob="added", cy="added")),
    Deed("fetch", 4, 5, tables={"variants": table("ann", "bob", "cy")}),
    Deed("withdraw", 6, 7, samples={"bob": "lane-1"}),
    Deed("fetch", 8, 9, 1, error=REFUSAL),
    Deed("drop", 10, 11, None, {"cy": "lane-2"}),
    Deed("drop", 12, 13, 1, {"cy": "lane-2"}, "it has no file"),
    Deed("update", 14, 15, **changes(["ann"], bob="withdrawn", cy="withdrawn")),
    Deed("fetch", 16, 17, tables={"variants": table("ann")}),
    Deed("search", 18, 19),
]
# The promise that must complain, the deed that is forged, and how.
FORGERIES = [
    (judge.a_table_is_what_samtools_counts, 8, {"tables": {"variants": (table("bob")[0], ["ann"])}}),
    (judge.a_version_has_what_was_confirmed_and_nobody_who_was_withdrawn, 2, {"tables": {"variants": table("ann")}}),
    (judge.a_version_has_what_was_confirmed_and_nobody_who_was_withdrawn, 4, {"tables": SOUND[2].tables}),
    (judge.whoever_applies_all_changes_in_order_has_the_cohort, 7, changes(["ann"], cy="withdrawn")),
    (judge.whoever_applies_all_changes_in_order_has_the_cohort, 7, changes(["ann"], bob="withdrawn")),
    (judge.no_command_fails_without_a_cause, 2, {"status": 1, "error": REFUSAL}),
    (judge.no_command_fails_without_a_cause, 7, {"status": 1, "error": REFUSAL}),
    (judge.no_command_fails_without_a_cause, 7, {"status": 1, "error": "a sweep has erased the name"}),
    (judge.no_command_fails_without_a_cause, 8, {"status": 1, "error": REFUSAL}),
    (judge.no_command_fails_without_a_cause, 5, {"status": 1, "error": "it has no file"}),
    (judge.a_sweep_after_an_update_erases_the_withdrawn, 9, {"samples": {"bob": "lane-1"}}),
]


class TestJudge(unittest.TestCase):
    def test_a_sound_record_passes(self) -> None:
        self.assertEqual(judge.violations(SOUND, TRUTH), {})

    def test_each_promise_catches_its_forgeries(self) -> None:
        self.assertEqual({promise for promise, _, _ in FORGERIES}, set(judge.PROMISES))
        for promise, at, forged in FORGERIES:
            with self.subTest(promise.__name__, at=at):
                deeds = [*SOUND[:at], replace(SOUND[at], **forged), *SOUND[at + 1 :]]
                self.assertIn(promise.__name__, judge.violations(deeds, TRUTH))

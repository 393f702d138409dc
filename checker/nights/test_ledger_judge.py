"""Shows that the judge of registries can fail: each rule has forgeries of an honest record that break it."""

import unittest
from dataclasses import replace

from ..record import Act, Record, Survey
from . import ledger_judge as judge
from .test_judge import TRUTH, table

# The headers of the first two files are swapped, and the third has a typing error.
SHEET = {"1/bo": "al", "2/al": "bo", "3/xy": "cy"}
BY_HEADERS, BY_SHEET = {"variants": table(bo="a", al="b", xy="c")}, {"variants": table(al="a", bo="b", cy="c")}
RELABELLED = {"1/bo": "cy", "2/al": "bo", "3/xy": "al"}


def act(verb: str, **fields: object) -> Act:
    return Act("registry", verb, **fields)


def night(job: int, sheet: dict[str, str] | None, found: dict[str, str], **fields: object) -> Act:
    return act("night", jobs=[job], sheet=sheet, found=found, **fields)


def refused(sheet: dict[str, str] | None, error: str = "run `sluice data relabel`") -> Act:
    return act("night", sheet=sheet, status=1, error=error)


def named(job: int, **fields: object) -> dict:
    return {"job": job, "doubt": None, "removed": False} | fields


def withdrawal(name: str, *outputs: dict, **fields: object) -> Act:
    return act("withdraw", samples=[name], outputs=list(outputs), **fields)


def survey(outputs: list[int], **files: str) -> Survey:
    samples = [
        {"sample": name, "files": list(own), "outputs": outputs, "withdrawn": False} for name, own in files.items()
    ]
    return Survey("registry", 0, {file: 2 for own in files.values() for file in own}, samples, [], outputs)


def changes(lines: str, **new: str) -> dict[str, str]:
    text = f"#since\tjob-2\nsample\tchange\n{lines}"
    return {"changes": text, "sites": table([], al="c", bo="b", cy="a"), "new-samples": table(**new)}


LISTING = survey([1, 2], al="1", bo="2", cy="3")
HONEST = [
    act("add", added={"1": {"bo": "a"}, "2": {"al": "b"}, "3": {"xy": "c"}}, copies=2),
    night(1, None, BY_HEADERS),
    night(2, SHEET, BY_SHEET),
    LISTING,
    act("back-up"),
]
RELABEL, NEWCOMER = act("relabel", sheet=RELABELLED), act("add", added={"4": {"di": "d"}})
JOINED = [NEWCOMER, night(3, SHEET | {"4/di": "cy"}, {"variants": table(al="a", bo="b", cy="cd")})]
AL_LEAVES, EXPIRY, RESTORE = withdrawal("al", named(1), named(2)), act("expire", jobs=[1]), act("go-back")
WITH_DI = night(3, SHEET | {"4/di": "di"}, {"variants": table(al="a", bo="b", cy="c", di="d")})
WITH_UNKNOWN = [NEWCOMER, WITH_DI, act("add", added={"5": {"ed": "e"}})]
WITHOUT_3 = {"1/bo": "cy", "2/al": "bo"}
# The newcomer's header has a typing error, and the sheet gives its file to somebody who has left meanwhile.
DI_LEAVES = [NEWCOMER, WITH_DI, act("add", added={"5": {"id": "e"}}), withdrawal("di", named(3), unknown_files=["5"])]
LATE_SHEET = SHEET | {"5/id": "di"}
WITHHELD = [*DI_LEAVES, night(4, LATE_SHEET, BY_SHEET)]
DI_LEAVES_AGAIN = withdrawal("di", named(3), flags=["--confirm"])
REPEAT = act("relabel", sheet=SHEET)
LOST_RELABEL = [*WITHHELD, act("back-up"), REPEAT, RESTORE, REPEAT]
WITHOUT_JOB_1 = replace(survey([2], al="1", bo="2", cy="3"), outputs=[1, 2])
WARNED = replace(WITHOUT_JOB_1, out_of_reach=[1])


def with_file_5(listing: Survey) -> Survey:
    return replace(listing, files=listing.files | {"5": 2})


BESIDE_FILE_5 = with_file_5(survey([1, 2, 3, 4], al="1", bo="2", cy="3", di=""))
# Each may follow the honest record.
SEQUELS = [
    [*LOST_RELABEL, replace(BESIDE_FILE_5, unknown_files=["5"]), DI_LEAVES_AGAIN],
    [*WITHHELD, act("back-up"), RESTORE, with_file_5(survey([1, 2, 3, 4], al="1", bo="2", cy="3"))],
    [*WITHHELD, act("back-up"), DI_LEAVES_AGAIN, RESTORE, survey([1, 2, 3, 4], al="1", bo="2", cy="3")],
    [*WITHHELD, with_file_5(survey([1, 2, 3, 4], al="1", bo="2", cy="3", di=""))],
    [*WITHHELD, DI_LEAVES_AGAIN, survey([1, 2, 3, 4], al="1", bo="2", cy="3", di="")],
    [
        night(3, SHEET | {"1/bo": "code", "2/al": "code"}, {"variants": table(code="ab", cy="c")}),
        survey([1, 2, 3], al="1", bo="2", cy="3"),
    ],
    [refused(RELABELLED), RELABEL, refused(SHEET), act("fetch", jobs=[2], found=BY_SHEET)],
    [RELABEL, night(3, RELABELLED, changes("al\tchanged\ncy\tchanged\n", al="c", cy="a"), since=2)],
    [RELABEL, AL_LEAVES, night(3, WITHOUT_3, {"variants": table(cy="a", bo="b")}), refused(None, "give the sheet")],
    [RELABEL, AL_LEAVES, RESTORE, act("relabel", sheet=WITHOUT_3), survey([1, 2], cy="1", bo="2", al="")],
    [*WITH_UNKNOWN, withdrawal("ed", status=1)],
    [*WITH_UNKNOWN, withdrawal("di", named(3), unknown_files=["5"])],
    [withdrawal("xy", status=1), NEWCOMER, withdrawal("al", status=1)],
    [*JOINED, withdrawal("cy", status=1), withdrawal("cy", named(1), named(2), named(3), flags=["--confirm"])],
    [EXPIRY, withdrawal("al", named(1, removed=True, expired=True), named(2))],
    [EXPIRY, survey([2], al="1", bo="2", cy="3"), RESTORE, LISTING],
    [WARNED, WARNED, LISTING],
]
FORGERIES = {
    judge.only_what_contradicts_the_record_or_needs_confirming_is_refused: [
        [night(3, RELABELLED, {})],
        [RELABEL, night(3, SHEET, BY_SHEET)],
        [*JOINED, night(4, SHEET | {"4/di": "code"}, {})],
        [NEWCOMER, refused(SHEET | {"4/di": "di"})],
        [refused(SHEET | {"1/bo": "code", "2/al": "code"})],
        [refused(None)],
        [refused(RELABELLED, "a blob is missing")],
        [replace(refused(RELABELLED), jobs=[3])],
        [AL_LEAVES, night(3, None, {})],
        [withdrawal("xy")],
        [NEWCOMER, replace(AL_LEAVES, unknown_files=["4"])],
        [*WITH_UNKNOWN, withdrawal("ed", unknown_files=["5"])],
        [*WITH_UNKNOWN, withdrawal("di", named(3))],
        [*LOST_RELABEL, withdrawal("bo", *map(named, [1, 2, 3, 4]))],
        [*JOINED, withdrawal("cy")],
        [withdrawal("al", status=1)],
        [replace(RELABEL, status=1)],
        [EXPIRY, RESTORE, act("fetch", jobs=[1], status=1)],
    ],
    judge.each_column_has_the_reads_that_its_job_gave_that_name: [
        [night(3, SHEET, BY_HEADERS)],
        [night(3, None, BY_SHEET)],
        [night(3, SHEET, BY_SHEET, samples=["al"])],
        [RELABEL, night(3, RELABELLED, BY_SHEET)],
        [RELABEL, act("fetch", jobs=[2], found={"variants": table(cy="a", bo="b", al="c")})],
        [AL_LEAVES, RESTORE, night(3, SHEET, BY_SHEET)],
        [*DI_LEAVES, night(4, LATE_SHEET, {"variants": table(al="a", bo="b", cy="c", di="e")})],
    ],
    judge.changes_have_every_sample_whose_reads_are_others_now: [
        [RELABEL, night(3, RELABELLED, changes("al\tchanged\n", al="c"), since=2)],
        [RELABEL, night(3, RELABELLED, changes("al\tchanged\ncy\tadded\n", al="c", cy="a"), since=2)],
        [RELABEL, night(3, RELABELLED, changes("al\tchanged\ncy\tchanged\n", al="a", cy="c"), since=2)],
    ],
    judge.a_withdrawal_finds_outputs_by_their_reads_even_if_they_have_expired: [
        [withdrawal("cy", named(2))],
        [withdrawal("cy", named(1, doubt="it has other names"), named(2))],
        [replace(AL_LEAVES, flags=["--outputs"])],
        [EXPIRY, withdrawal("al", named(2))],
        [EXPIRY, AL_LEAVES],
        [*JOINED, act("relabel", sheet={"4/di": "di"}), withdrawal("di", named(2, removed=True), named(3))],
    ],
    judge.the_files_and_outputs_are_those_that_nobody_has_taken_out: [
        [AL_LEAVES, LISTING],
        [RELABEL, AL_LEAVES, survey([1, 2], bo="2", cy="3")],
        [RELABEL, AL_LEAVES, RESTORE, survey([1, 2], bo="2")],
        [AL_LEAVES, act("add-again"), survey([1, 2], bo="2", cy="3", al="9")],
        [*WITHHELD, withdrawal("bo", *map(named, [1, 2, 3, 4])), survey([1, 2, 3, 4], al="1", cy="3")],
        [*WITHHELD, withdrawal("di", named(3)), with_file_5(survey([1, 2, 3, 4], al="1", bo="2", cy="3"))],
        [*WITHHELD, act("back-up"), RESTORE, survey([1, 2, 3, 4], al="1", bo="2", cy="3")],
        [*WITHHELD, act("back-up"), DI_LEAVES_AGAIN, RESTORE, with_file_5(survey([1, 2, 3, 4], al="1", bo="2", cy="3"))],
        [replace(LISTING, outputs=[2])],
        [replace(AL_LEAVES, flags=["--outputs"]), survey([1], bo="2", cy="3")],
        [EXPIRY, RESTORE, replace(LISTING, outputs=[2])],
    ],
    judge.the_list_of_samples_shows_the_record: [
        [survey([1, 2], bo="1", al="2", xy="3")],
        [RELABEL, LISTING],
        [*LOST_RELABEL, BESIDE_FILE_5],
        [*LOST_RELABEL, replace(BESIDE_FILE_5, unknown_files=["3", "5"])],
        [*WITHHELD, act("back-up"), RESTORE, REPEAT, replace(BESIDE_FILE_5, unknown_files=["5"])],
        [NEWCOMER, survey([1, 2], al="1", bo="2", cy="3", di="4")],
        [survey([2], al="1", bo="2", cy="3")],
        [AL_LEAVES, survey([1, 2], bo="2", cy="3")],
        [WARNED],
        [WARNED, act("back-up"), LISTING],
        [WITHOUT_JOB_1, LISTING],
        [replace(WITHOUT_JOB_1, out_of_reach=[2]), LISTING],
    ],
    judge.a_file_keeps_its_declared_copies: [[replace(LISTING, files={"1": 2, "2": 1, "3": 2})]],
}


class Judge(unittest.TestCase):
    def test_an_honest_record_breaks_no_rule(self) -> None:
        for sequel in [[], *SEQUELS]:
            with self.subTest(sequel=sequel):
                self.assertEqual(judge.violations(Record(HONEST + sequel), TRUTH), {})

    def test_every_rule_catches_its_forgeries(self) -> None:
        for rule in [*judge.OF_ACTS, *judge.OF_SURVEYS]:
            for forgery in FORGERIES[rule]:
                with self.subTest(rule.__name__, forgery=forgery):
                    self.assertIn(rule.__name__, judge.violations(Record(HONEST + forgery), TRUTH))

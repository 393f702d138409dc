"""The promises about a cohort in a folder. Each is a function of the record and of samtools' counts."""

import math
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from ..nights.truth import Options, Samples, Truth

PROMISES: list[Callable] = []


@dataclass
class Deed:
    """A command, which has no status if it was killed. The verbs `fault` and `search` are the recorder's own."""

    verb: str
    start: float
    end: float
    status: int | None = 0
    # The lane of each sample that it adds, drops, withdraws or counts. A sample has one file, and comes only once.
    samples: dict[str, str] = field(default_factory=dict)
    error: str = ""
    # Of each table in its folder, the digest and the columns.
    tables: dict[str, tuple[str, list[str]]] | None = None
    changes: dict[str, str] = field(default_factory=dict)
    was_paused: bool = False


def promise(check: Callable) -> Callable:
    PROMISES.append(check)
    return check


def violations(deeds: list[Deed], truth: Truth) -> dict[str, list[str]]:
    found = {check.__name__: list(check(deeds, truth)) for check in PROMISES}
    return {name: lines for name, lines in found.items() if lines}


def lanes_of(deeds: list[Deed], names: list[str]) -> Samples:
    lanes = {name: lane for deed in deeds if deed.verb in ("add", "run") for name, lane in deed.samples.items()}
    return {name: frozenset([lanes[name]] if name in lanes else []) for name in names}


def named(deeds: list[Deed], verbs: list[str], begun_by: float = math.inf, confirmed_by: float | None = None) -> set[str]:
    chosen = [deed for deed in deeds if deed.verb in verbs and deed.start < begun_by]
    if confirmed_by is not None:
        chosen = [deed for deed in chosen if deed.status == 0 and deed.end < confirmed_by]
    return {name for deed in chosen for name in deed.samples}


def last_update(deeds: list[Deed], deed: Deed) -> float:
    """The latest start of one that was confirmed before this began, unless it is an update itself."""
    if deed.verb == "update":
        return deed.start
    return max((one.start for one in deeds if one.verb == "update" and one.status == 0 and one.end < deed.start), default=0)


def misfits(deeds: list[Deed], deed: Deed, has: set[str]) -> set[str]:
    """The samples that it should have and lacks, or should lack and has."""
    updated = last_update(deeds, deed)
    needed = named(deeds, ["add"], confirmed_by=updated) - named(deeds, ["drop", "withdraw"], deed.end)
    allowed = named(deeds, ["add"], deed.end) - named(deeds, ["drop"], confirmed_by=updated)
    return (needed - has) | (has - allowed) | (has & named(deeds, ["withdraw"], confirmed_by=deed.start))


@promise
def a_table_is_what_samtools_counts(deeds: list[Deed], truth: Truth) -> Iterator[str]:
    for deed in deeds:
        for name, (digest, columns) in (deed.tables or {}).items():
            if name != "sites" and digest != truth.digest(lanes_of(deeds, columns), Options()):
                yield f"{deed} has a wrong {name}"
            elif deed.verb == "run" and set(columns) != set(deed.samples):
                yield f"{deed} has other samples than its files"


@promise
def a_version_has_what_was_confirmed_and_nobody_who_was_withdrawn(deeds: list[Deed], truth: Truth) -> Iterator[str]:
    for deed in deeds:
        if deed.verb == "fetch" and deed.tables and (wrong := misfits(deeds, deed, set(deed.tables["variants"][1]))):
            yield f"{deed} is wrong about {sorted(wrong)}"


@promise
def whoever_applies_all_changes_in_order_has_the_cohort(deeds: list[Deed], truth: Truth) -> Iterator[str]:
    has: set[str] = set()
    for deed in deeds:
        if deed.verb == "update" and deed.tables:
            new = {name for name, change in deed.changes.items() if change != "withdrawn"}
            has = has - deed.changes.keys() | new
            if wrong := misfits(deeds, deed, has) | (new ^ set(deed.tables["new-samples"][1])):
                yield f"after {deed} its reader is wrong about {sorted(wrong)}"
            elif deed.tables["sites"][0] != truth.digest(lanes_of(deeds, sorted(has)), Options(), columns=[]):
                yield f"{deed} has other sites than those of {sorted(has)}"


def has_a_cause(deeds: list[Deed], deed: Deed) -> bool:
    if deed.verb == "drop" and "has no file" in deed.error:
        return any(one.samples == deed.samples and one.verb == "drop" and one.start < deed.start for one in deeds)
    if deed.verb in ("fetch", "sweep", "update") and "a withdrawn sample" in deed.error:
        return bool(named(deeds, ["withdraw"], deed.end) - named(deeds, ["withdraw"], confirmed_by=last_update(deeds, deed)))
    if deed.verb == "update" and "a sweep has erased the name" in deed.error:
        told = max((one.start for one in deeds if one.changes and one.status == 0 and one.end < deed.start), default=0)
        untold = named(deeds, ["withdraw"], deed.end) - named(deeds, ["withdraw"], confirmed_by=told)
        return bool(untold) and any(one.verb == "sweep" and told < one.end and one.start < deed.end for one in deeds)
    return False


@promise
def no_command_fails_without_a_cause(deeds: list[Deed], truth: Truth) -> Iterator[str]:
    yield from (f"{deed} failed" for deed in deeds if deed.status and not has_a_cause(deeds, deed))


@promise
def a_sweep_after_an_update_erases_the_withdrawn(deeds: list[Deed], truth: Truth) -> Iterator[str]:
    yield from (f"the folder still names {sorted(deed.samples)}" for deed in deeds if deed.verb == "search" and deed.samples)


def summary(deeds: list[Deed]) -> dict[str, int]:
    """A run must have some of each."""
    commands = [deed for deed in deeds if deed.verb not in ("fault", "search")]
    return {
        "commands": len(commands),
        "killed": sum(deed.status is None for deed in commands),
        "paused": sum(deed.was_paused for deed in commands),
        "power cuts or broken connections": sum(deed.verb == "fault" for deed in deeds),
        "samples added": len(named(deeds, ["add"], confirmed_by=math.inf)),
        "samples withdrawn": len(named(deeds, ["withdraw"], confirmed_by=math.inf)),
        "whole tables": sum(deed.verb == "fetch" and bool(deed.tables) for deed in deeds),
        "folders of changes": sum(deed.verb == "update" and bool(deed.tables) for deed in deeds),
        "plain runs": sum(deed.verb == "run" and bool(deed.tables) for deed in deeds),
    }

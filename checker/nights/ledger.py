"""Whose a registry's reads are, and which outputs have them, by docs/guide/samples.md. It follows the acts that succeeded."""

from copy import deepcopy
from dataclasses import dataclass, field
from enum import Enum

from ..record import Act
from .truth import Samples

# A read group, as `FILE/HEADER'S NAME`.
Group = str
Sheet = dict[Group, str]


def file_of(group: Group) -> str:
    return group.partition("/")[0]


def header_of(group: Group) -> str:
    return group.partition("/")[2]


class State(Enum):
    KEPT = "kept"
    HIDDEN = "hidden"
    GONE = "gone"


@dataclass
class Output:
    columns: Sheet
    is_subset: bool
    since: int | None
    state: State = State.KEPT


@dataclass
class Ledger:
    files: set[str] = field(default_factory=set)
    # These three have the files that have left, too.
    lanes: dict[Group, str] = field(default_factory=dict)
    persons: Sheet = field(default_factory=dict)
    copies: dict[str, int] = field(default_factory=dict)
    # The files that a sheet has named.
    named: set[str] = field(default_factory=set)
    withdrawn: set[str] = field(default_factory=set)
    withheld: set[Group] = field(default_factory=set)
    # The files whose last reads a sheet has given to withdrawn samples. They stay until a withdrawal names one of those.
    spared: set[str] = field(default_factory=set)
    outputs: dict[int, Output] = field(default_factory=dict)
    # From a restore until the relabel that must follow it, the documents do not say what the record is.
    awaits_relabel: bool = False
    relabels: int = 0
    backup: "Ledger | None" = None

    def counted(self) -> list[Group]:
        return [group for group in self.lanes if file_of(group) in self.files and group not in self.withheld]

    def groups_of(self, names: list[str]) -> set[Group]:
        return {group for group, person in self.persons.items() if person in names}

    def unknown_files(self) -> set[str]:
        return self.files - self.named if self.named else set()

    def jobs(self, state: State) -> list[int]:
        return [job for job, output in self.outputs.items() if output.state is state]

    def holders(self, names: list[str]) -> set[int]:
        groups = self.groups_of(names)
        return {
            job
            for job, output in self.outputs.items()
            if output.state is not State.GONE and groups & output.columns.keys()
        }

    def columns(self, night: Act) -> Sheet:
        columns = {group: night.sheet[group] if night.sheet else header_of(group) for group in self.counted()}
        # The first sheet to name a file may give it to somebody who has been withdrawn since it came.
        columns = {group: name for group, name in columns.items() if name not in self.withdrawn}
        return {group: name for group, name in columns.items() if name in night.samples or not night.samples}

    def samples(self, columns: Sheet) -> Samples:
        return {
            name: frozenset(self.lanes[group] for group in columns if columns[group] == name)
            for name in columns.values()
        }

    def follow(self, act: Act) -> None:
        if act.status != 0:
            return
        match act.verb:
            case "add":
                self.add(act)
            case "night":
                self.outputs[act.jobs[0]] = Output(self.columns(act), bool(act.samples), act.since)
                self.record(
                    {group: name for group, name in (act.sheet or {}).items() if file_of(group) not in self.named}
                )
            case "relabel":
                self.record(act.sheet or {})
                self.awaits_relabel, self.relabels = False, self.relabels + 1
            case "withdraw":
                self.withdraw(act)
            case "remove" | "expire":
                for job in act.jobs:
                    self.outputs[job].state = State.GONE if act.verb == "remove" else State.HIDDEN
            case "back-up":
                self.backup = deepcopy(self)
            case "go-back":
                self.go_back()

    def add(self, act: Act) -> None:
        self.files = self.files - set(act.dropped) | act.added.keys()
        for file, lanes in act.added.items():
            self.lanes |= {f"{file}/{name}": lane for name, lane in lanes.items()}
            self.persons |= {f"{file}/{name}": name for name in lanes}
            self.copies |= {file: act.copies} if act.copies else {}

    def record(self, sheet: Sheet) -> None:
        self.persons |= sheet
        self.named |= set(map(file_of, sheet))
        self.withheld |= {group for group, name in sheet.items() if name in self.withdrawn}
        self.spared |= self.files - set(map(file_of, self.counted()))

    def withdraw(self, act: Act) -> None:
        removed = {
            job
            for job in self.holders(act.samples)
            if "--outputs" in act.flags or self.outputs[job].state is State.HIDDEN
        }
        for job in removed:
            self.outputs[job].state = State.GONE
        self.withdrawn |= set(act.samples)
        self.withheld |= self.groups_of(act.samples)
        dropped = set(map(file_of, self.groups_of(act.samples))) - set(map(file_of, self.counted()))
        self.files -= dropped
        self.spared -= dropped

    def go_back(self) -> None:
        """Withdrawals outlast it, and what was removed stays lost. Expired outputs return."""
        assert self.backup, "a restore needs a backup"
        old = self.backup
        self.lanes = dict(old.lanes)
        self.withheld &= old.lanes.keys()
        self.persons = {group: (self if group in self.withheld else old).persons[group] for group in old.lanes}
        self.files, self.named = set(old.files), set(old.named)
        self.files = set(map(file_of, self.counted())) | (old.files & self.spared)
        if self.relabels > old.relabels:
            # A lost relabel puts every file in doubt, and the sheet that repeats it has no line for these.
            self.named -= self.spared
        self.outputs = {job: output for job, output in self.outputs.items() if job in old.outputs}
        for job in set(self.jobs(State.HIDDEN)) & set(old.jobs(State.KEPT)):
            self.outputs[job].state = State.KEPT
        self.awaits_relabel = True

"""A *registry* is a data set whose headers are often wrong, and which its one user keeps right with sheets and relabels.

The registrar does one thing at a time, beside the cohorts' load and under their faults. So each act has one right outcome.
"""

import itertools
import shutil
import time
from collections import defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random

from .. import cohort, owners
from ..lab import TIMEOUT_S, Lab
from ..record import Act, Call, Erasure, Survey
from ..stories import DOOMED_RACK
from .clients import datasets, new_output, read_folder
from .ledger import Group, Ledger, Sheet, State, file_of, header_of
from .traces import DELETION_S, traces
from .truth import OPTIONS

REGISTRAR = "registrar"
MIN_PERSONS, MAX_FILES, MAX_OUTPUTS = 4, 10, 6
HOLDERS_ARE_DOWN = "no worker that is up has it"
PENDING = ["files_to_erase", "summary_to_erase", "workers_to_catch_up"]


class Registry:
    def __init__(
        self,
        lab: Lab,
        genome: dict[str, str],
        lanes: dict[str, list[cohort.Read]],
        random: Random,
        has_lone_copies: bool = False,
    ) -> None:
        self.lab, self.genome, self.lanes, self.random = lab, genome, lanes, random
        self.name, self.ledger = lab.unique("registry"), Ledger()
        self.folder: Path = lab.folder / "input" / self.name
        self.folder.mkdir()
        self.sources = [[], [], ["--copies=2"], ["--copies=2", "--trust-copies"]] + [["--copies=1"]] * has_lone_copies
        # Whose the reads truly are, which is what the nightly sheet says.
        self.truth: Sheet = {}
        # The reads to which a header or a sheet has ever given each name.
        self.called: dict[str, set[Group]] = defaultdict(set)
        self.dropped: set[str] = set()
        self.scenes = self.deal()
        for _ in range(2):
            self.add([{name: name} for name in self.new_names(3)], [])
        self.night(None)

    def deal(self) -> Iterator[Callable[[], None]]:
        scenes = [
            self.grow,
            self.grow,
            self.correct_headers,
            self.correct_headers,
            self.rename_columns,
            self.count_some,
        ]
        scenes += [
            self.count_by_headers,
            self.withdraw_after_a_relabel,
            self.withdraw_after_a_relabel,
            self.withdraw_someone,
        ]
        scenes += [self.withdraw_a_replaced_name, self.give_to_the_withdrawn, self.add_again, self.drop]
        scenes += [self.withdraw_before_the_sheet]
        while True:
            yield from self.random.sample(scenes, len(scenes))

    def play(self, count: int) -> None:
        for scene in itertools.islice(self.scenes, count):
            while len(self.persons()) < MIN_PERSONS:
                self.count_a_newcomer()
            scene()
            if kept := self.ledger.jobs(State.KEPT):
                self.fetch(self.random.choice(kept))
            for job in self.random.sample(kept, max(0, len(kept) - MAX_OUTPUTS)):
                self.remove(job)

    # The scenes.

    def grow(self) -> None:
        one, other = self.new_names(2)
        known = self.random.choice(self.persons())
        self.arrive(
            self.random.choice([[{one: one}], [{known: known}], [{one: one, other: other}], [{one: one, known: known}]])
        )

    def correct_headers(self) -> None:
        """A header has a typing error or somebody else's name, or two have each other's."""
        one, other = self.new_names(2)
        known = self.random.choice(self.persons())
        self.arrive(self.random.choice([[{other: one}], [{one: known}], [{known: one}], [{one: other}, {other: one}]]))

    def arrive(self, files: list[dict[str, str]]) -> None:
        self.add(files, self.random.choice(self.sources))
        if self.ledger.named and self.random.random() < 0.4:
            self.withdraw(self.random.choice(self.persons()), [])
        self.night(self.sheet())

    def withdraw_before_the_sheet(self) -> None:
        """A top-up with a typing error comes, its sample leaves, and only then does a sheet say whose it is."""
        self.settle()
        (error,), name = self.new_names(1), self.random.choice(self.persons())
        self.add([{error: name}], self.random.choice(self.sources))
        self.withdraw(name, [])
        self.night(self.sheet())

    def rename_columns(self) -> None:
        """With few codes, that pools them too."""
        self.settle()
        codes = {name: f"code-{self.random.randrange(6)}" for name in self.persons() if self.random.random() < 0.7}
        self.night({group: codes.get(name, name) for group, name in self.sheet().items()})

    def count_some(self) -> None:
        self.settle()
        self.night(self.sheet(), self.random.sample(self.persons(), 2))

    def count_by_headers(self) -> None:
        self.night(None)

    def withdraw_after_a_relabel(self) -> None:
        """The new sheet is refused before the relabel, and the old one after it."""
        self.settle()
        stale = self.sheet()
        name, other = self.random.sample(self.persons(), 2)
        group, others = (self.random.choice([group for group in stale if stale[group] == one]) for one in (name, other))
        moves = self.random.choice([{group: other, others: name}] * 2 + [{group: other}, {group: self.new_names(1)[0]}])
        self.truth |= moves
        self.night(self.sheet())
        self.relabel(self.sheet())
        self.night(stale)
        if self.random.random() < 0.5:
            self.night(self.sheet())
        self.withdraw_surely(self.random.choice(sorted(moves.values())))
        self.night({group: stale[group] for group in self.sheet()})
        self.night(self.sheet())

    def withdraw_someone(self) -> None:
        self.withdraw_surely(self.random.choice(self.persons()))

    def withdraw_a_replaced_name(self) -> None:
        if (
            names := set(map(header_of, self.ledger.counted()))
            - set(self.ledger.persons.values())
            - self.ledger.withdrawn
        ):
            self.withdraw(self.random.choice(sorted(names)), ["--outputs"])

    def give_to_the_withdrawn(self) -> None:
        if names := self.recorded_as_withdrawn():
            self.settle()
            name, sheet = self.random.choice(names), self.sheet()
            self.relabel(sheet | {self.random.choice(sorted(sheet)): name})
            self.withdraw(name, ["--confirm", *self.random.choice([[], ["--outputs"]])])
            self.night(self.sheet())

    def add_again(self) -> None:
        """A withdrawn file comes back under another name."""
        ledger = self.ledger
        if files := set(map(file_of, ledger.withheld)) - set(map(file_of, ledger.lanes.keys() - ledger.withheld)):
            again = shutil.copy(
                self.folder / self.random.choice(sorted(files)), self.folder / f"{self.lab.unique('again')}.bam"
            )
            self.do(Act(self.name, "add-again"), "data", "add", self.name, again, *self.token())

    def drop(self) -> None:
        self.settle()
        self.add([], [], [self.random.choice(sorted(self.ledger.files))])

    # What the years ask for.

    def count_a_newcomer(self) -> str:
        """Both an ordinary output and a version have the new sample."""
        (name,) = self.new_names(1)
        self.add([{name: name}], [])
        self.night(self.sheet(), flags=["--reuse=none"])
        self.night(self.sheet(), flags=["--deliver=changes"])
        return name

    def note_backup(self) -> None:
        self.note(Act(self.name, "back-up", self.lab.now()))

    def note_expiry(self, outputs: set[str]) -> None:
        self.note(
            Act(
                self.name,
                "expire",
                self.lab.now(),
                jobs=[job for job in self.ledger.outputs if f"job-{job}" in outputs],
            )
        )

    def go_back(self) -> None:
        """Repeats what the schedulers have lost, as docs/operate/backup.md tells an owner to."""
        listed = self.note(Act(self.name, "go-back", self.lab.now())).outputs
        for job in self.ledger.jobs(State.KEPT):
            self.fetch(job)
        for job in set(self.ledger.jobs(State.GONE)) & set(listed):
            self.remove(job)
        (name,) = self.new_names(1)
        self.add([{name: name}], [], sorted(self.dropped & self.ledger.files))
        self.relabel(self.sheet())
        self.night(self.sheet(), flags=["--deliver=changes"])

    def outlive_the_adopted_files(self) -> None:
        """A lone copy and two trusted ones are deleted in turn, and then every file is read."""

        def lacks() -> list[str]:
            return [f"{one['name']} has {one['copies']} copies" for one in self.listing() if one["copies"] < 2]

        def stand_ins() -> int:
            return sum(one["stand_ins"] for one in self.listing())

        for flags in ["--copies=2"], ["--copies=2", "--trust-copies"]:
            self.add([{name: name} for name in self.new_names(1)], flags)
        copies = sorted(self.lab.node_folder("").glob(f"*/input/{self.name}/*"), key=lambda copy: copy.name)
        trusted = next(copy for copy, other in itertools.pairwise(copies) if copy.name == other.name)
        trusted.unlink()
        self.lab.await_recovery(
            "the loss of a trusted copy", lambda: lacks() + ["a file has no stand-in"] * (stand_ins() < 2)
        )
        for copy in copies:
            copy.unlink(missing_ok=True)
        self.night(self.sheet(), flags=["--reuse=none"])

    def remove_outputs_of_the_withdrawn(self) -> None:
        for name in self.recorded_as_withdrawn():
            self.withdraw(name, ["--confirm", "--outputs"])

    def erase(self, name: str) -> None:
        """Withdraws a sample, and searches the disks for every name that only withdrawn files have had."""
        lab, ledger = self.lab, self.ledger
        self.settle()
        before = len(traces(lab, {name}, set(), set()))
        self.withdraw(name, ["--confirm", "--outputs"])
        self.remove_outputs_of_the_withdrawn()
        # A store keeps its last job's sheet. The sheet of a subset, and changes, may name those whose reads they lack.
        self.night(self.sheet(), flags=["--deliver=changes"], since=0)
        for job in ledger.jobs(State.KEPT):
            if ledger.outputs[job].is_subset or ledger.outputs[job].since:
                self.remove(job)
        staying = set(map(file_of, ledger.lanes.keys() - ledger.withheld))
        gone = {group for group in ledger.withheld if file_of(group) not in staying}
        names = {
            one
            for one, groups in self.called.items()
            if groups <= gone and (one == name or not ledger.jobs(State.HIDDEN))
        }

        def pending() -> list[str]:
            return [
                f"{self.name} has {key}"
                for one in self.listing()
                for store in one["stores"]
                for key in PENDING
                if store[key]
            ]

        lab.wait_until(lambda: lab.all_up("workers") and not pending())
        limit = lab.now() + DELETION_S
        while (left := traces(lab, names, set(), set())) and lab.now() < limit:
            time.sleep(1)
        lab.note(Erasure(sorted(names), left, pending() if lab.now() > limit else [], before))
        for job in ledger.jobs(State.KEPT):
            self.fetch(job)

    def close(self) -> None:
        self.erase(self.persons()[-1])
        for job in self.ledger.jobs(State.KEPT):
            self.lab.insist("data", "rm", f"job-{job}")
        self.lab.insist("data", "rm", self.name)

    # The acts.

    def add(self, files: list[dict[str, str]], flags: list[str], dropped: list[str] | None = None) -> None:
        """Each new file is given as the true sample for each name in its header."""
        ledger, added = self.ledger, {}
        dropped = (
            sorted(ledger.files)[: max(0, len(ledger.files) + len(files) - MAX_FILES)] if dropped is None else dropped
        )
        unused = sorted(
            self.lanes.keys() - {lane for group, lane in ledger.lanes.items() if file_of(group) in ledger.files}
        )
        self.random.shuffle(unused)
        for samples in files:
            file = f"{self.lab.unique('file')}.bam"
            added[file] = {header: unused.pop() for header in samples}
            self.truth |= {f"{file}/{header}": name for header, name in samples.items()}
            self.call_them({f"{file}/{header}": header for header in samples})
            reads = [(header, read) for header, lane in added[file].items() for read in self.lanes[lane]]
            cohort.write_bam(self.folder / file, self.genome, cohort.in_order(reads, self.genome))
        sources = self.scatter(list(added), flags) if flags else [str(self.folder / file) for file in added]
        words = ["add" if ledger.files else "put", self.name, *sources, *(f"--remove={file}" for file in dropped)]
        copies = int(flags[0].removeprefix("--copies=")) if flags else None
        self.dropped |= set(dropped)
        act = Act(self.name, "add", added=added, copies=copies, dropped=dropped, flags=flags)
        self.do(act, "data", *(words if added else ["drop", self.name, *dropped]), *self.token())

    def scatter(self, files: list[str], flags: list[str]) -> list[str]:
        """Only trusted files get a second copy. None lies in the rack whose disks are wiped."""
        lab = self.lab
        racks = self.random.sample(sorted(set(lab.racks.values()) - {DOOMED_RACK}), 1 + ("--trust-copies" in flags))
        for rack in racks:
            worker = self.random.choice([worker for worker in lab.workers if lab.racks[worker] == rack])
            for file in files:
                owners.place(self.folder / file, lab.node_folder(worker) / "input" / self.name)
        return ["--adopt", self.name, *files, *flags]

    def night(
        self,
        sheet: Sheet | None,
        samples: list[str] | None = None,
        flags: list[str] | None = None,
        since: int | None = None,
    ) -> None:
        ledger = self.ledger
        if flags is None:
            flags = ["--deliver=changes"] * (not samples and self.random.random() < 0.6)
        if "--deliver=changes" in flags and since is None:
            since = max((job for job in ledger.jobs(State.KEPT) if not ledger.outputs[job].is_subset), default=0)
        words = ["run", "variants", f"data:{self.name}", "--reference", str(self.lab.folder / "input" / "reference.fa")]
        words += OPTIONS["usual"].words() + self.lab.counting_flags + flags + self.token() + self.sheet_words(sheet)
        words += [f"--since={since or 'none'}"] * (since is not None) + [f"--samples={','.join(samples or [])}"] * bool(
            samples
        )
        self.do(Act(self.name, "night", sheet=sheet, samples=samples or [], flags=flags, since=since), *words)

    def settle(self) -> None:
        if self.ledger.files - self.ledger.named:
            self.night(self.sheet())

    def relabel(self, sheet: Sheet) -> None:
        self.truth |= sheet
        self.do(
            Act(self.name, "relabel", sheet=sheet),
            "data",
            "relabel",
            self.name,
            *self.sheet_words(sheet),
            *self.token(),
        )

    def withdraw(self, name: str, flags: list[str]) -> Act:
        return self.do(
            Act(self.name, "withdraw", samples=[name], flags=flags), "data", "withdraw", self.name, name, *flags
        )

    def withdraw_surely(self, name: str) -> None:
        self.settle()
        flags = self.random.choice([[], ["--outputs"]])
        if self.withdraw(name, flags).status:
            self.withdraw(name, [*flags, "--confirm"])

    def fetch(self, job: int) -> None:
        self.do(Act(self.name, "fetch", jobs=[job]), "fetch", str(job))

    def remove(self, job: int) -> None:
        self.do(Act(self.name, "remove", jobs=[job]), "data", "rm", f"job-{job}")

    def do(self, act: Act, *words: str | Path) -> Act:
        lab, output = self.lab, new_output(self.lab)
        words += ("-o", output) * (act.verb in ("night", "fetch"))
        act.time = lab.now()
        with lab.acting_as(REGISTRAR):
            call: Call = lab.insist(*words)
        act.status, act.error, act.outputs = call.status, call.get("error"), call.get("outputs", [])
        act.unknown_files = call.get("unknown_files", [])
        # `insist` rests for a second between two tries.
        act.is_repeat = call.start - act.time >= 1
        if act.verb == "remove" and act.is_repeat and call.get("error_code") == "not_found":
            act.status = 0
        if act.verb == "night" and call.get("job"):
            act.jobs = [call.get("job")]
        try:
            act.found = read_folder(lab, output) if output.exists() else None
        except Exception as error:  # Whatever a wrong output does to its reader is a finding.
            act.found = {"unreadable": repr(error)}
        shutil.rmtree(output.parent)
        if act.verb == "fetch":
            lab.note(act)
        else:
            self.note(act)
        return act

    def note(self, act: Act) -> Survey:
        """Records an act, and what the data set is like after it."""
        lab = self.lab
        lab.note(act)
        self.ledger.follow(act)
        self.call_them(act.sheet or {})
        deadline = lab.now() + TIMEOUT_S
        # A restore lists the outputs that were removed since its backup, but nobody has their blobs.
        removed = set(self.ledger.jobs(State.GONE))
        while set((survey := self.survey()).out_of_reach) - removed and lab.now() < deadline:
            lab.note(survey)
            time.sleep(1)
        lab.note(survey)
        return survey

    def survey(self) -> Survey:
        lab = self.lab
        files = {
            file["name"]: file.get("wanted_copies") for file in lab.insist("data", "ls", self.name).get("files", [])
        }
        listed, names = lab.insist("data", "ls", self.name, "--samples"), {one["name"] for one in datasets(lab)}
        outputs = [job for job in self.ledger.outputs if f"job-{job}" in names]
        samples, unknown_files = listed.get("samples", []), listed.get("unknown_files", [])
        out_of_reach = [one["job"] for one in listed.get("unlisted_outputs", []) if HOLDERS_ARE_DOWN in one["why"]]
        return Survey(self.name, lab.now(), files, samples, unknown_files, outputs, out_of_reach)

    def call_them(self, sheet: Sheet) -> None:
        for group, name in sheet.items():
            self.called[name].add(group)

    def listing(self) -> list[dict]:
        return [one for one in datasets(self.lab) if one["name"] == self.name]

    def sheet(self) -> Sheet:
        return {group: self.truth[group] for group in self.ledger.counted()}

    def sheet_words(self, sheet: Sheet | None) -> list[str]:
        if sheet is None:
            return []
        file = self.folder / f"{self.lab.unique('sheet')}.tsv"
        lines = [f"{file_of(group)}\tg{header_of(group)}\t{name}\n" for group, name in sheet.items()]
        file.write_text("file\tread_group\tsample\n" + "".join(lines))
        return ["--sample-sheet", str(file)]

    def persons(self) -> list[str]:
        return list(dict.fromkeys(self.sheet().values()))

    def recorded_as_withdrawn(self) -> list[str]:
        return sorted(self.ledger.withdrawn & set(self.ledger.persons.values()))

    def new_names(self, count: int) -> list[str]:
        return [f"{self.lab.unique('donor')}-z" for _ in range(count)]

    def token(self) -> list[str]:
        return ["--token", self.lab.unique("act")]

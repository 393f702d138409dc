"""A cohort whose people also ask questions, withdraw and readmit samples, and adopt files from the workers' own disks."""

import shutil
from pathlib import Path
from random import Random

from .. import cohort, owners
from ..lab import Lab
from ..record import Call, Edit, Holding, LookUp, Withdrawal
from . import questions
from .clients import GUEST, Cohort, new_output
from .truth import OPTIONS, Allele, samples_of

# Letters in a tag of each read of an adopted file. They make it long enough for several threads, and for spare runs.
PADDING = 2000


class MorningCohort(Cohort):
    def __init__(
        self, lab: Lab, number: int, genome: dict[str, str], lanes: dict[str, list[cohort.Read]], seen: list[Allele]
    ) -> None:
        super().__init__(lab, number, genome, lanes)
        self.seen = seen
        self.scattered: list[tuple[str, str, dict[str, str]]] = []
        # The workers that were given each file of each folder, and those that get no new ones.
        self.holders: dict[tuple[str, str], list[str]] = {}
        self.avoided: set[str] = set()
        self.readmits = True
        # Those to whom a sheet has rightly given a file with another's name in its header.
        self.joined: set[str] = set()
        # The names of `--also`.
        self.also: list[str] = []

    def may_rename(self, sample: str) -> bool:
        """Only the others are withdrawn, so that a name means the same reads in every output."""
        return int(sample.split("-")[1]) % 3 == 0

    def source(self, random: Random, folder: Path, added: dict[str, dict[str, str]]) -> list:
        if "shared-storage" in self.also and random.random() < 0.8:
            return ["--adopt", folder, "--shared"]
        if random.random() < 0.4:
            return super().source(random, folder, added)
        return self.scatter(random, folder, added)

    def scatter(self, random: Random, folder: Path, added: dict[str, dict[str, str]]) -> list:
        lab, workers = self.lab, [worker for worker in self.lab.workers if worker not in self.avoided]
        for file, lanes in added.items():
            self.write(folder / file, lanes, lambda: f"\tXP:Z:{random.randbytes(PADDING // 2).hex()}")
            first = random.choice(workers)
            second = random.choice([worker for worker in workers if lab.racks[worker] != lab.racks[first]])
            for worker in first, second:
                owners.place(folder / file, lab.node_folder(worker) / "input" / folder.name)
            self.holders[file, folder.name] = [first, second]
            self.scattered.append((folder.name, file, lanes))
        return ["--adopt", folder.name, *added]

    def edit(self, random: Random) -> None:
        luck, samples = random.random(), sorted(samples_of(self.counted(), {}))
        candidates = [sample for sample in samples if not self.may_rename(sample)]
        sharing = [sample for lanes in self.files.values() for sample in lanes if len(lanes) > 1 and sample in candidates]
        if luck < 0.25 and candidates and len(samples) > 4:
            self.withdraw(random.choice(candidates + 3 * sharing))
        elif luck < 0.3 and self.withdrawn:
            self.change(random, self.new_files([random.choice(sorted(self.withdrawn)), self.new_sample()]), [])
        elif luck < 0.35 and self.withdrawn and self.readmits:
            sample = random.choice(sorted(self.withdrawn))
            self.set_withdrawn(self.withdrawn - {sample}, "readmit", sample)
        else:
            super().edit(random)

    def set_withdrawn(self, withdrawn: set[str], verb: str, sample: str) -> Call:
        lab, start = self.lab, self.lab.now()
        # A failure is a violation. The repeat keeps it from spoiling the rest of the record.
        for _ in range(3):
            call = self.by_the_headers("data", verb, self.name, sample)
            lab.note(Edit(str(call), True, call.status, call.get("error")))
            if call.status == 0:
                break
        self.files = {file: lanes for file, lanes in self.files.items() if lanes.keys() - withdrawn}
        self.withdrawn = withdrawn
        lab.note(Holding(self.name, start, call.end, self.counted()))
        return call

    def by_the_headers(self, *words: str) -> Call:
        """After a night with a sheet, a withdrawal may ask whose the newer files are. Their headers are right."""
        with self.lab.acting_as(self.owner):
            call = self.lab.insist(*words)
            error = call.get("error", "")
            is_joined = words[-1] in self.joined and f"a sample sheet has joined as {words[-1]} " in error
            if is_joined or (self.sheets and ("not known whose reads" in error or "may have renamed them" in error)):
                call = self.lab.insist(*words, "--confirm")
        return call

    def withdraw(self, sample: str) -> None:
        self.note_withdrawal([sample], self.set_withdrawn(self.withdrawn | {sample}, "withdraw", sample))

    def listed_files(self) -> list[str]:
        return [file["name"] for file in self.lab.insist("data", "ls", self.name).get("files", [])]

    def note_withdrawal(self, samples: list[str], call: Call) -> None:
        outcome = call.get("outputs", []), "--outputs" in call.words, self.listed_files()
        self.lab.note(Withdrawal(self.name, samples, call.start, call.end, *outcome))

    def own_copies(self) -> dict[str, str]:
        """The folder of each file that was adopted from the workers' own disks."""
        return {file: folder for folder, file, lanes in self.scattered if self.files.get(file) is lanes}

    def adopt_again(self, files: list[str]) -> None:
        """An adoption does not learn of the copy on a worker that is down."""
        for file in files:
            with self.lab.acting_as(self.owner):
                call = self.lab.insist("data", "add", self.name, "--adopt", self.own_copies()[file], file)
            self.lab.note(Edit(str(call), True, call.status, call.get("error")))

    def last_to_withdraw(self, random: Random) -> list[str]:
        """One who shares a file, and one whose file may have spare runs and a stand-in. Somebody must stay."""
        counted, chosen = self.counted(), set()
        for files in [file for file in counted if len(counted[file]) > 1], list(self.own_copies()):
            if names := {sample for file in files for sample in counted[file] if not self.may_rename(sample)}:
                chosen.add(random.choice(sorted(names)))
        return sorted(chosen)[: len(samples_of(counted, {})) - 1]

    def remove_outputs_of(self, withdrawn: set[str]) -> None:
        if withdrawn:
            call = self.lab.insist("data", "withdraw", self.name, *sorted(withdrawn), "--outputs")
            self.lab.note(Edit(str(call), True, call.status, call.get("error")))
            self.note_withdrawal(sorted(withdrawn), call)
            self.removed |= {output["job"] for output in call.get("outputs", []) if output["removed"]}

    def ask(self, random: Random) -> None:
        if not (kept := self.kept()):
            return
        lab, night, output = self.lab, random.choice(kept), new_output(self.lab)
        has_filters = "filters" in self.also and random.random() < 0.6
        if has_filters:
            night = random.choice([one for one in kept if OPTIONS[one.options].genotypes] or kept)
        askers = [(night.user, str(night.job))] * 3 + [(self.owner, f"data:{self.name}"), (None, f"data:{self.name}")]
        user, topic = random.choice([*askers, (GUEST, str(night.job)), (GUEST, f"data:{self.name}")])
        if has_filters and user != GUEST:
            user, topic = askers[0]
        if user == GUEST:
            if not (shared := [one for one in kept if one.job in self.open_to_the_guest]):
                return
            night = random.choice(shared)
            topic = topic if topic.startswith("data:") else str(night.job)
        jobs = [one.job for one in kept if one.user == (user or night.user)] or [night.job]
        names = sorted(samples_of(self.counted(), night.sheet))
        # A subset's version must not answer for the others, though its batches have them.
        names = [*night.subset, *sorted({random.choice(names)} - set(night.subset))] if night.subset else names
        question = questions.draw(random, self.genome, self.seen, names, jobs, OPTIONS[night.options])
        if has_filters and topic.isdigit() and OPTIONS[night.options].genotypes:
            question = questions.with_filters(random, question)
        with lab.acting_as(user):
            call = lab.insist("fetch", topic, *question.words(), "-o", output)
        try:
            found = lab.keep(questions.read(question, output)) if output.exists() else None
        except Exception as error:  # Whatever a wrong output does to its reader is a finding.
            found = f"unreadable: {error!r}"
        shutil.rmtree(output.parent)
        named = call.stderr.partition("stands for the output of job ")[2].split()
        job = int(topic) if topic.isdigit() else call.get("job") or (int(named[0]) if named else None)
        outcome = call.status, job, found, call.get("error"), "has changed since" in call.stderr
        lab.note(LookUp(self.name, not topic.isdigit(), user, question._asdict(), call.start, call.end, *outcome))

"""A cohort whose owner also swaps names, adopts files again, and mends what lost machines and restores have left."""

import threading
from pathlib import Path
from random import Random

from .. import owners
from ..record import Call, Edit, Holding, Night
from .clients import MAX_FILES
from .mornings import MorningCohort
from .truth import samples_of

# The lane of each sample of each file.
Files = dict[str, dict[str, str]]


class OldCohort(MorningCohort):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        # A backup is taken between edits, so that its files are known.
        self.editing = threading.Lock()
        self.expired: set[int] = set()
        # The outputs that a withdrawal has named. A readmission does not save her old files from the erasure.
        self.with_withdrawn: set[int] = set()

    def note_withdrawal(self, samples: list[str], call: Call) -> None:
        super().note_withdrawal(samples, call)
        self.with_withdrawn |= {output["job"] for output in call.get("outputs", [])}

    def kept(self) -> list[Night]:
        return [night for night in super().kept() if night.job not in self.expired]

    def singles(self, may_be_renamed: bool) -> list[str]:
        return [file for file, lanes in self.files.items() if len(lanes) == 1 and self.may_rename(*lanes) == may_be_renamed]

    def add_adopted(self, random: Random) -> None:
        gone = list(self.files)[:1] * (len(self.files) >= MAX_FILES)
        self.change(random, self.new_files([self.new_sample()]), gone, self.scatter)

    def edit(self, random: Random) -> None:
        luck, files = random.random(), self.singles(random.random() < 0.3)
        own = [file for file, folder in self.own_copies().items() if set(self.holders[file, folder]) - self.avoided]
        if luck < 0.15 and own:
            self.adopt_again(random.sample(own, 1))
        elif luck < 0.3 and len(files) > 1:
            one, other = random.sample(files, 2)
            hers, his = self.files[one], self.files[other]
            of_files = {one: dict(his), other: dict(hers)}
            of_samples = {one: dict(zip(hers, his.values(), strict=True)), other: dict(zip(his, hers.values(), strict=True))}
            self.put(random, random.choice([of_files, of_samples]), [])
        else:
            super().edit(random)

    def edit_but_readmit_nobody(self, random: Random) -> None:
        """Whether a readmission outlasts a restore depends on which workers join first."""
        self.readmits = False
        self.edit(random)
        self.readmits = True

    def rename(self, random: Random) -> None:
        files = self.files
        named = [(file, *files[file]) for file in self.singles(True) if len(files.get(file, {})) == 1]
        if self.avoided:
            return
        if len(named) > 1 and random.random() < 0.5:
            (one, her), (other, him) = random.sample(named, 2)
            self.sheet = {one: him, other: her}
            self.lent |= {her, him}
        else:
            super().rename(random)

    def random_night(self, random: Random, user: str) -> None:
        # An edit may overtake a sheet. That night must fail, but first waits to try the lost workers' copies too.
        if self.avoided:
            self.sheet = {}
        super().random_night(random, user)

    def put_back(self) -> None:
        """Gives the workers the adopted files that they have lost."""
        for file, folder in self.own_copies().items():
            for worker in self.holders[file, folder]:
                place = Path("input", folder, file)
                if not (self.lab.node_folder(worker) / place).exists():
                    owners.place(self.lab.folder / place, self.lab.node_folder(worker) / place.parent)
        self.adopt_again(list(self.own_copies()))

    def erase_a_newcomer(self, random: Random) -> None:
        """The older outputs lack her, and so they stay."""
        samples = list(samples_of(self.counted(), {}))
        if len(samples) > 2 and (candidates := [sample for sample in samples if not self.may_rename(sample)]):
            sample = random.choice(candidates[-3:])
            self.withdraw(sample)
            self.remove_outputs_of({sample})

    def go_back_to(self, files: Files, random: Random) -> None:
        """After a restore, drops the files that had been taken out since, unless they lie on the workers' own disks."""
        later, listed, now = self.files, self.listed_files(), self.lab.now()
        self.files, self.sheet = {file: lanes for file, lanes in files.items() if file in listed}, {}
        self.lab.note(Holding(self.name, now, now, self.counted()))
        lost = {file for file, lanes in self.files.items() if later.get(file) is not lanes} - set(self.own_copies())
        gone = lost | {file for file, lanes in self.counted().items() if not lanes}
        self.change(random, self.new_files([self.new_sample()]), sorted(gone))
        # A store lacks the batches that were erased since, until a night takes their files in again. A region has its own.
        for options in "usual", "region":
            self.plain_night(True, options=options)

    def withdraw_one_of_a_swapped_pair(self, random: Random) -> None:
        """Each one's file has the other's name in its header, as the sheet says. His must stay, and be counted as his."""
        lab, (her, him) = self.lab, (self.new_sample_to_withdraw() for _ in range(2))
        new = self.new_files([him], [her])
        hers, his = new
        self.change(random, new, [])
        self.plain_night(True, {hers: her, his: him})
        with lab.acting_as(self.owner):
            call = lab.insist("data", "withdraw", self.name, her)
        lab.note(Edit(str(call), True, call.status, call.get("error")))
        self.files = {file: lanes for file, lanes in self.files.items() if file != hers}
        lab.note(Holding(self.name, call.start, call.end, self.counted()))
        self.note_withdrawal([her], call)
        self.plain_night(True, {his: him})
        self.joined.add(him)
        self.put(random, {his: {him: self.files[his][her]}}, [])
        self.plain_night(True)

    def new_sample_to_withdraw(self) -> str:
        return next(sample for sample in iter(self.new_sample, None) if not self.may_rename(sample))

"""Data sets of over 500 small files on the workers' own disks, each counted for the first time under the faults.

That many make a large round of the ledger, and give each worker a list of copies that is long enough to vouch for.
"""

from pathlib import Path
from random import Random

from .. import cohort, owners
from ..record import Edit, Holding
from .archive import Archive
from .years import start_of

# Each lane is dealt out to so many files, which come and go together. So the right answer needs only whole lanes.
FILES_OF_A_LANE = 17
FIRST_LANES = 32


class Crowd(Archive):
    def open(self, random: Random) -> None:
        lab = self.lab
        self.place = lab.folder / "input" / lab.unique("run")
        self.place.mkdir()
        self.stock: list[dict[str, dict[str, str]]] = []
        self.reads: dict[str, list[tuple[str, cohort.Read]]] = {}
        for lane, reads in self.lanes.items():
            sample = self.new_sample()
            self.stock.append({f"{lab.unique('file')}.bam": {sample: lane} for _ in range(FILES_OF_A_LANE)})
            for number, file in enumerate(self.stock[-1]):
                self.reads[file] = [(sample, read) for read in reads[number::FILES_OF_A_LANE]]
                cohort.write_bam(self.place / file, self.genome, cohort.in_order(self.reads[file], self.genome))
                first = random.choice(lab.workers)
                second = random.choice([worker for worker in lab.workers if lab.racks[worker] != lab.racks[first]])
                self.holders[file, self.place.name] = [first, second]
                for worker in first, second:
                    owners.place(self.place / file, self.place_on(worker))

    def place_on(self, worker: str) -> Path:
        return self.lab.node_folder(worker) / "input" / self.place.name

    def play(self, random: Random) -> None:
        self.name, self.files = self.lab.unique("crowd"), {}
        lanes = random.sample(self.stock, len(self.stock))
        first = {file: samples for lane in lanes[:FIRST_LANES] for file, samples in lane.items()}
        with self.lab.acting_as(self.owner):
            self.send(first, "adopt", self.name, self.place.name, *first, "--copies=2")
            self.count([], False)
            self.add_a_copy(random)
            self.lose_a_copy(random)
            self.send(first | lanes[-1], "add", self.name, "--adopt", self.place.name, *lanes[-1])
            self.count([], False, random.random() < 0.5)
        self.outputs = []
        self.clear(self.name)

    def send(self, files: dict[str, dict[str, str]], verb: str, *words: str | Path) -> None:
        """An edit, after which these files are counted."""
        lab = self.lab
        call = lab.insist("data", verb, *words, *["--token", lab.unique("edit")] * (verb != "adopt"))
        lab.note(Edit(str(call)[:300], True, call.status, call.get("error")))
        self.files = files
        lab.note(Holding(self.name, call.start, call.end, files))

    def add_a_copy(self, random: Random) -> None:
        """It has a counted file's reads in another order. Only the ledger knows those, and the night must name both."""
        original, copy = random.choice(sorted(self.files)), f"{self.lab.unique('file')}.bam"
        reads = cohort.in_order(self.reads[original], self.genome)
        named = [(sample, read._replace(name=read.name or f"r{number}")) for number, (sample, read) in enumerate(reads)]
        cohort.write_bam(self.place / copy, self.genome, named[::-1], "unsorted")
        self.send(self.files, "add", self.name, self.place / copy)
        self.count([original, copy], False)
        self.send(self.files, "drop", self.name, copy)

    def lose_a_copy(self, random: Random) -> None:
        """No job reads the file, so only its holder can tell that it needs a stand-in."""
        lab, file = self.lab, random.choice(sorted(self.files))
        loser, keeper = random.sample(self.holders[file, self.place.name], 2)
        mark = (self.place / file).read_bytes()[500:600]
        others = [worker for worker in lab.workers if lab.racks[worker] != lab.racks[keeper]]

        def lacks() -> list[str]:
            blobs = (blob for worker in others for blob in lab.files(worker, "blobs"))
            return [f"{file} has no stand-in"] * (not any(mark in start_of(blob) for blob in blobs))

        (self.place_on(loser) / file).unlink()
        lab.await_recovery("the deletion of one copy of many", lacks)
        owners.place(self.place / file, self.place_on(loser))

    def close(self) -> None:
        pass

"""What the people around one cohort do. Its owner and a reader count it, and a guest is given single outputs."""

import gzip
import re
import shutil
import subprocess
import threading
from collections import defaultdict
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path
from random import Random

from .. import cohort, pileup
from ..lab import Lab
from ..record import Call, Delivery, Edit, Holding, Intrusion, Night
from .truth import LENGTHS, OPTIONS, WIDE, draw_wide_reads, samples_of

GUEST = "guest"
# Every sample's name matches this, so that she can be looked for on a disk.
SAMPLE_NAME = re.compile(rb"donor-\d+-z")
MAX_FILES = 20
# Another night's sheet may be recorded between a relabel and its night.
MAX_RELABELS = 6

Step = Callable[[Random], None]


class Cohort:
    def __init__(self, lab: Lab, number: int, genome: dict[str, str], lanes: dict[str, list[cohort.Read]]) -> None:
        self.lab, self.genome, self.lanes = lab, genome, lanes
        self.name, self.owner, self.reader = f"cohort-{number}", f"owner-{number}", f"reader-{number}"
        # These four are replaced and never changed, since several threads read them.
        self.files: dict[str, dict[str, str]] = {}
        self.sheet: dict[str, str] = {}
        self.ever_had: set[str] = set()
        self.withdrawn: set[str] = set()
        # The lines of each sheet that a night has had.
        self.sheets: set[str] = set()
        # The owner and the reader may have different sheets for a moment, and would undo each other's relabels.
        self.relabelling = threading.Lock()
        # The names that a sheet has given to the reads of others.
        self.lent: set[str] = set()
        self.nights: list[Night] = []
        self.removed: set[int] = set()
        # The pruner spares these.
        self.pinned: set[int] = set()
        self.most_outputs = 14 if WIDE in genome else 6
        self.shared: set[int] = set()
        self.open_to_the_guest: set[int] = set()

    def counted(self) -> dict[str, dict[str, str]]:
        """The files, without the lanes of those who were taken out with `data withdraw`."""
        return {
            file: {sample: lane for sample, lane in lanes.items() if sample not in self.withdrawn}
            for file, lanes in self.files.items()
        }

    def may_rename(self, sample: str) -> bool:
        return True

    def kept(self) -> list[Night]:
        return [night for night in self.nights if night.job not in self.removed]

    def new_sample(self) -> str:
        return f"{self.lab.unique('donor')}-z"

    def new_files(self, *samples: list[str]) -> dict[str, list[str]]:
        return {f"{self.lab.unique('file')}.bam": names for names in samples}

    def edit(self, random: Random) -> None:
        file = random.choice(sorted(self.files))
        sample = random.choice(sorted(self.counted()[file]))
        hers = [name for name, lanes in self.files.items() if sample in lanes]
        growth = [
            (self.new_files([self.new_sample()], [self.new_sample()]), []),
            (self.new_files([sample]), []),
            (self.new_files([sample, self.new_sample()]), []),
            ({file: list(self.files[file])}, []),
            (self.new_files([self.new_sample()]), hers),
        ]
        losses = [({}, hers), ({}, [file])] * (len(self.files) > len(hers) + 3)
        self.change(random, *random.choice(growth * (len(self.files) < MAX_FILES) + losses))

    def change(self, random: Random, new: dict[str, list[str]], gone: list[str], source: Callable | None = None) -> None:
        """Adds files of these samples, with lanes that the cohort lacks, and drops others."""
        unused = sorted(self.lanes.keys() - {lane for lanes in self.files.values() for lane in lanes.values()})
        random.shuffle(unused)
        added = {file: {sample: unused.pop() for sample in samples} for file, samples in new.items()}
        self.put(random, added, gone, source)

    def put(self, random: Random, added: dict[str, dict[str, str]], gone: list[str], source: Callable | None = None) -> None:
        lab, folder = self.lab, self.lab.folder / "input" / self.lab.unique("run")
        folder.mkdir()
        for file, lanes in added.items():
            self.write(folder / file, lanes)
        if not self.files:
            words = ["put", self.name, *(folder / file for file in added)]
        elif added:
            files = (source or self.source)(random, folder, added)
            words = ["add", self.name, "--replace", *(f"--remove={file}" for file in gone), *files]
        else:
            words = ["drop", self.name, *gone]
        start = lab.now()
        with lab.acting_as(self.owner):
            call = lab.insist("data", *words, "--token", lab.unique("edit"))
        lab.note(Edit(str(call), True, call.status, call.get("error")))
        if call.status == 0:
            self.files = {file: lanes for file, lanes in self.files.items() if file not in gone} | added
            self.ever_had = self.ever_had | set(samples_of(added, {}))
            lab.note(Holding(self.name, start, call.end, self.counted()))

    def write(self, file: Path, lanes: dict[str, str], tags: Callable[[], str] = str) -> None:
        reads = [(sample, read) for sample, lane in lanes.items() for read in self.lanes[lane]]
        random = Random(f"{file.parent.name} {file.name}")
        # A file without these changes few windows, so its night stacks its sums on earlier ones.
        if WIDE in self.genome and random.random() < 0.6:
            reads += [(next(iter(lanes)), read) for read in draw_wide_reads(self.genome[WIDE], random)]
        cohort.write_bam(file, self.genome, cohort.in_order(reads, self.genome), tags=tags)

    def source(self, random: Random, folder: Path, added: dict[str, dict[str, str]]) -> list:
        """The words that give `data add` these files of the folder."""
        return random.choice([[folder / file for file in added], ["--adopt", folder, "--shared"]])

    def rename(self, random: Random) -> None:
        """The sheet parts some lanes from their samples, and may join them to each other."""
        single = [file for file, lanes in self.files.items() if len(lanes) == 1 and self.may_rename(*lanes)]
        chosen = random.sample(single, min(len(single), random.randrange(4)))
        self.sheet = {file: f"alias-{random.randrange(2)}" for file in chosen}

    def random_night(self, random: Random, user: str) -> None:
        if user == self.owner and random.random() < 0.15:
            self.rename(random)
        options = random.choice(["usual"] * 5 + ["fraction", "genotypes"] * 2 + ["region"])
        tells_changes = random.random() < 0.7
        earlier = [one.job for one in self.kept() if (one.user, one.options, one.subset) == (user, options, None)]
        since = random.choice(earlier) if tells_changes and earlier and random.random() < 0.2 else None
        night = Night(self.name, user, options, self.sheet, tells_changes, since, self.lab.now())
        flags = ["--reuse=none"] * (not tells_changes and random.random() < 0.1)
        if not tells_changes and random.random() < 0.35:
            names = sorted(samples_of(self.counted(), night.sheet))
            night.subset = random.sample(names, random.randint(1, max(1, len(names) // 2)))
        with self.lab.acting_as(user):
            if random.random() < 0.5:
                self.run(night, flags + random_route(random))
            else:
                self.run_and_be_killed(random, night, flags)
            self.answer(night)

    def plain_night(self, tells_changes: bool, sheet: dict[str, str] | None = None, options: str = "usual") -> Night:
        night = Night(self.name, self.owner, options, sheet or {}, tells_changes, None, self.lab.now())
        with self.lab.acting_as(self.owner):
            self.run(night, [])
            self.answer(night)
        return night

    def recount(self) -> None:
        with self.lab.acting_as(self.owner):
            self.run(Night(self.name, self.owner, "usual", {}, False, None, self.lab.now()), ["--reuse=none"])

    def answer(self, night: Night) -> None:
        """Repeats a night that has asked what to count from: first from the job that it names, and then from none."""
        named = [int(job) for job in re.findall(r"give --since (\d+)", night.error or "")]
        for since in [*named, 0]:
            if "give --since" in (night.error or ""):
                night = Night(self.name, night.user, night.options, night.sheet, True, since, self.lab.now())
                self.run(night, [])

    def words(self, night: Night) -> list:
        folder, token = self.lab.folder / "input", self.lab.unique("night")
        words = ["variants", f"data:{self.name}", "--reference", folder / "reference.fa", "--token", token]
        words += OPTIONS[night.options].words() + self.lab.counting_flags + ["--deliver=changes"] * night.tells_changes
        if night.subset:
            words += ["--samples", ",".join(night.subset)]
        if night.sheet:
            sheet = folder / f"{token}.tsv"
            groups = [(file, sample) for file, lanes in self.files.items() for sample in lanes]
            lines = [f"{file}\tg{sample}\t{night.sheet.get(file, sample)}\n" for file, sample in groups]
            sheet.write_text("file\tread_group\tsample\n" + "".join(lines))
            self.sheets.add("".join(lines))
            words += ["--sample-sheet", sheet, "--allow-unused-lines"]
        return words + [f"--since={night.since or 'none'}"] * (night.since is not None)

    def start(self, verb: str, night: Night, *flags: str | Path) -> Call:
        """A sheet that moves reads which another sheet has named is refused, until the owner has relabelled them."""
        with ExitStack() as turn:
            for relabels in range(MAX_RELABELS):
                words = self.words(night)
                call = self.lab.insist(verb, *words, *flags)
                if call.get("job") or "that are recorded as" not in call.get("error", "") or len(self.sheets) < 2:
                    break
                if not relabels:
                    turn.enter_context(self.relabelling)
                sheet = words[words.index("--sample-sheet") + 1]
                with self.lab.acting_as(self.owner):
                    self.lab.insist("data", "relabel", self.name, "--sample-sheet", sheet)
        return call

    def run(self, night: Night, flags: list[str]) -> None:
        output = new_output(self.lab)
        call = self.start("run", night, *flags, "-o", output)
        night.job, night.accepted = call.get("job"), call.end
        if night.job:
            note_delivery(self.lab, call, night.job, output, night.tells_changes)
        self.end(night, call)

    def run_and_be_killed(self, random: Random, night: Night, flags: list[str]) -> None:
        """The delivery is killed. Either a new try takes it over, or the next night must make up for it."""
        lab, output = self.lab, new_output(self.lab)
        call = self.start("submit", night, *flags)
        night.job, night.accepted = call.get("job"), call.end
        if night.job:
            if random.random() < 0.1:
                lab.insist("cancel", night.job)
            call = lab.insist("wait", night.job)
        if call.status == 0:
            words = ["wait", night.job, "-o", output, *random_route(random)]
            # Each try lives longer, until one dies in the middle of its work, however fast the machine is.
            life_s = random.uniform(0.01, 0.04)
            while life_s < 2 and not any(output.parent.iterdir()):
                killed = lab.call(*words, kill_after_s=round(life_s, 3))
                note_delivery(lab, killed, night.job, output, night.tells_changes)
                life_s *= 1.7
            if not output.exists() and random.random() < 0.6:
                note_delivery(lab, lab.insist(*words), night.job, output, night.tells_changes)
        self.end(night, call)

    def end(self, night: Night, call: Call) -> None:
        night.end, night.error = call.end, None if call.status == 0 else call.get("error", call.stderr)
        self.lab.note(night)
        if call.status == 0:
            self.nights.append(night)

    def remove(self, job: int) -> None:
        self.removed.add(job)
        self.lab.insist("data", "rm", f"job-{job}")

    def prune(self, random: Random) -> None:
        while len(kept := [night for night in self.kept() if night.job not in self.pinned]) > self.most_outputs:
            self.remove(random.choice(kept[:4] + kept).job)

    def browse(self, random: Random) -> None:
        """Fetches some kept output. None of this may count as its delivery."""
        if not (kept := self.kept()):
            return
        night, deed = random.choice(kept), random.choice(["whole", "piece", "piece", "guest"])
        if deed == "whole":
            fetch(self.lab, night.job, random_route(random), night.tells_changes and random.random() < 0.5)
        elif deed == "piece":
            contig, first = random.choice(list(LENGTHS)), random.randint(1, 500)
            region = f"{contig}:{first}-{random.randint(first, LENGTHS[contig])}"
            # The output may lack one of these, and must then refuse.
            names = sorted(samples_of(self.counted(), night.sheet))
            samples = random.sample(names, min(2, len(names)))
            region, samples = random.choice([(region, None), (None, samples), (region, samples)])
            with self.lab.acting_as(night.user):
                fetch(self.lab, night.job, random_route(random), region=region, samples=samples)
        else:
            self.host_a_guest(random, night)

    def host_a_guest(self, random: Random, night: Night) -> None:
        lab, name = self.lab, f"job-{night.job}"
        self.shared.add(night.job)
        is_version = lab.insist("status", night.job).get("is_version")
        if lab.insist("share", name, GUEST).status != 0:
            return
        self.open_to_the_guest.add(night.job)
        reference = lab.folder / "input" / "reference.fa"
        forbidden = [["data", "ls", self.name]]
        forbidden += [["submit", "variants", "--reference", reference, "--deliver=changes", f"data:{self.name}"]]
        forbidden += [["submit", "stream", "--mapper=cat", f"data:{name}"]] * bool(is_version)
        others = [other.job for other in self.kept() if other.job not in self.shared]
        forbidden += [["fetch", job, "-o", new_output(lab)] for job in others[:1]]
        with lab.acting_as(GUEST):
            output = new_output(lab)
            note_delivery(lab, lab.insist("data", "get", name, "-o", output), night.job, output, False)
            fetch(lab, night.job, [], samples=[random.choice(sorted(self.ever_had))])
            for words in forbidden:
                call = lab.run(*words)
                lab.note(Intrusion(str(call), call.status))


def datasets(lab: Lab) -> list[dict]:
    return lab.insist("data", "ls").get("datasets", [])


def pending_erasures(lab: Lab, keys: list[str]) -> list[str]:
    stores = [store for dataset in datasets(lab) for store in dataset["stores"]]
    return [f"store {store['id']} has {key}: {store[key]}" for store in stores for key in keys if store[key]]


def read_all(lab: Lab, cohorts: list[Cohort], among: set[int] | None = None) -> None:
    jobs = [night.job for one in cohorts for night in one.kept() if among is None or night.job in among]
    with ThreadPoolExecutor(4) as pool:
        list(pool.map(lambda job: fetch(lab, job, []), jobs))


def random_route(random: Random) -> list[str]:
    return ["--download"] * (random.random() < 0.25) + ["--shard-size=3kB"] * (random.random() < 0.25)


def new_output(lab: Lab) -> Path:
    folder = lab.folder / "outputs" / lab.unique("call")
    folder.mkdir(parents=True)
    return folder / "output"


def fetch(lab: Lab, job: int, flags: list[str], of_changes: bool = False, **piece: str | list[str] | None) -> None:
    output, words = new_output(lab), ["fetch", job, *flags, *["--deliver=changes"] * of_changes]
    if region := piece.get("region"):
        words += ["--regions", region, "--allow-partial"]
    if samples := piece.get("samples"):
        words += ["--samples", ",".join(samples)]
    note_delivery(lab, lab.insist(*words, "-o", output), job, output, of_changes, **piece)
    shutil.rmtree(output.parent)


def note_delivery(
    lab: Lab, call: Call, job: int, output: Path, of_changes: bool, **piece: str | list[str] | None
) -> None:
    try:
        found = read_folder(lab, output) if output.exists() else None
    except Exception as error:  # Whatever a wrong output does to its reader is a finding.
        found = {"unreadable": repr(error)}
    litter = [path.name for path in output.parent.iterdir() if path != output]
    outcome = {"error": call.get("error"), "litter": litter, **piece}
    lab.note(Delivery(job, call.user, call.start, call.end, call.status, of_changes, found, **outcome))


def read_folder(lab: Lab, folder: Path) -> dict[str, str]:
    """Joins the shards of each VCF, and checks every index."""
    found, shards = {}, defaultdict(list)
    for file in sorted(folder.iterdir()):
        if name := re.fullmatch(r"(.+?)(-\d{5})?\.vcf\.gz", file.name):
            shards[name[1]].append(file)
        elif file.suffix not in (".csi", ".tbi"):
            found[file.stem] = file.read_text()
    for name, files in shards.items():
        headers, rows = set(), []
        for file in files:
            lines = gzip.decompress(file.read_bytes()).decode().splitlines()
            headers.add(tuple(line for line in lines if line.startswith("#")))
            own = [line for line in lines if not line.startswith("#")]
            if subprocess.check_output(["tabix", file, *LENGTHS], text=True).splitlines() != own:
                raise ValueError(f"the index does not find the rows of {file.name}")
            rows += own
        (header,) = headers
        found[name] = lab.keep(pileup.table_of_vcf("\n".join([*header, *rows])))
    return found

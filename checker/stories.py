"""Further stories: lost racks, replaced outputs, absent workers, ambiguous input and withdrawn rights.

As in owners.py, each function is played again and again by a client of its own, under the run's faults.
"""

import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

from .clients import download
from .judge import ENDS
from .lab import Lab
from .owners import count_words, inputs, place, scatter, texts
from .record import Absence, Call, Doubt, Intrusion, Refusal, Replacement, Spared
from .workloads import AFRESH, Workload, read_files, read_parts

# The only rack that loses data during the load. It has the first worker.
DOOMED_RACK = "rack-0"
OWNER, READER = "carol", "dave"


def lost_rack(lab: Lab, random: Random, _: Workload) -> None:
    """Wipes a rack as soon as an upload or a commit is confirmed, and reads that while the rack is down."""
    name, files = lab.unique("upload"), texts(lab, random, "abcdefgh")
    lab.expect(name, read_files(files))
    if lab.insist("data", "put", name, *files, "--token", name, "--block-size=64kB", subject=name).status != 0:
        return
    if random.random() < 0.5:
        lab.fault("wipe", DOOMED_RACK)
        download(lab, name)
    else:
        counts = expect_count(lab, files)
        if job := submit(lab, counts, "wordcount", f"data:{name}", "--reducers=12"):
            lab.insist("wait", job, subject=counts)
            lab.fault("wipe", DOOMED_RACK)
            lab.insist("fetch", job, subject=counts, read=read_parts)
    lab.fault("restart", DOOMED_RACK)
    time.sleep(random.uniform(4, 10))


def replacements(lab: Lab, random: Random, _: Workload) -> None:
    """Overwrites one folder with three outputs in turn. Clients are killed, and the user meddles with the old ones."""
    home = lab.folder / "input" / lab.unique("results")
    out, previous = home / "out", home / "out.previous"
    home.mkdir()
    outputs: list[tuple[int, str]] = []
    for _number in range(3):
        files = texts(lab, random, "a")
        counts = expect_count(lab, files)
        if not (job := submit(lab, counts, "wordcount", *files, "--reducers=3")):
            return
        lab.insist("wait", job, subject=counts)
        outputs.append((job, lab.keep(count_words(files))))

    def digest(folder: Path) -> str | None:
        return lab.keep(read_parts(folder)) if folder.exists() else None

    def overwrite(job: int, wanted: str, life_s: float | None) -> None:
        before = digest(out)
        words = ["fetch", job, "-o", out, "--overwrite", *["--download"] * (random.random() < 0.5)]
        call = lab.run(*words, kill_after_s=life_s) if life_s else lab.insist(*words, is_recorded=False)
        beside = {folder.name: digest(folder) for folder in home.glob("out.*")}
        lab.note(Replacement(str(call), call.status, call.stderr, before, wanted, digest(out), beside))

    # Lines that the user has written, each of which must stay in some file.
    written: list[bytes] = []
    for job, wanted in outputs * 2:
        line, name = f"{lab.unique('mine')}\n".encode(), lab.unique("old-output")
        deed = random.choice(["none", "add", "edit", "adopt", "write late"]) if previous.exists() else "none"
        if deed in ("add", "edit"):
            with open(previous / ("notes" if deed == "add" else "part-00000.tsv"), "ab") as file:
                file.write(line)
            written.append(line)
        adopting = ["data", "adopt", name, previous, "--shared", "--token", name]
        adopted = digest(previous) if deed == "adopt" and lab.insist(*adopting, subject=name).status == 0 else None
        held = open(out / "part-00000.tsv", "ab") if deed == "write late" else None
        if random.random() < 0.5:
            overwrite(job, wanted, life_s=round(random.uniform(0.01, 0.2), 3))
        if digest(out) != wanted:
            overwrite(job, wanted, life_s=None)
        if held:
            with held:
                held.write(line)
            written.append(line)
        if adopted:
            lab.note(Spared(f"{previous}, which {name} had adopted", adopted, digest(previous) or "gone"))
            lab.insist("data", "rm", name)
    left = b"".join(file.read_bytes() for file in home.rglob("*") if file.is_file())
    found = [line for line in written if line in left]
    lab.note(Spared(home.name, lab.keep(b"".join(written)), lab.keep(b"".join(found))))
    for job, _digest in outputs:
        lab.insist("data", "rm", f"job-{job}")


def roll_call(lab: Lab, random: Random, _: Workload) -> None:
    """Adopts a whole folder while the only holder of one of its files is away."""
    *others, lone = texts(lab, random, "abcd")
    root = random.choice(inputs(lab))
    worker, folder = root.parent.name, lab.unique("scattered")
    for file in others:
        place(file, random.choice([other for other in inputs(lab) if other != root]) / folder)
    place(lone, root / folder)
    whole, part = expect_count(lab, [*others, lone]), expect_count(lab, others)
    fault, remedy = random.choice([("kill", "restart"), ("pause", "resume")])
    adopt = ["data", "adopt", whole, folder, "--token", whole]

    lab.fault(fault, worker)
    # Another fault's remedy may bring the worker back, so this may succeed. The count shows whether rightly.
    hasty = lab.call(*adopt, f"--timeout={random.randint(2, 8)}s", subject=whole)
    lab.note(Absence(str(hasty), hasty.status, left_out=[], named=absent(hasty)))
    lab.fault(remedy, worker)
    if lab.insist(*adopt, subject=whole).status == 0:
        count(lab, whole, f"data:{whole}")
    without = lab.insist("data", "adopt", part, folder, "--without", worker, "--token", part, subject=part)
    lab.note(Absence(str(without), without.status, left_out=[worker], named=absent(without)))
    if without.status == 0:
        counted = count(lab, part, f"data:{part}")
        lab.note(Absence(str(counted), counted.status, left_out=[worker], named=absent(counted)))
    for name in whole, part:
        lab.insist("data", "rm", name)


def absent(call: Call) -> list[str]:
    about = call.get("report") or call.reply or {}
    return list((about.get("absent") or {}).get("workers", []))


def refusals(lab: Lab, random: Random, cohort: Workload) -> None:
    """Gives a job input that would be counted twice, merged or left out, in any way that input can be given."""
    name = lab.unique("ambiguous")
    folder = lab.folder / "input" / name
    reference = cohort.job[cohort.job.index("--reference") + 1]
    sample = random.choice([file for file in cohort.files if "-lane1" in file.name]).name.split("-")[0]
    lanes = [place(file, folder) for file in cohort.files if file.name.startswith(f"{sample}-")]
    lane = random.choice(lanes)
    makers: dict[str, list[str | Path]] = {
        "copy.bam": ["cp", lane],
        "again.cram": ["samtools", "view", "-C", "-T", reference, lane, "-o"],
        "again.sam": ["samtools", "view", "-h", lane, "-o"],
        "by-name.bam": ["samtools", "sort", "-n", lane, "-o"],
        "merged.bam": ["samtools", "merge", *["-c"] * (random.random() < 0.5), *lanes, "-o"],
    }
    job = [word for word in cohort.job if word != AFRESH or random.random() < 0.5]
    mistake = random.choice([*makers, *makers, "subfolder", "namesakes", "failing command"])
    given: list[str | Path] = [folder]
    if mistake == "subfolder":
        shutil.move(place(lane, folder / "top-up"), folder / "top-up" / "more.bam")
        lane.unlink()
        names = ["top-up", "--recursive"]
    elif mistake == "namesakes":
        people = random.sample(sorted((Path(reference).parent / "by-sample").glob("*.bam")), 2)
        given = [place(file, folder / file.stem).rename(folder / file.stem / "Aligned.bam") for file in people]
        names = ["Aligned", "--sample-sheet"]
    elif mistake == "failing command":
        job, given = ["stream", "--mapper", "no-such-command | cat"], [*texts(lab, random, "a")]
        names = ["no-such-command"]
    else:
        again = folder / mistake
        subprocess.run([*makers[mistake], again], check=True, capture_output=True)
        given = give(lab, random, name, lanes, again)
        names = [mistake, "--allow-duplicates"]
    lab.note(Doubt(name, f"ambiguous input: {mistake}", []))
    call = lab.insist("run", *job, *given, "--token", lab.unique("token"), subject=name, read=cohort.read)
    lab.note(Refusal(f"{call} on {mistake}", call.status, call.get("error"), names))
    lab.insist("data", "rm", name)


def give(lab: Lab, random: Random, name: str, files: list[Path], last: Path) -> list[str | Path]:
    """A job's arguments for these files, which may be uploaded or adopted as the data set `name` first."""
    way = random.choice(["paths", "upload", "upload and path", "adoption", "lazy adoption"])
    if way == "paths":
        return [*files, last]
    if way == "lazy adoption":
        return ["--adopt", scatter(lab, random, [*files, last]), f"data:{name}"]
    if way == "adoption":
        lab.insist("data", "adopt", name, scatter(lab, random, [*files, last]), "--token", name, subject=name)
    else:
        lab.insist("data", "put", name, *files, *[last] * (way == "upload"), "--token", name, subject=name)
    return [f"data:{name}", *[last] * (way == "upload and path")]


class Grant:
    """A folder that is shared with one analyst, who adopts it and shares the data set with another."""

    def __init__(self, lab: Lab, random: Random) -> None:
        self.lab, self.folder = lab, lab.folder / lab.unique("restricted")
        self.name = expect_count(lab, [place(file, self.folder) for file in texts(lab, random, "abc")])
        lab.insist("share", self.folder, OWNER)
        with lab.acting_as(OWNER):
            lab.insist("data", "adopt", self.name, self.folder, "--shared", "--token", self.name, subject=self.name)
            lab.insist("share", f"data:{self.name}", READER)

    def withdraw(self) -> bool:
        return bool(self.lab.insist("unshare", self.folder, OWNER).status == 0)

    def try_to_read(self) -> None:
        for user in OWNER, READER:
            with self.lab.acting_as(user):
                call = self.lab.insist("submit", "wordcount", f"data:{self.name}", is_recorded=False)
            self.lab.note(Refusal(f"{call} by {user}", call.status, call.get("error"), ["not shared"]))


def unshare(lab: Lab, random: Random, _: Workload) -> None:
    """Takes a folder away from an analyst who has adopted it, under a job that reads it."""
    grant = Grant(lab, random)
    with lab.acting_as(random.choice([OWNER, READER])):
        count(lab, grant.name, f"data:{grant.name}")
        subject = lab.unique("overtaken")
        lab.note(Doubt(subject, "an unshare under the job", []))
        job = submit(lab, subject, "stream", "--mapper", "sleep 2; cat", f"data:{grant.name}")
    is_withdrawn = grant.withdraw()
    if job:
        was_unfinished = lab.insist("status", job, subject=subject).get("state") in ("queued", "running")
        end = lab.insist("wait", job, subject=subject)
        if is_withdrawn and was_unfinished:
            lab.note(Intrusion(f"{end}, unfinished after its folder was unshared,", end.status))
    if is_withdrawn:
        grant.try_to_read()
    lab.insist("share", grant.folder, OWNER)
    with lab.acting_as(READER):
        count(lab, grant.name, f"data:{grant.name}")
    lab.insist("data", "rm", grant.name)


def expect_count(lab: Lab, files: list[Path]) -> str:
    """A new subject, whose right answer is the count of these files' words."""
    subject = lab.unique("counted")
    lab.expect(subject, count_words(files))
    return str(subject)


def submit(lab: Lab, subject: str, *job: str | Path) -> int | None:
    number: int | None = lab.insist("submit", *job, "--token", lab.unique("token"), subject=subject).get("job")
    return number


def count(lab: Lab, subject: str, source: str) -> Call:
    call = lab.insist("run", "wordcount", source, "--token", lab.unique("token"), subject=subject, read=read_parts)
    if call.get("job"):
        lab.insist("data", "rm", f"job-{call.get('job')}")
    return call


def writing_ahead(lab: Lab, random: Random, workload: Workload) -> None:
    """Once some of a job's waves are finished, the job is cancelled under its waiting client, or those clients are killed."""
    plan = ["--stages=2", "--waves=6", "--token", lab.unique("token")]
    number = lab.insist("submit", *workload.job, *workload.files, *plan, subject=workload.name).get("job")
    if not number:
        return

    def has_parts() -> bool:
        status = lab.insist("status", number)
        return status.get("state") in ENDS or status.get("report", {}).get("reduced", 0) > 0

    if random.random() < 0.5:
        with ThreadPoolExecutor(1) as pool:
            # The thread is the operator's, who may have anybody's output.
            waiting = pool.submit(lab.insist, "wait", number, **workload.fetching)
            lab.wait_until(has_parts, every_s=0.1)
            time.sleep(random.uniform(0, 0.5))
            lab.insist("cancel", number, subject=workload.name)
            waiting.result()
    else:
        lab.wait_until(has_parts, every_s=0.1)
        for _ in range(3):
            lab.call("wait", number, **workload.fetching, kill_after_s=round(random.uniform(0.1, 0.6), 2))
        lab.insist("wait", number, **workload.fetching)
    lab.insist("data", "rm", f"job-{number}")


STORIES: dict[str, Callable[[Lab, Random, Workload], None]] = {
    "racks": lost_rack,
    "replacements": replacements,
    "roll-call": roll_call,
    "refusals": refusals,
    "unshare": unshare,
    "writing-ahead": writing_ahead,
}

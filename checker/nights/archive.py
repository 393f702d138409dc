"""A cohort whose only user exports and imports it, and adds damaged files. She does one thing at a time."""

from pathlib import Path
from random import Random

from ..record import Call, Edit, Errand, Holding
from .clients import new_output, read_folder
from .mornings import MorningCohort
from .traces import names_in
from .truth import OPTIONS, samples_of


class Archive(MorningCohort):
    def __init__(self, *arguments) -> None:
        super().__init__(*arguments)
        self.outputs: list[int] = []
        # The samples that the export has.
        self.exported: set[str] = set()

    def open(self, random: Random) -> None:
        self.change(random, self.new_files(*([self.new_sample()] for _ in range(5))), [])
        self.count([], True)
        # So that the first round under load has somebody to withdraw.
        if "exports" in self.also:
            with self.lab.acting_as(self.owner):
                self.export(random)

    def may_rename(self, sample: str) -> bool:
        return False

    @property
    def folder(self) -> Path:
        return self.lab.folder / "exports" / self.name

    def play(self, random: Random) -> None:
        scenes = [self.carry] * ("exports" in self.also) + [self.meet_bad_files] * ("bad-files" in self.also)
        for scene in scenes:
            with self.lab.acting_as(self.owner):
                scene(random)

    def note(self, verb: str, call: Call, output: Path | None = None, **rest: list[str]) -> None:
        try:
            found = read_folder(self.lab, output) if output and output.exists() else None
        except Exception as error:  # Whatever a wrong output does to its reader is a finding.
            found = {"unreadable": repr(error)}
        self.lab.note(Errand(self.name, verb, call.end, call.status, call.get("error"), found, **rest))

    def count(self, bad: list[str], sets_aside: bool, tells_changes: bool = True) -> None:
        lab, output = self.lab, new_output(self.lab)
        words = ["run", "variants", f"data:{self.name}", "--reference", lab.folder / "input" / "reference.fa"]
        words += [*OPTIONS["usual"].words(), *lab.counting_flags, "--token", lab.unique("night"), "-o", output]
        words += ["--deliver=changes", "--since=none"] * tells_changes + ["--set-aside-bad-files"] * sets_aside
        with lab.acting_as(self.owner):
            call = lab.insist(*words)
        self.note("night" if sets_aside else "strict-night", call, output, bad=bad)
        if call.status == 0:
            self.outputs.append(call.get("job"))
        while len(self.outputs) > 2:
            self.remove(self.outputs.pop(0))

    def meet_bad_files(self, random: Random) -> None:
        """Two damaged files come with a sound one. In the end one is dropped, and a sound copy replaces the other."""
        lab, folder = self.lab, self.lab.folder / "input" / self.lab.unique("run")
        self.trim(random)
        folder.mkdir()
        unused = sorted(self.lanes.keys() - {lane for lanes in self.files.values() for lane in lanes.values()})
        samples = [self.new_sample(), random.choice(sorted(samples_of(self.counted(), {}))), self.new_sample()]
        new = self.new_files(*([sample] for sample in samples))
        added = {file: {new[file][0]: lane} for file, lane in zip(new, random.sample(unused, 3), strict=True)}
        sound, *bad = added
        for file, lanes in added.items():
            self.write(folder / file, lanes)
        for file in bad:
            content = bytearray((folder / file).read_bytes())
            at = random.randrange(len(content) // 2, len(content) - 100)
            # `data add` itself refuses a file that lacks its end.
            content[at : at + 1] = random.choice([b"", bytes([content[at] ^ 0x10])])
            (folder / file).write_bytes(content)
        call = lab.insist("data", "add", self.name, *self.source(random, folder, added), "--token", lab.unique("edit"))
        lab.note(Edit(str(call), True, call.status, call.get("error")))
        self.files = self.files | {sound: added[sound]}
        lab.note(Holding(self.name, call.start, call.end, self.counted()))
        for sets_aside in random.choice([[True], [False, True], [True, False]]):
            self.count(bad, sets_aside, random.random() < 0.7)
        mended, dropped = random.sample(bad, 2)
        self.put(random, {mended: added[mended]}, [dropped])
        self.count([], random.random() < 0.5)

    def source(self, random: Random, folder: Path, added: dict[str, dict[str, str]]) -> list:
        return random.choice([[folder / file for file in added], ["--adopt", folder, "--shared"]])

    def trim(self, random: Random) -> None:
        if len(self.files) > 8:
            self.change(random, {}, random.sample(sorted(self.files), 3))

    def carry(self, random: Random) -> None:
        """An edit and its night, an export that may be killed first, and an import under a new name."""
        lab = self.lab
        self.trim(random)
        self.change(random, self.new_files([self.new_sample()], [self.new_sample(), self.new_sample()]), [])
        self.count([], False)
        if candidates := sorted(self.exported & samples_of(self.counted(), {}).keys()):
            sample = random.choice(candidates)
            call = self.set_withdrawn(self.withdrawn | {sample}, "withdraw", sample)
            self.note("withdraw", call, named=call.get("exports", []))
            if random.random() < 0.5:
                self.count([], False)
        self.export(random)
        copy, output = lab.unique("import"), new_output(lab)
        for _ in range(random.randrange(2)):
            lab.call("data", "import", copy, self.folder, kill_after_s=round(random.uniform(0.03, 0.6), 3))
        self.note("import", lab.insist("data", "import", copy, self.folder))
        self.note("fetch-import", lab.insist("fetch", f"data:{copy}", "-o", output), output)
        self.clear(copy)

    def export(self, random: Random) -> None:
        lab = self.lab
        self.folder.parent.mkdir(exist_ok=True)
        for _ in range(random.randrange(3)):
            lab.call("data", "export", self.name, self.folder, kill_after_s=round(random.uniform(0.03, 0.6), 3))
        call = lab.insist("data", "export", self.name, self.folder)
        names = {name for file in self.folder.rglob("*") if file.is_file() for name in names_in(file.read_bytes())}
        self.note("export", call, traces=sorted(names & self.withdrawn))
        self.exported = set(samples_of(self.counted(), {})) if call.status == 0 else set()
        output = new_output(lab)
        self.note("fetch-export", lab.call("fetch", self.folder, "-o", output), output)

    def clear(self, name: str) -> None:
        """Removes a data set, and every output of its owner's but those that `count` keeps."""
        lab = self.lab
        with lab.acting_as(None):
            for job in lab.insist("jobs").get("jobs", []):
                if job["user"] == self.owner and job["job"] not in {*self.outputs, *self.removed}:
                    if lab.insist("wait", job["job"]).status == 0:
                        self.remove(job["job"])
                    self.removed.add(job["job"])
            lab.insist("data", "rm", name)

    def close(self) -> None:
        self.outputs = []
        self.clear(self.name)

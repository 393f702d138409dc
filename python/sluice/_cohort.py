"""A cohort that lives in a folder or on S3. Each call is one run of `sluice --json`, and needs no cluster."""

from __future__ import annotations

import os
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any, Literal

from ._cluster import Cluster, Option, Place, _folder_in
from ._questions import Questions


class Cohort(Questions):
    """The cohort that has this path or `s3://` URL.

    Questions are about its last version, or about `version`. An answer's `sluice_job` is the version that gave it.
    """

    def __init__(self, url: Place, *, version: int | None = None, program: Place | None = None) -> None:
        url = os.fspath(url)
        # The program must see any URL as it was given, to refuse one that is not on S3.
        self.url = url if re.match(r"[A-Za-z][A-Za-z0-9+-]*:/", url) else os.path.abspath(url)
        self.version = version
        self._no_cluster = Cluster("", credential="", program=program)

    @classmethod
    def init(cls, url: Place, *, reference: Place, program: Place | None = None, **options: Option) -> Cohort:
        """Makes an empty cohort. The options are those of `sluice cohort init --help`, with `_` for `-`."""
        cohort = cls(url, program=program)
        cohort._run("init", [], {"reference": reference, **options})
        return cohort

    def add(self, files: Place | Iterable[Place] = (), **options: Option) -> dict[str, Any]:
        """Counts the files that it lacks. The options are those of `sluice cohort add`, such as `sample_sheet` and `sexes`."""
        return self._run("add", [files] if isinstance(files, (str, os.PathLike)) else files, options)

    def update(self, output: Place | None = None, *, since: int | Literal["none"] | None = None, **options: Option) -> dict[str, Any]:
        """Makes a version, whose number is the `version` of what this returns. The new folder `output` gets the changes."""
        return self._run("update", [], {"output": output, "since": since, **options})

    def withdraw(self, samples: str | Iterable[str], **options: Option) -> dict[str, Any]:
        """Leaves samples out from now on. The next `update` and `sweep` erase them."""
        return self._run("withdraw", [samples] if isinstance(samples, str) else samples, options)

    def sweep(self, *, keep: int | None = None) -> dict[str, Any]:
        """Deletes what is no longer needed, and with `keep` all but the last so many versions."""
        return self._run("sweep", [], {"keep": keep})

    def ls(self) -> dict[str, Any]:
        """Its `versions`, `files` and `samples`."""
        return self._run("ls", [], {})

    def verify(self) -> dict[str, Any]:
        """Reads all of it, and raises `SluiceError` with the name of anything that is missing or damaged."""
        return self._run("verify", [], {})

    def fetch(self, folder: Place, **options: Option) -> Path | str:
        """Writes the whole table into a new folder, or what the options of `sluice fetch` ask for."""
        return _folder_in(self._fetch({**options, "output": folder}))

    def _look_up(self, options: dict[str, Any]) -> dict[str, Any]:
        answer = self._fetch(options | {"format": "parquet"})
        return answer | {"job": answer["version"], "kind": "variants"}

    def _fetch(self, options: dict[str, Option]) -> dict[str, Any]:
        return self._no_cluster._ask(["fetch"], [self.url], {"version": self.version, **options})

    def _run(self, verb: str, arguments: Iterable[Place], options: dict[str, Option]) -> dict[str, Any]:
        return self._no_cluster._ask(["cohort", verb], [self.url, *arguments], options)

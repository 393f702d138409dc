"""The questions that can be asked of an output. Each is one `sluice fetch`, whose answer passes through `TMPDIR`."""

from __future__ import annotations

import csv
import os
import tempfile
from abc import ABC, abstractmethod
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, TypedDict

from ._tables import read_output

if TYPE_CHECKING:
    import pandas
    import pyarrow
    from typing_extensions import Unpack

    from ._cluster import Job

Some = str | os.PathLike[str] | Iterable[str] | None
"""One value of an option, several, or a file of them."""


class Filters(TypedDict, total=False):
    """The keywords that choose rows and calls. Bounds are inclusive."""

    min_af: float | None
    max_af: float | None
    min_ac: int | None
    max_ac: int | None
    """These four go by the whole cohort, whatever samples and calls are chosen."""
    alleles_file: str | os.PathLike[str] | None
    exclude_alleles_file: str | os.PathLike[str] | None
    """A VCF, a BCF, or a table of CHROM, POS, REF and ALT."""
    min_gq: int | None
    min_depth: int | None
    min_fraction: float | None
    """A call that fails one of these three is missing in a table of genotypes, and is no carrier."""
    skip_unknown: bool
    """Passes over the samples and contigs that the output lacks, empty regions and groups called NA, with a warning."""


def checked(filters: Filters) -> dict[str, Any]:
    """The options for some filters. Any other keyword is refused, as it would be by a function that listed them."""
    for name in filters.keys() - Filters.__annotations__.keys():
        raise TypeError(f"there is no keyword argument {name!r}")
    return {name: value for name, value in filters.items() if value is not None}


class Questions(ABC):
    """An output of `variants`, whose holders answer questions. Every answer is an Arrow table.

    The keywords are the options of `sluice fetch`. `samples` and `exclude_samples` are names, or a `Path` to a file
    of names. The other keywords are `Filters`.

    An answer names its job in `schema.metadata[b"sluice_job"]`, and never counts as that job's delivery.
    """

    def to_arrow(
        self,
        *,
        regions: Some = None,
        alleles: Some = None,
        new_since: Job | int | None = None,
        allow_partial: bool = False,
        samples: Some = None,
        exclude_samples: Some = None,
        **filters: Unpack[Filters],
    ) -> pyarrow.Table:
        """A row for each allele and sample, as `read_output` gives. Of any other job, all of its output.

        `alleles`, such as `"chr7:55191822:T:G"`, are counted whether or not the output has rows for them.
        """
        rows = {"regions": regions, "alleles": alleles, "new_since": new_since, "allow_partial": allow_partial}
        return self._table({**rows, "samples": samples, "exclude_samples": exclude_samples, **checked(filters)})

    def to_pandas(
        self,
        *,
        regions: Some = None,
        alleles: Some = None,
        new_since: Job | int | None = None,
        allow_partial: bool = False,
        samples: Some = None,
        exclude_samples: Some = None,
        **filters: Unpack[Filters],
    ) -> pandas.DataFrame:
        """The same, as a data frame."""
        table = self.to_arrow(
            regions=regions,
            alleles=alleles,
            new_since=new_since,
            allow_partial=allow_partial,
            samples=samples,
            exclude_samples=exclude_samples,
            **filters,
        )
        frame = table.to_pandas()
        frame.attrs["sluice_job"] = int(table.schema.metadata[b"sluice_job"])
        return frame

    def carriers(
        self,
        *,
        regions: Some = None,
        alleles: Some = None,
        new_since: Job | int | None = None,
        allow_partial: bool = False,
        samples: Some = None,
        exclude_samples: Some = None,
        frequencies: bool = False,
        groups: str | os.PathLike[str] | Mapping[str, str] | None = None,
        de_novo: bool = False,
        pedigree: str | os.PathLike[str] | None = None,
        background: Some = None,
        **filters: Unpack[Filters],
    ) -> pyarrow.Table:
        """Those rows of `to_arrow` in which the sample's own reads meet the job's thresholds.

        They have the cohort's `AC`, `AN` and `AF` unless samples are chosen without a bound on those. With `frequencies`
        or `groups` they have the chosen samples'. `de_novo` keeps the new mutations of the children in `pedigree`.
        `background` names normal samples, or is a `Path` to a file of them, whose reads are set beside each carrier.
        """
        rows = {"regions": regions, "alleles": alleles, "new_since": new_since, "allow_partial": allow_partial}
        columns = {"samples": samples, "exclude_samples": exclude_samples, "frequencies": frequencies, "groups": groups}
        beside = {"de_novo": de_novo, "pedigree": pedigree, "background": background}
        return self._table({**rows, **columns, **beside, **checked(filters), "carriers": True})

    def sites(
        self,
        *,
        regions: Some = None,
        alleles: Some = None,
        new_since: Job | int | None = None,
        allow_partial: bool = False,
        samples: Some = None,
        exclude_samples: Some = None,
        **filters: Unpack[Filters],
    ) -> pyarrow.Table:
        """A row for each allele, with the sums of the reads over all samples, or over the chosen ones."""
        rows = {"regions": regions, "alleles": alleles, "new_since": new_since, "allow_partial": allow_partial, "no_samples": True}
        return self._table({**rows, "samples": samples, "exclude_samples": exclude_samples, **checked(filters)})

    def frequencies(
        self,
        *,
        groups: str | os.PathLike[str] | Mapping[str, str] | None = None,
        regions: Some = None,
        alleles: Some = None,
        new_since: Job | int | None = None,
        allow_partial: bool = False,
        samples: Some = None,
        exclude_samples: Some = None,
        sums: bool = False,
        **filters: Unpack[Filters],
    ) -> pyarrow.Table:
        """The `sites`, with `AC`, `AN` and `AF` among the chosen samples. The job must have called genotypes.

        `groups` adds those for each group. It gives each sample's group, or is a table such as `"samples.tsv:population"`.
        The sums of the reads are the whole cohort's, or with `sums` the chosen samples'.
        """
        rows = {"regions": regions, "alleles": alleles, "new_since": new_since, "allow_partial": allow_partial, "no_samples": True}
        columns = {"samples": samples, "exclude_samples": exclude_samples}
        return self._table({**rows, **columns, "frequencies": True, "groups": groups, "sums": sums, **checked(filters)})

    def coverage(
        self,
        *,
        regions: Some = None,
        thresholds: Iterable[int] | None = None,
        by_region: bool = False,
        by_name: bool = False,
        gaps: int | None = None,
        samples: Some = None,
        exclude_samples: Some = None,
        skip_unknown: bool = False,
    ) -> pyarrow.Table:
        """Each sample's `mean_depth` in the regions, and the share of their positions that reach each threshold.

        With `by_region`, each region has rows of its own, and with `by_name` each name in the BED file. With `gaps`, the
        rows are the stretches whose depth is under that. The output's pileups must be in a cohort store.
        """
        depths = None if thresholds is None else [str(depth) for depth in thresholds]
        asked = {"coverage": True, "regions": regions, "thresholds": depths, "by_region": by_region, "by_name": by_name, "gaps": gaps}
        return self._table({**asked, "samples": samples, "exclude_samples": exclude_samples, "skip_unknown": skip_unknown})

    def sample_stats(
        self,
        *,
        sexes: str | os.PathLike[str] | None = None,
        regions: Some = None,
        samples: Some = None,
        exclude_samples: Some = None,
        skip_unknown: bool = False,
    ) -> pyarrow.Table:
        """A row for each sample, whose `flags` and `findings` say if it is thin, contaminated, swapped or duplicated.

        `sexes` is a file of the sexes to check, if not those that the job was given.
        """
        asked = {"sample_stats": True, "sexes": sexes, "regions": regions}
        return self._table({**asked, "samples": samples, "exclude_samples": exclude_samples, "skip_unknown": skip_unknown})

    def kinship(
        self,
        *,
        pedigree: str | os.PathLike[str] | None = None,
        regions: Some = None,
        new_since: Job | int | None = None,
        allow_partial: bool = False,
        samples: Some = None,
        exclude_samples: Some = None,
        **filters: Unpack[Filters],
    ) -> pyarrow.Table:
        """A row for each pair of duplicates, or of relatives up to the third degree.

        With `samples` or `new_since`, one of each pair is a chosen or a new sample. With `pedigree`, its close relatives
        have rows too, and `check` says whether the reads contradict it.
        """
        asked = {"kinship": True, "pedigree": pedigree, "regions": regions, "new_since": new_since, "allow_partial": allow_partial}
        return self._table({**asked, "samples": samples, "exclude_samples": exclude_samples, **checked(filters)})

    def _table(self, options: Mapping[str, Any]) -> pyarrow.Table:
        with tempfile.TemporaryDirectory(prefix="sluice-") as scratch:
            flags = dict(as_option(name, value, Path(scratch)) for name, value in options.items())
            # The workers are unlikely to reach this folder.
            answer = self._look_up({**flags, "output": Path(scratch, "answer"), "download": True})
            table = read_output(answer["folder"], answer["kind"])
        return table.replace_schema_metadata({"sluice_job": str(answer["job"])})

    @abstractmethod
    def _look_up(self, options: dict[str, Any]) -> dict[str, Any]:
        """Runs `sluice fetch`, so that any answer of `variants` is Parquet."""


def as_option(name: str, value: Any, scratch: Path) -> tuple[str, Any]:
    """The option of `sluice fetch` for a keyword. Samples go in a file, since a command line holds only so many."""
    file = scratch / name
    names_samples = name in ("samples", "exclude_samples")
    if name == "groups" and hasattr(value, "items"):
        with file.open("w", encoding="utf-8", newline="") as table:
            # The first column keeps a name that begins with `#` from being a comment.
            rows = ((line, sample, _label(group)) for line, (sample, group) in enumerate(value.items()))
            csv.writer(table, delimiter="\t").writerows([("line", "sample", "group"), *rows])
        return name, file
    if name == "background" and isinstance(value, Iterable):
        file.write_text("".join(f"{sample}\n" for sample in (value.split(",") if isinstance(value, str) else value)), encoding="utf-8")
        return name, file
    if isinstance(value, os.PathLike) and names_samples:
        return f"{name}_file", value
    if isinstance(value, str) or not isinstance(value, Iterable):
        return name, value
    listed = list(value)
    if not listed:
        return name, None if name == "exclude_samples" else listed
    if not names_samples:
        return name, listed
    if any("," in str(sample) for sample in listed):
        raise ValueError("a comma separates samples; give a name that has one as a string, not in a list")
    file.write_text("".join(f"{sample}\n" for sample in listed), encoding="utf-8")
    return f"{name}_file", file


def _label(group: object) -> str:
    """A group as a cell, which is empty for a missing value of Python, NumPy or pandas."""
    return "" if not isinstance(group, str) and str(group) in ("None", "nan", "<NA>", "NaT") else str(group)

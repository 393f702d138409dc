"""An output folder as an Arrow table."""

from os import PathLike
from pathlib import Path

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from ._errors import SluiceError

_COUNTED = {"kmers": "kmer", "wordcount": "word"}


def read_output(folder: str | PathLike[str], kind: str) -> pa.Table:
    """Reads the output of a job of this kind, all of it into memory.

    `variants` gives the columns of its Parquet table. `kmers` and `wordcount` give `kmer` or `word`, and `count`.
    Other jobs that write lines give `key` and `value`, cut at the first tab. A column of text that is not all
    UTF-8 stays bytes.
    """
    folder = Path(folder)
    if len(tables := list(folder.glob("*.parquet"))) == 1:
        return pq.read_table(tables[0])
    # Hidden files, such as Sluice's own marks, are no parts. Nor is the list of bad input.
    files = sorted(file for file in folder.iterdir() if not file.name.startswith(".") and file.name != "set-aside.tsv")
    if any(file.suffix != ".tsv" for file in files):
        advice = 'fetch it with format="parquet"' if kind == "variants" else "fetch it, and read its files"
        raise SluiceError(f"this output of {kind} is neither Parquet nor tab-separated; {advice}")
    lines = pa.chunked_array([_lines(file) for file in files], pa.large_binary())
    keys, values = pc.extract_regex(lines, r"(?s)^(?P<key>[^\t]*)\t?(?P<value>.*)$").flatten()
    if kind in _COUNTED:
        return pa.table({_COUNTED[kind]: _text(keys), "count": _text(values).cast(pa.int64())})
    return pa.table({"key": _text(keys), "value": _text(values)})


def table_of_samples(samples: list[dict[str, object]]) -> pa.Table:
    """The `samples` of `sluice data ls NAME --samples --json`."""
    columns = {"sample": pa.string(), "files": pa.list_(pa.string()), "outputs": pa.list_(pa.int64()), "withdrawn": pa.bool_()}
    return pa.Table.from_pylist(samples, pa.schema(columns))


def _lines(file: Path) -> pa.Array:
    # Arrow's CSV reader would drop a byte order mark from the first key, and refuse a long one.
    lines = pc.split_pattern(pa.array([file.read_bytes()], pa.large_binary()), "\n").flatten()
    return lines if lines[-1].as_py() else lines[:-1]


def _text(column: pa.ChunkedArray) -> pa.ChunkedArray:
    try:
        return column.cast(pa.large_string())
    except pa.ArrowInvalid:
        return column

"""Searches the workers' disks for samples that should have been erased."""

import re
import subprocess
import zlib
from contextlib import suppress

from ..lab import Lab
from .clients import SAMPLE_NAME
from .truth import LENGTHS, WIDE, WIDE_LENGTH

# How long the workers may take to delete what the status no longer shows.
DELETION_S = 45
# The id of a read group, and then its sample, as in a file's header.
READ_GROUP = re.compile(rb"g(donor-\d+-z).\1", re.DOTALL)
BGZF_MAGIC = b"\x1f\x8b\x08\x04"


def traces(lab: Lab, samples: set[str], blobs: set[str], in_files: set[str]) -> list[str]:
    """The workers' files that name one of these samples, or are one of these blobs.

    A file of reads stays whole while it has another sample. Of those `in_files`, its read groups may be listed too.
    """

    def unless_in_files(read_group: re.Match[bytes]) -> bytes:
        return b"" if read_group[1].decode() in in_files else read_group[0]

    found = []
    for worker in lab.workers + lab.spot_workers:
        disk = lab.node_folder(worker) / "disk"
        listing = subprocess.run(["find", disk, "-type", "f", "-printf", "%P\n"], capture_output=True, text=True)
        for name in listing.stdout.splitlines():
            with suppress(FileNotFoundError):
                content, own_name = (disk / name).read_bytes(), (disk / name).name
                in_header = names_in(bam_header(content))
                named = samples & names_in(READ_GROUP.sub(unless_in_files, content))
                named |= in_header if in_header <= samples else set()
                if named or {own_name, own_name.split("-")[0]} & blobs:
                    found.append(" ".join([f"{worker}/{name}", *sorted(named)]))
    return found


def packed_references(lab: Lab) -> set[str]:
    """The blobs in which a store with large sums keeps the wide reference, at two bits a base."""
    least, found = (sum(LENGTHS.values()) + WIDE_LENGTH) // 4, set()
    for worker in lab.workers:
        for file in lab.files(worker, "blobs") + lab.files(worker, "trash"):
            with suppress(FileNotFoundError):
                if 0 <= file.stat().st_size - least < 8192 and WIDE.encode() in file.read_bytes()[least:]:
                    found.add(file.name.split("-")[0])
    return found


def names_in(content: bytes) -> set[str]:
    return {match.decode() for match in SAMPLE_NAME.findall(content)}


def bam_header(content: bytes) -> bytes:
    """Of the BAM file that this holds, if it is an upload or a stand-in."""
    try:
        return zlib.decompressobj(31).decompress(content[content.index(BGZF_MAGIC) :])
    except (ValueError, zlib.error):
        return b""

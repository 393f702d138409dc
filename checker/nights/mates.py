"""Pairs of overlapping reads, and what counts of them by "Overlapping mates" in docs/reference/counting.md."""

from random import Random

from ..cohort import READ_LENGTH, Read

PAIRED, PROPER, REVERSE, FIRST, SECOND = 0x1, 0x2, 0x10, 0x40, 0x80
PLAIN = f"{READ_LENGTH}M"
# No base of this quality counts.
WORTHLESS = "!"


def pair_up(lane: str, reads: list[Read], random: Random) -> tuple[list[Read], list[Read]]:
    """Returns a lane's reads with some of them paired, and the same reads as samtools must see them."""
    plain = sorted(read for read in reads if read.cigar == PLAIN and read.flag in (0, REVERSE))
    paired = [read for read in reads if read.cigar != PLAIN or read.flag not in (0, REVERSE)]
    masked = list(paired)
    while plain:
        later = plain.pop()
        near = [read for read in plain[-8:] if read.contig == later.contig and 0 < later.position - read.position < 130]
        if not near:
            paired.append(later)
            masked.append(later)
            continue
        earlier = random.choice(near)
        plain.remove(earlier)
        name, length = f"{lane}-pair-{len(plain)}", later.position + READ_LENGTH - earlier.position
        cut = max(earlier.position + length // 2, later.position)
        one, other = random.sample([FIRST, SECOND], 2)
        paired += [
            earlier._replace(flag=earlier.flag | PAIRED | PROPER | one, name=name, mate=f"=\t{later.position}\t{length}"),
            later._replace(flag=later.flag | PAIRED | PROPER | other, name=name, mate=f"=\t{earlier.position}\t{-length}"),
        ]
        masked += [without(earlier, range(cut, later.position + READ_LENGTH))]
        masked += [without(later, range(earlier.position, min(cut, earlier.position + READ_LENGTH)))]
    return paired, masked


def without(read: Read, positions: range) -> Read:
    qualities = (WORTHLESS if at in positions else quality for at, quality in enumerate(read.qualities, read.position))
    return read._replace(qualities="".join(qualities))

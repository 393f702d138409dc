#!/usr/bin/env python3
"""Checks every link and anchor of the Markdown files, and every page that another file names.

It prints each broken one as FILE:LINE, and fails if there is any. It uses no network, so it passes over URLs.
"""

import os
import re
import sys
from collections import Counter
from collections.abc import Iterator
from functools import cache
from pathlib import Path
from urllib.parse import unquote

BUILT_FOLDERS = {".git", "target", "dist", "__pycache__"}

FENCED_CODE = re.compile(r"^[ \t>]*(`{3,}|~{3,})[^`\n]*\n.*?^[ \t>]*\1[ \t]*$", re.MULTILINE | re.DOTALL)
INLINE_CODE = re.compile(r"(?<!`)(`+)(?!`)(?:(?!\n\n).)+?(?<!`)\1(?!`)", re.DOTALL)
HEADING = re.compile(r"^#{1,6} +(.*?)[ #]*$", re.MULTILINE)
# `[text](target "title")`, the definition `[label]: target`, and HTML's `href` and `src`.
LINK = re.compile(
    r"""\]\(\s*<?([^\s)>]*)>?(?:\s+"[^"]*")?\s*\)|^ {0,3}\[[^\]^]+\]: +(\S+)$|\b(?:href|src)="([^"]*)\"""",
    re.MULTILINE,
)
URL = re.compile(r"[a-z][a-z+.-]*:")
# A page of the manual or the journal, or one in capitals such as checker/PROMISES.md, with its anchor.
NAMED_PAGE = re.compile(r"(?<![\w-])((?:docs|journal)/[\w/.-]+\.md|(?:[\w-]+/)*[A-Z]+\.md)\b(#[\w-]+)?")


def without(code: re.Pattern[str], text: str) -> str:
    """The text with that kind of code blanked out, and every line where it was."""
    return code.sub(lambda found: re.sub(r"[^\n]", " ", found[0]), text)


@cache
def anchors(page: Path) -> set[str]:
    """The anchors that GitHub gives to a page's headings."""
    seen: Counter[str] = Counter()
    names = set()
    for heading in HEADING.findall(without(FENCED_CODE, page.read_text())):
        words = re.sub(r"\]\([^)]*\)", "", heading).lower()
        name = re.sub(r"[^\w -]", "", words).replace(" ", "-")
        names.add(f"{name}-{seen[name]}" if seen[name] else name)
        seen[name] += 1
    return names


def fault(root: Path, target: Path, anchor: str) -> str | None:
    if not target.resolve().is_relative_to(root):
        return "leads out of the repository"
    if not target.exists():
        return "does not exist"
    if anchor and target.suffix == ".md" and anchor not in anchors(target.resolve()):
        return "has no such heading"
    return None


def broken_links(root: Path, page: Path, text: str) -> Iterator[tuple[int, str]]:
    for found in LINK.finditer(without(INLINE_CODE, without(FENCED_CODE, text))):
        link = found[1] or found[2] or found[3] or ""
        if URL.match(link):
            continue
        path, _, anchor = unquote(link).partition("#")
        if why := fault(root, page.parent / path if path else page, anchor):
            yield found.start(), f"{link} {why}"


def broken_mentions(root: Path, file: Path, text: str) -> Iterator[tuple[int, str]]:
    """A name counts from the top of the repository, or else from the file's own folder."""
    for found in NAMED_PAGE.finditer(text):
        anchor = (found[2] or "").removeprefix("#")
        why = fault(root, root / found[1], anchor)
        if why and fault(root, file.parent / found[1], anchor):
            yield found.start(), f"{found[0]} {why}"


def is_text(file: Path) -> bool:
    with file.open("rb") as opened:
        return b"\0" not in opened.read(4096)


def text_files(root: Path) -> Iterator[tuple[Path, str]]:
    for folder, subfolders, names in os.walk(root):
        subfolders[:] = sorted(set(subfolders) - BUILT_FOLDERS)
        for file in (Path(folder, name) for name in sorted(names)):
            if file.is_file() and is_text(file):
                yield file, file.read_text(errors="replace")


def problems(root: Path) -> Iterator[str]:
    for file, text in text_files(root):
        check = broken_links if file.suffix == ".md" else broken_mentions
        for offset, problem in check(root, file, text):
            line = text.count("\n", 0, offset) + 1
            yield f"{file.relative_to(root)}:{line}: {problem}"


if __name__ == "__main__":
    broken = list(problems(Path(__file__).resolve().parent.parent))
    sys.exit("\n".join(broken) or None)

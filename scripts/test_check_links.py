"""The check of links finds what is broken, and only that."""

import tempfile
import unittest
from pathlib import Path

from scripts.check_links import problems

# In two parts, so that the check does not look for these pages in this repository.
DOCS = "docs" + "/"
PAGE = "# The `--flat` option\n\n## [Copies](#copies)\n\n## Copies\n\n```sh\n# A comment\n```\n"


def problems_of(name: str, text: str) -> list[str]:
    with tempfile.TemporaryDirectory() as folder:
        root = Path(folder).resolve()
        (root / DOCS).mkdir()
        (root / DOCS / "page.md").write_text(PAGE)
        (root / name).write_text(text)
        return list(problems(root))


class Links(unittest.TestCase):
    def test_sound_links_pass(self) -> None:
        text = (
            f"# Top\n[a](#top) [b]({DOCS}) [`c`]({DOCS}page.md#the---flat-option) [d]({DOCS}page.md#copies-1)\n"
            "[e](https://example.org/gone.md) `[f](gone.md)`\n\n  ```\n  [g](gone.md)\n  ```\n"
        )
        self.assertEqual(problems_of("a.md", text), [])

    def test_each_broken_link_is_named_with_its_line(self) -> None:
        text = (
            f"```\ncode\n```\n[two\nlines](gone.md) ![image](gone.png)\n[a](#gone) [b]({DOCS}page.md#a-comment)\n"
            "[c](..)\n\n[label]: lost.md\n"
        )
        expected = [
            "a.md:5: gone.md does not exist",
            "a.md:5: gone.png does not exist",
            "a.md:6: #gone has no such heading",
            f"a.md:6: {DOCS}page.md#a-comment has no such heading",
            "a.md:7: .. leads out of the repository",
            "a.md:9: lost.md does not exist",
        ]
        self.assertEqual(problems_of("a.md", text), expected)

    def test_pages_that_source_names_must_exist(self) -> None:
        text = f'//! See `{DOCS}page.md#copies`.\nbail!("see {DOCS}gone.md, and {DOCS}page.md#gone.");\n'
        expected = [f"a.rs:2: {DOCS}gone.md does not exist", f"a.rs:2: {DOCS}page.md#gone has no such heading"]
        self.assertEqual(problems_of("a.rs", text), expected)

#!/bin/bash
# Runs ruff on the Python files, and mypy on those that are not tests. Files in scripts/unlinted.txt are left out.
set -euo pipefail
cd "$(dirname "$0")/.."
PATH=$PWD/target/linters/bin:$PATH

# A script needs no suffix.
mapfile -t files < <(
    find . \( -name target -o -name dist -o -name '.?*' \) -prune -o -type f \( -name '*.py' -o -executable \) -printf '%P\n' |
        grep --invert-match --line-regexp --fixed-strings --file scripts/unlinted.txt |
        xargs --delimiter '\n' awk 'FILENAME ~ /\.py$/ || /^#!.*python/ { print FILENAME } { nextfile }' | sort
)
ruff check --no-cache "${files[@]}"

mapfile -t sources < <(printf '%s\n' "${files[@]}" | grep -Ev '(^|/)(tests/|test_)|^(checker|known-issues)/')
mypy --strict --python-version 3.10 --cache-dir target/lint/mypy --scripts-are-modules --follow-imports silent \
    --ignore-missing-imports "${sources[@]}"

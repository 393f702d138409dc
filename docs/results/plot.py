#!/usr/bin/env python3
"""Draws the chart in journal/figures-at-9f91f8c7.md from the runs beside this file. Needs matplotlib."""
import json
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
BLUE, GREY = "#3b7dd8", "#666666"
plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "sluice", "font.size": 10})


def runs(file, **wanted):
    every = map(json.loads, (HERE / file).read_text().splitlines())
    return [run for run in every if all(run.get(key) == value for key, value in wanted.items())]


def dots(axes, rows, title):
    """One line of dots for each (label, values, colour), from the top down."""
    for line, (_, values, colour) in enumerate(rows):
        axes.plot(values, [line] * len(values), "o", color=colour, alpha=0.7)
    axes.set_yticks(range(len(rows)), [label for label, _, _ in rows])
    axes.set_ylim(len(rows) - 0.5, -0.5)
    axes.set_title(title, loc="left")
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(axis="x", alpha=0.25)


def save(figure, name):
    figure.tight_layout()
    figure.savefig(HERE / name, metadata={"Date": None})


def policies():
    figure, pair = plt.subplots(1, 2, figsize=(8, 2.4))
    for axes, bench, buffers in zip(pair, ["nightly", "exchange"], ["shallow", "deep"]):
        rows = []
        for policy in ["planned", "rounds", "pull", "flood"]:
            found = runs("policies.jsonl", bench=bench, buffers=buffers, policy=policy)
            usual = [run for run in found if policy == "planned" or run["strategy"] == "equal"]
            rows.append((policy, [run["wall_s"] for run in usual], BLUE if policy == "planned" else GREY))
        dots(axes, rows, f"{bench}, {buffers} buffers: seconds")
        axes.set_xlim(left=0)
    save(figure, "policies.svg")


policies()

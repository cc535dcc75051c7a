#!/usr/bin/env python3
"""Runs each scheme on a workload, quiet and under its hostile-faults.csv, and charts the bill against p99."""

import argparse
import json
import math
import shutil
import subprocess
import tempfile
from dataclasses import dataclass
from pathlib import Path

SCHEMES: dict[str, tuple[list[str], str]] = {
    "three copies": (["--copies", "3", "--no-replanning"], "#6b7280"),
    "z+1 copies": (["--copies", "z+1", "--no-replanning"], "#b45309"),
    "stripes": (["--no-recoding"], "#047857"),
    "recoded": ([], "#1d4ed8"),
    "standby": (["--surplus", "standby"], "#9333ea"),
}
WIDTH, HEIGHT, LEFT, RIGHT, TOP, BOTTOM = 720, 440, 70, 700, 40, 385
TICKS_MS = (200, 300, 500, 1000, 2000, 4000)


@dataclass(frozen=True)
class Point:
    bill: float
    p99_ms: float

    @property
    def x(self) -> float:
        return LEFT + (RIGHT - LEFT) * math.log(self.p99_ms / TICKS_MS[0]) / math.log(TICKS_MS[-1] / TICKS_MS[0])

    @property
    def y(self) -> float:
        return BOTTOM - (BOTTOM - TOP) * (self.bill - 0.2) / 0.85


def measure(args: argparse.Namespace, scheme: str, hostile: bool) -> Point:
    """Uses the report of an earlier run if there is one."""
    report: Path = args.reports / f"{scheme}, {'hostile' if hostile else 'quiet'}.json"
    if not report.exists():
        with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
            workload = shutil.copytree(args.workload, Path(scratch, "workload"))
            if hostile:
                (workload / "hostile-faults.csv").rename(workload / "faults.csv")
            subprocess.run([args.program, "lab", "run", workload, "--dir", Path(scratch, "run"), "--report", report,
                            "--allocation-cache", args.reports / "allocations", *SCHEMES[scheme][0]], check=True)
    result = json.loads(report.read_text())
    return Point(result["dollars"]["billed"] / result["dollars"]["three_copies"], result["ack_ms"]["all"]["p99"])


def text(x: float, y: float, words: str, style: str = "") -> str:
    return f'<text x="{x:.0f}" y="{y:.0f}" {style}>{words}</text>'


def axes() -> list[str]:
    parts = [f'<rect width="{WIDTH}" height="{HEIGHT}" fill="white"/>']
    for ms in TICKS_MS:
        x = Point(0, ms).x
        parts += [f'<path d="M{x:.0f} {TOP}V{BOTTOM}" stroke="#e5e7eb"/>',
                  text(x, BOTTOM + 18, str(ms), 'text-anchor="middle"')]
    for tenths in range(2, 11):
        y = Point(tenths / 10, TICKS_MS[0]).y
        parts += [f'<path d="M{LEFT} {y:.0f}H{RIGHT}" stroke="#e5e7eb"/>',
                  text(LEFT - 8, y + 4, f"{tenths / 10}", 'text-anchor="end"')]
    return parts + [text(WIDTH / 2, HEIGHT - 14, "p99 to a receipt, ms", 'text-anchor="middle"'),
                    text(LEFT - 40, 22, "Bill, as a share of three copies"),
                    text(RIGHT, 22, "● quiet, ○ under attack and churn", 'text-anchor="end"')]


def marks(scheme: str, quiet: Point, hostile: Point) -> list[str]:
    colour = SCHEMES[scheme][1]
    return [f'<path d="M{quiet.x:.0f} {quiet.y:.0f}L{hostile.x:.0f} {hostile.y:.0f}" stroke="{colour}"/>',
            f'<circle cx="{quiet.x:.0f}" cy="{quiet.y:.0f}" r="4.5" fill="{colour}"/>',
            f'<circle cx="{hostile.x:.0f}" cy="{hostile.y:.0f}" r="4.5" fill="white" stroke="{colour}"/>',
            text(hostile.x + 7, hostile.y + 15, scheme, f'fill="{colour}"')]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workload", type=Path)
    parser.add_argument("svg", type=Path)
    parser.add_argument("--reports", type=Path, default=Path("build/schemes"))
    parser.add_argument("--program", type=Path, default=Path("build/relaymesh"))
    parser.add_argument("--dir", type=Path, help="where the nodes keep their data")
    args = parser.parse_args()
    args.reports.mkdir(parents=True, exist_ok=True)
    parts = axes()
    for scheme in SCHEMES:
        quiet, hostile = measure(args, scheme, False), measure(args, scheme, True)
        print(f"| {scheme} | {quiet.bill:.3f} | {quiet.p99_ms:.0f} | {hostile.bill:.3f} | {hostile.p99_ms:.0f} |")
        parts += marks(scheme, quiet, hostile)
    head = (f'<svg xmlns="http://www.w3.org/2000/svg" width="{WIDTH}" height="{HEIGHT}" '
            'font-family="sans-serif" font-size="13" fill="#111827">')
    args.svg.write_text("\n".join([head, *parts, "</svg>\n"]))


if __name__ == "__main__":
    main()

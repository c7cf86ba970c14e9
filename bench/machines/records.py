"""Reads what bench/machines.sh has left on each machine.

Logs and reports may have been gzipped. The times of events and logs are Unix times, by the first host's clock.
"""

import base64
import gzip
import json
import zlib
from collections import Counter
from collections.abc import Iterable, Iterator
from dataclasses import dataclass
from datetime import datetime
from pathlib import Path
from typing import Any

Json = dict[str, Any]


def read(path: Path) -> str:
    return gzip.decompress(path.read_bytes()).decode() if path.suffix == ".gz" else path.read_text()


def unix(text: str) -> float:
    return datetime.fromisoformat(text).timestamp()


@dataclass
class Line:
    """A line of a node's log."""

    at: float
    node: str
    machine: "Machine"
    message: str
    fields: Json


class Machine:
    def __init__(self, folder: Path) -> None:
        self.name = folder.name
        self.samples: list[Json] = [json.loads(line) for line in read(folder / "samples.gz").splitlines()]
        ahead = self.samples[-1]["clock_ahead_s"]
        self.events = [
            (float(at) - ahead, what)
            for at, what in (line.split(" ", 1) for line in read(folder / "events").splitlines())
        ]
        self.reports: dict[str, Json] = {
            path.name.split(".")[0].removeprefix("load-"): json.loads(text)
            for path in folder.glob("load-*.json*")
            if (text := read(path))
        }
        self.workloads: dict[str, Json] = {path.stem: json.loads(read(path)) for path in folder.glob("*.workload")}
        self.floors = {path.stem: [line.split() for line in read(path).splitlines()] for path in folder.glob("*.floor")}
        logs = {path.name.split(".")[0]: read(path).splitlines() for path in sorted(folder.glob("node-*.log*"))}
        self.nodes = list(logs)
        entries = (
            (node, json.loads(line))
            for node, lines in logs.items()
            for line in lines
            if line.startswith("{") and line.endswith("}")
        )
        self.log = [Line(unix(entry["time"]) - ahead, node, self, entry["msg"], entry) for node, entry in entries]

    def between(self, start: float, end: float) -> list[Json]:
        """The samples that cover that time. Each is taken just after the second that it covers."""
        return [sample for sample in self.samples if start + 0.5 < sample["at"] <= end + 0.5]

    def changes(self, start: float, end: float) -> Counter[str]:
        total: Counter[str] = Counter()
        for sample in self.between(start, end):
            total.update(sample["changes"])
        return total

    def value(self, name: str, at: float) -> int:
        return sum(sample["changes"].get(name, 0) for sample in self.between(0, at))

    def series(self, name: str) -> Iterator[tuple[float, int]]:
        value = 0
        for sample in self.samples:
            value += sample["changes"].get(name, 0)
            yield sample["at"], value


def quantile(values: Iterable[float], share: float) -> float:
    ordered = sorted(values)
    return ordered[min(int(share * len(ordered)), len(ordered) - 1)] if ordered else float("nan")


def counted_quantile(counts: Counter[float], share: float) -> float:
    left = share * counts.total()
    for value in sorted(counts):
        if (left := left - counts[value]) <= 1e-6:
            return value
    return float("nan")


def histogram(encoded: str) -> Counter[float]:
    """Decodes a wayfarer report's histogram, in HdrHistogram's V2 format, into counts by milliseconds."""
    data = zlib.decompress(base64.b64decode(encoded)[8:])
    digits = int.from_bytes(data[12:16])
    half = 1 << ((2 * 10**digits - 1).bit_length() - 1)  # Each doubling has so many slots.
    counts: Counter[float] = Counter()
    slot = number = shift = 0
    for byte in data[40:]:
        number, shift = number | (byte & 127) << shift, shift + 7
        if byte & 128:
            continue
        count, number, shift = (number >> 1) ^ -(number & 1), 0, 0
        if count > 0:
            doubling = max(slot // half - 1, 0)
            counts[((slot - doubling * half) << doubling) / 1000] = count
        slot += -count if count < 0 else 1
    return counts

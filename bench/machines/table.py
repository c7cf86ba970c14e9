"""Prints where a run's time went: python3 bench/machines/table.py FOLDER, which holds each machine's records."""

import sys
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from itertools import pairwise
from pathlib import Path

from records import Json, Line, Machine, counted_quantile, histogram, quantile, unix

Span = tuple[float, float]

WINDOW_S = 30
FAILOVER_S = 10  # A partition that has no new leader by then counts as never served.
LAST = 5  # So many of a phase's last finishers are explained.


def table(header: Iterable[str], rows: Iterable[Iterable[object]]) -> None:
    header = list(header)
    print()
    for row in [header, ["---"] * len(header), *rows]:
        print("|", " | ".join(map(show, row)), "|")


def show(cell: object) -> str:
    if isinstance(cell, tuple):
        return ", ".join(map(show, cell))
    if isinstance(cell, float):
        return f"{cell:,.0f}" if abs(cell) >= 100 else f"{cell:.3g}"
    return str(cell)


def spread(values: Iterable[float]) -> tuple[float, ...]:
    values = list(values)
    return tuple(float(quantile(values, share)) for share in (0.5, 0.9, 1))


def waits(reports: list[Json], names: Iterable[str]) -> Counter[float]:
    total: Counter[float] = Counter()
    for name in names:
        for report in reports:
            if encoded := report["histograms"].get(name):
                total.update(histogram(encoded))
    return total


def tails(counts: Counter[float], shares: Iterable[float] = (0.5, 0.99, 0.999)) -> tuple[float, ...]:
    return tuple(counted_quantile(counts, share) for share in shares)


class Window:
    """What the machines did in a span of a load."""

    def __init__(self, machines: list[Machine], reports: list[Json], span: Span) -> None:
        self.reports, self.span, self.length = reports, span, span[1] - span[0]
        began = unix(reports[0]["started_at"])
        self.seconds = range(round(span[0] - began), round(span[1] - began))
        self.servers = [m for m in machines if m.nodes]
        self.generators = [m for m in machines if m.reports]
        self.changes = {m: m.changes(*span) for m in machines}
        self.effects = sum(
            second["commits"] for r in reports for second in r["series"][self.seconds.start : self.seconds.stop]
        )
        self.totals: Counter[str] = Counter()  # Of all nodes, by a number's name.
        for m in self.servers:
            for name, change in self.changes[m].items():
                if name.startswith("node-"):
                    self.totals[name.partition("/")[2]] += change

    def of_nodes(self, *names: str, unit: float = 1) -> tuple[float, ...]:
        """The rate a second of the nodes that ran."""
        return spread(
            sum(self.changes[m][f"{node}/{name}"] for name in names) / unit / self.length
            for m in self.servers
            for node in m.nodes
            if self.changes[m][f"{node}/switches"]
        )

    def of_machines(self, machines: list[Machine], wanted: Callable[[str], bool], unit: float = 1) -> tuple[float, ...]:
        return spread(
            sum(n for name, n in self.changes[m].items() if wanted(name)) / unit / self.length for m in machines
        )

    def cores(self, machines: list[Machine], source: str) -> tuple[float, ...]:
        return self.of_machines(
            machines, lambda name: name.startswith(source) and name.endswith(("/user_ms", "/system_ms")), 1000
        )

    def timed(self, metric: str, labels: str = "") -> tuple[float, ...]:
        """A metric's mean in ms, and the bounds under which half and 99% fell."""
        count, prefix = self.totals[f"{metric}_count{labels}"], f"{metric}_bucket{labels} "
        under = sorted(
            (1000 * float(name.removeprefix(prefix)), n) for name, n in self.totals.items() if name.startswith(prefix)
        )
        bounds = (next((bound for bound, n in under if n >= share * count), float("nan")) for share in (0.5, 0.99))
        return self.totals[f"{metric}_sum{labels}"] / 1000 / max(count, 1), *bounds

    def trips(self, machines: list[Machine]) -> tuple[float, ...]:
        return tails(
            Counter(us / 1000 for m in machines for sample in m.between(*self.span) for us in sample["trips_us"])
        )

    def rows(self) -> dict[str, object]:
        def each_second(name: str) -> Counter[float]:
            return waits(self.reports, (f"series.{second}.{name}" for second in self.seconds))

        def commonest(metric: str) -> str:
            counts = Counter({name.split(" ", 1)[1]: n for name, n in self.totals.items() if name.startswith(metric)})
            return "; ".join(f"{labels} {n / self.length:,.0f}" for labels, n in counts.most_common(9))

        said = Counter(line.message for m in self.servers for line in m.log if self.span[0] <= line.at < self.span[1])
        cpu_ms = self.totals["user_ms"] + self.totals["system_ms"]
        servers, generators = self.servers, self.generators
        return {
            "Effects/s": self.effects / self.length,
            "New work's wait, ms: p50, p99, p99.9": tails(each_second("ledger_wait_begun")),
            "The generators' lateness, likewise": tails(each_second("lateness")),
            "A UDP round trip from a server, likewise": self.trips(servers),
            "The same from a generator": self.trips(generators),
            "A Commit at its first node, ms: mean, half under, 99% under": self.timed("operation_seconds", " Commit"),
            "A Renew, likewise": self.timed("operation_seconds", " Renew"),
            "A sync, likewise": self.timed("log_sync_seconds"),
            "A node's cores in user code: median, 90%, most": self.of_nodes("user_ms", unit=1000),
            "In the kernel": self.of_nodes("system_ms", unit=1000),
            "Its threads that wait for a core": self.of_nodes("runnable_ms", unit=1000),
            "Its share of the time in a sync": self.of_nodes("log_sync_seconds_sum", unit=1e6),
            "Its syncs/s": self.of_nodes("log_sync_seconds_count"),
            "Its switches of thread/s": self.of_nodes("switches"),
            "A server's cores in other programs": self.cores(servers, "other-"),
            "In the sampler": self.cores(servers, "sampler"),
            "All in the kernel": self.of_machines(
                servers, {"machine/system_ms", "machine/softirq_ms"}.__contains__, 1000
            ),
            "Withheld by its host": self.of_machines(servers, "machine/steal_ms".__eq__, 1000),
            "Idle": self.of_machines(servers, "machine/idle_ms".__eq__, 1000),
            "Its TCP segments/s": self.of_machines(servers, "machine/OutSegs".__eq__),
            "Of those, sent again": self.of_machines(servers, "machine/RetransSegs".__eq__),
            "Its longest late wake-up, ms": spread(
                max((s["late_us"] / 1000 for s in m.between(*self.span)), default=0) for m in servers
            ),
            "A generator's cores": self.cores(generators, "load-"),
            "Its relay's": self.cores(generators, "relay"),
            "Its machine's TCP segments/s": self.of_machines(generators, "machine/OutSegs".__eq__),
            "Its machine's withheld cores": self.of_machines(generators, "machine/steal_ms".__eq__, 1000),
            "Its machine's other programs": self.cores(generators, "other-"),
            "Its machine's idle cores": self.of_machines(generators, "machine/idle_ms".__eq__, 1000),
            "The nodes' CPU for an effect, µs": 1000 * cpu_ms / max(self.effects, 1),
            "Calls/s": commonest("operations_total"),
            "Messages between nodes/s": commonest("peer_messages_total"),
            "A node's open files": spread(m.value(f"{node}/files", self.span[1]) for m in servers for node in m.nodes),
            "Requests shed": self.totals["attempts_shed_total"],
            "Elections won": said["leading"],
            "The nodes said": "; ".join(
                f"{message[:32]} {n}" for message, n in said.most_common(7) if "leading" not in message
            ),
        }


class Run:
    def __init__(self, folder: Path) -> None:
        self.machines = [Machine(path.parent) for path in sorted(folder.glob("*/samples.gz"))]
        self.log = sorted((line for m in self.machines for line in m.log), key=lambda line: line.at)
        self.phases: dict[str, list[tuple[float, str]]] = defaultdict(
            list
        )  # How long each finisher took, and about it.

    def times(self, event: str, span: Span = (0, float("inf"))) -> list[float]:
        return sorted(at for m in self.machines for at, what in m.events if what == event and span[0] <= at < span[1])

    def lines(self, message: str, start: float, end: float) -> list[Line]:
        return [line for line in self.log if line.message.startswith(message) and start <= line.at < end]

    def finish(self, phase: str, began: float, at: float, machine: Machine, who: str) -> None:
        samples = machine.between(began, at + 1)
        stolen, late = (
            machine.changes(began, at + 1)["machine/steal_ms"] / 1000 / max(len(samples), 1),
            max((s["late_us"] for s in samples), default=0),
        )
        self.phases[phase].append(
            (
                at - began,
                f"{who} on {machine.name}, which lost {stolen:.2f} cores and woke up to {late // 1000} ms late",
            )
        )

    def finish_first(self, phase: str, began: float, lines: list[Line], key: Callable[[Line], object]) -> None:
        for line in {key(line): line for line in reversed(lines)}.values():
            self.finish(
                phase,
                began,
                line.at,
                line.machine,
                f"{line.node} {line.fields.get('group', '')} {line.fields.get('term', '')}",
            )

    def founding(self) -> None:
        if not (inits := self.times("init")):
            return
        began, end = inits[0], self.times("founded")[-1] + 1
        self.finish_first("Start: a node listens", began, self.lines("listening", 0, end), lambda line: line.node)
        self.finish_first(
            "Founding: a node has joined", began, self.lines("joined the cluster", 0, end), lambda line: line.node
        )
        self.finish_first(
            "Founding: a group has a leader", began, self.lines("leading", 0, end), lambda line: line.fields["group"]
        )

    def dials(self, name: str, settled: float) -> None:
        for m in self.machines:
            for launched, what in m.events:
                if what.startswith(f"start load-{name}.") and name in m.reports:
                    files = [
                        (at, n)
                        for at, n in m.series(what.removeprefix("start ") + "/files")
                        if launched < at <= settled
                    ]
                    report = m.reports[name]
                    workers, began = (
                        m.workloads[name].get("workers", 1) // max(report["shard"]["of"], 1),
                        unix(report["started_at"]),
                    )
                    first = next((at for at, n in files if n >= workers), began)
                    most = next(at for at, n in files if n >= 0.9 * files[-1][1])
                    self.finish(f"{name}: a generator has a socket for each worker", launched, first, m, "it")
                    self.finish(
                        f"{name}: it has 90% of its sockets, from the first trip",
                        began,
                        most,
                        m,
                        f"{files[-1][1]} sockets",
                    )

    def failover(self, lost: float) -> None:
        frozen = {
            m for m in self.machines if any(what == "freeze" and abs(at - lost) < FAILOVER_S for at, what in m.events)
        }
        leaders = {line.fields["group"]: line for line in self.lines("leading", 0, lost)}
        after = self.lines("leading", lost, lost + FAILOVER_S)
        for group, old in leaders.items():
            if old.machine not in frozen:
                continue
            if new := next(
                (line for line in after if line.fields["group"] == group and line.machine not in frozen), None
            ):
                suspected = [
                    line.at - lost
                    for line in self.lines("suspecting", lost - 1, new.at)
                    if (line.node, line.fields["peer"]) == (new.node, old.node)
                ]
                terms = new.fields["term"] - old.fields["term"]
                about = f"group {group}, {terms} terms later, suspected at {show(tuple(suspected))}: {new.node}"
                self.finish("Failover: a partition has a new leader", lost, new.at, new.machine, about)
            else:
                self.phases["Failover: a partition has a new leader"].append((float("inf"), f"group {group}"))

    def moves(self, phase: str, start: float, end: float) -> None:
        for message in ("installed a snapshot", "giving up a replica", "leading"):
            self.finish_first(
                f"{phase}: {message}",
                start,
                self.lines(message, start, end),
                lambda line: (line.node, line.fields["group"]),
            )

    def load(self, name: str) -> None:
        reports = [m.reports[name] for m in self.machines if name in m.reports]
        workload = next(m.workloads[name] for m in self.machines if name in m.workloads)
        began = unix(reports[0]["started_at"])
        warm, end = began + reports[0]["warmup_s"], began + reports[0]["duration_s"]
        cuts = sorted(
            {warm, end, *(began + b["at_s"] + since for b in workload.get("bursts", []) for since in (0, b["for_s"]))}
        )
        spans = {f"{start - began:.0f} to {stop - began:.0f} s": (start, stop) for start, stop in pairwise(cuts)}
        if freezes := self.times("freeze", (began, end)):
            lost, back = freezes[0], self.times("thaw", (began, float("inf")))[0]
            spans = {"Calm": (lost - WINDOW_S, lost), "The loss": (lost, min(lost + WINDOW_S, back))}
            self.failover(lost)
            if copies := self.lines("receiving a snapshot", lost, back):
                spans["The rebuild"] = (copies[0].at // 5 * 5, back)
                self.moves("Rebuild, from the loss", lost, back)
            spans["The return"] = (back, min(back + WINDOW_S, end))
            self.moves("Return", back, end)
        self.dials(name, freezes[0] if freezes else end)
        self.verdict(name, reports)
        if unfinished := [m.name for m in self.machines if name in m.workloads and name not in m.reports]:
            print("- FAILED: these generators left no report, so their trips were not audited:", *unfinished)
        columns = [Window(self.machines, reports, span).rows() for span in spans.values()]
        table([name, *spans], ([row, *(column[row] for column in columns)] for row in columns[0]))

    @staticmethod
    def verdict(name: str, reports: list[Json]) -> None:
        audit: Counter[str] = Counter()
        for report in reports:
            audit.update(report["audit"])
        print(f"\n## {name}\n\n{sum(r['passed'] for r in reports)} of {len(reports)} generators passed.")
        print("- the audit found:", dict(+audit) or "nothing")
        for key in ("effects_per_s", "effects_booked", "live_attempts_mean", "healthy_attempts_fenced"):
            print(f"- {key}: {sum(r[key] for r in reports):,.0f}")
        print("- each generator's p99:", show(tuple(sorted(float(r["ledger_wait"]["p99"]) for r in reports))))
        for key in ["ledger_wait", "read_wait", *(f"shapes.{shape}.ledger_wait" for shape in reports[0]["shapes"])]:
            print(f"- {key}: {show(tails(waits(reports, [key])))}")
        for failure in [failure for r in reports for failure in r["failures"] + r["violations"]][:LAST]:
            print("- FAILED:", failure[:300])
        for i, event in enumerate(reports[0]["events"]):
            events = [r["events"][i] for r in reports]
            if event["do"] == "orphan":
                resolved = tails(waits(reports, [f"events.{i}.resolved"]), (0.5, 0.9, 0.99, 1))
                claims, parked = sum(e["claims"] for e in events), sum(r["parked_steps"] for r in reports)
                print(f"- half, 90%, 99% and all of {claims} claims were resolved in {show(resolved)} ms")
                print(f"- parked steps, whose claims count as never resolved: {parked}")
                for key in ("ledger_wait_prior_30s", "ledger_wait_next_30s"):
                    print(f"- {key}: {show(tails(waits(reports, [f'events.{i}.{key}'])))}")
            elif any("probes" in e for e in events):
                for key in ("serving_again_ms", "longest_probe_ms", "longest_probe_s"):
                    print(f"- {key}: {max(e.get(key, 0) for e in events)}")

    def floors(self) -> None:
        runs = defaultdict(list)
        for m in self.machines:
            for name, lines in m.floors.items():
                for i, (rate, p50, p99) in enumerate(lines):
                    runs[name, i, rate].append((float(p50), float(p99)))
        rows = (
            [name, rate, len(cells), *map(spread, zip(*cells, strict=True))]
            for (name, _, rate), cells in sorted(runs.items())
        )
        table(["Floor", "Effects/s a generator", "Generators", "p50: median, 90%, worst", "p99"], rows)

    def report(self) -> None:
        self.founding()
        for name in sorted({name for m in self.machines for name in m.reports}):
            self.load(name)
        self.floors()
        table(
            ["Phase", "Count", "Half, s", "90%", "Last"],
            ([phase, len(ends), *spread(took for took, _ in ends)] for phase, ends in self.phases.items()),
        )
        for phase, ends in self.phases.items():
            print(
                f"\nThe last of: {phase}",
                *(f"- {took:.3f} s: {about}" for took, about in sorted(ends)[-LAST:]),
                sep="\n",
            )


if __name__ == "__main__":
    Run(Path(sys.argv[1])).report()

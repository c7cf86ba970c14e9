#!/usr/bin/env python3
"""One provider answers every request with an error for minutes, and then returns. Do trips that never use it notice?

The backlog must also drain, with a clean audit, and no healthy attempt may be fenced.

provider_outage.py BIN [outage=210] [rate=2000] [memory=800MiB] [drain=450]
"""

from rig import ARGS, FAULT, Load, arg, cluster, steps, steps_program, verdict, workload

steps_program()
ARGS.setdefault("memory", "800MiB")  # What a container of 1 GiB gives.
nodes, outage, after = cluster(), arg("outage", 210), arg("after", 70)
work = workload(
    duration_s=FAULT + outage + after,
    drain_s=arg("drain", 450),
    events=[{"at_s": FAULT, "do": "outage", "provider": "air", "for_s": outage}],
)
work["trips"] = [{"name": "trip", "steps": [1, 2], "think_ms": [200, 740]}]
work["providers"][1].update(check_ms=2000, batch=arg("batch", 1), capacity=arg("capacity", 2000), weight=40)
work["providers"][0].update(weight=60)
load = Load(work).watch(nodes, 10)
bystander = steps(load.start, work["duration_s"], 50, "-workers=5", name="bystander")
load.at(FAULT + outage - 10), nodes[0].profile("outage"), nodes[0].profile("heap", "heap")
r = load.report(outage + 400 + work["drain_s"])


def total(i: int, prefix: str) -> float:
    return sum(v for rows in load.samples.values() for k, v in rows[i][2].items() if k.startswith(prefix))


count = min(map(len, load.samples.values()))
for prefix, unit in (
    ("claims_waiting", 1),
    ("attempts_live", 1),
    ("attempts_shed_total", 1),
    ("provider_batches_limit", 1),
    ("process_resident_memory_bytes", 3 << 20),
):
    print(f"  {prefix}, by 10 s:", *(round(total(i, prefix) / unit) for i in range(count)))
wait = bystander()
calm, worst = wait(6, FAULT), max(wait(i, i + 30) for i in range(FAULT, work["duration_s"] - 20, 10))
drained = r["drained_s"] < work["drain_s"]
verdict(
    f"a bystander's p99 in its worst 30 s: {worst:.0f} ms, against {calm:.0f} before; {total(count - 1, 'claims_waiting'):.0f} claims still waited {after} s after the return;"
    f" {'drained' if drained else 'not drained'} {r['drained_s']:.0f} s after the last new trip",
    worst > max(100, 3 * calm) or not drained or r["dirty"] or r["healthy_attempts_fenced"],
)

"""Plays many trips at once in several processes, shrinks those that fail, and reports. run.py starts it."""

import asyncio
import itertools
import json
import logging
import os
import re
import subprocess
import sys
import uuid
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor

import intentledger as il

import plans
import world
from play import Outcome, Trip

AT_ONCE = 50  # In each process.
TRIP_SECONDS = 150
MILD = {"dies", "raises", "redelivery", "booking loses reply", "card loses reply"}  # A prompt retry can mend these.
ALIKE = dict.fromkeys(("dies", "raises"), "crash")  # In a signature.
ALIKE |= {f"{shop} {how}": f"{shop} fails" for shop in ("booking", "card") for how in ("declines", "loses request")}
CAPS = {"faulty": 0.6, "mildly faulty": 0.1}  # The share of such trips that may end listed or refused.


def finding(outcome):
    if outcome.broken and not outcome.listed:
        return outcome.broken[0]
    return "0 a trip with no fault is refused or listed" if not outcome.faults and troubled(outcome) else ""


def troubled(outcome):
    return outcome.listed or outcome.refused


async def shrink(play, outcome):
    """Tries the plan without each part, and then without ever more of those that it did not need. Repeats."""

    async def alike(choices):
        tried = await asyncio.gather(*(play(plans.without(outcome.plan, some)) for some in choices))
        return [
            (some, other) for some, other in zip(choices, tried, strict=False) if finding(other) == finding(outcome)
        ]

    while singles := await alike([[part] for part in plans.parts(outcome.plan)]):
        spare = [part for (part,), _ in singles]
        options = [part for part in spare if part[0] not in ("step", "event")]
        both = singles + await alike([options + spare[:n] for n in range(len(spare) - len(options) + 1)])
        outcome = min((other for _, other in both), key=lambda other: other.plan.size())
    return outcome


async def in_one_process(items):
    """Plays plans, and shrinks outcomes."""
    logging.getLogger("intentledger").setLevel(logging.ERROR)
    providers, room = world.providers(uuid.uuid4().hex[:8]), asyncio.Semaphore(AT_ONCE)

    async def play(plan):
        async with room:
            await asyncio.sleep(plan.seed % 50 / 100)  # Starts that came together would outlast leases.
            trip = Trip(ledger, providers, plan)
            try:
                return await asyncio.wait_for(trip.play(), TRIP_SECONDS)
            except Exception as error:  # Such as a webhook that is refused.
                story = [*trip.world.story, repr(error)]
                return Outcome(plan, "", ["0 the trip cannot be played out"], False, False, frozenset(), (), story)

    async with il.AsyncLedger() as ledger:
        for provider in providers.values():
            await ledger.set_provider(provider)
            await ledger.serve(provider)
        return await asyncio.gather(*(play(i) if isinstance(i, plans.Plan) else shrink(play, i) for i in items))


def work(items):
    if any(set(plans.FRAMEWORKS) & getattr(item, "plan", item).options for item in items):
        __import__("models")  # Later, the import would hold up the trips under way.
    return asyncio.run(in_one_process(items))


def spread(pool, count, items):
    return [
        outcome for some in pool.map(work, [items[i::count] for i in range(count) if items[i:]]) for outcome in some
    ]


def under_review():
    """The tasks that `intentledger claims` names. Either that or `get_task().open` counts as a listing."""
    tasks, after = set(), []
    while True:
        argv = [os.environ["INTENTLEDGER_BIN"], "claims", "--json", "--limit", "1000", *after]
        page = json.loads(text := subprocess.run(argv, stdout=subprocess.PIPE, text=True, timeout=90).stdout)
        tasks.update(re.findall(r"trip-[0-9a-f]{32}", text))
        if not page.get("next_cursor"):
            return tasks
        after = ["--after", page["next_cursor"]]


def grouped(outcomes, key):
    """The smallest comes first in each group."""
    groups = defaultdict(list)
    for outcome in sorted(outcomes, key=lambda o: o.plan.size()):
        groups[key(outcome)].append(outcome)
    return groups


def signature(outcome):
    faults = {ALIKE.get(fault, fault) for fault in outcome.faults} - {"never answered"}
    return f"{finding(outcome)} / {', '.join(sorted(faults)) or 'no fault'}"


def shape(outcome):
    return " > ".join(outcome.verbs) + "".join(f" [{option}]" for option in sorted(outcome.plan.options))


def in_turns(lists):
    return [item for row in itertools.zip_longest(*lists) for item in row if item]


def show(outcome):
    print(f"  --only {outcome.plan.seed}; options: {', '.join(sorted(outcome.plan.options)) or 'none'}")
    print("\n".join(f"    {line}" for line in outcome.story))


def main(trips, seed, only, shrinks, verbose):
    count = min(max(len(os.sched_getaffinity(0)) - 2, 2), 12)
    seeds = [only] if only is not None else [seed * 1_000_000 + n for n in range(trips)]
    with ProcessPoolExecutor(count) as pool:
        outcomes, named = spread(pool, count, [plans.draw(one) for one in seeds]), under_review()
        outcomes = [o._replace(listed=o.listed or o.task in named) for o in outcomes]
        by_law = grouped(filter(finding, outcomes), finding)
        failed = in_turns(in_turns(grouped(some, signature).values()) for some in by_law.values())
        groups = grouped(spread(pool, count, failed[:shrinks]), signature)
    if only is not None:
        print(f"As drawn: {finding(outcomes[0]) or 'it holds'}")
        show(outcomes[0])
    for name, group in sorted(groups.items()):
        shapes = grouped(group, shape)
        print(f"\nLAW {name} / {len(group)} shrunk: {' | '.join(shapes)}")
        for outcome, *_ in shapes.values() if verbose else [group]:
            show(outcome)
    print("", *(f"{len(some):6} break law {law}" for law, some in sorted(by_law.items())), sep="\n")
    faulty, said, over = [o for o in outcomes if o.faults], [], False
    for (kind, cap), some in zip(CAPS.items(), (faulty, [o for o in faulty if o.faults <= MILD]), strict=False):
        share = sum(map(troubled, some)) / max(len(some), 1)
        said.append(f"{share:.0%} of {len(some)} {kind} (cap {cap:.0%})")
        over |= share > cap and len(some) >= 100
    counts = f"{len(seeds) - len(failed)} of {len(seeds)} trips hold, seed {only or seed}; {len(groups)} signatures"
    print(f"{counts}; listed or refused: {', '.join(said)}{'; OVER A CAP' * over}")
    return 3 if failed or over else 0  # A crash exits with 1.


if __name__ == "__main__":
    sys.exit(main(**json.loads(sys.argv[1])))

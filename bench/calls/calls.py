"""The twin of main.go."""

import statistics
import time
import uuid
from collections import defaultdict
from collections.abc import Callable
from typing import Any

from intentledger import Intent, Ledger, Provider

ROUNDS = 60


def measure(ledger: Ledger, payload: str) -> None:
    times = defaultdict(list)

    def timed(name: str, call: Callable[..., Any], *args: Any, **options: Any) -> Any:
        began = time.perf_counter()
        answer = call(*args, **options)
        times[name].append((time.perf_counter() - began) * 1000)
        return answer

    for _ in range(ROUNDS):
        task = uuid.uuid4().hex
        attempt = timed("begin", ledger.begin, task, "hotel")
        timed("decide", attempt.decide, "choice", payload)
        timed("perform", attempt.perform, Intent("lodging"), lambda _: payload, provider="bench", request=payload)
        timed("finish", attempt.finish, payload)
        timed("task", ledger.get_task, task)
        timed("effects", ledger.effects, task)
        timed("standing", ledger.standing, task)
    print(f"python {len(payload):6} B:", *(f"{name} {statistics.median(ms):.2f}" for name, ms in times.items()))


with Ledger() as client:
    client.set_provider(Provider("bench"))
    for size in (256, 100_000):
        measure(client, "x" * size)

"""Requests that belong to no attempt."""

import logging
from collections.abc import Callable, Mapping, Sequence
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from itertools import groupby
from operator import attrgetter
from typing import Any, Literal, get_args

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import money_pb
from .._input import checked_intent, millis, payload, text, whole
from .._model import Budget, Claim, Deadline, Standing, Task, intent_from, intent_message
from .._money import Entry, FollowUp, entry_from
from .._provider import Finding, Provider, finding_message, provider_message, remember
from .._values import decode
from ..errors import Conflict, Invalid, Unavailable
from .cluster import Cluster
from .review import fee_of

_log = logging.getLogger("intentledger")

Gate = Literal["task", "step"]
Report = Literal["confirmed", "ended", "undo_failed"]

_STANDING_TRIES = 20

# The states in which a claim agrees with what a person has said of it.
_AGREES = {
    "exists": ("found", "committed", "cancelling", "stray", "duplicate"),
    "pending": ("in_doubt", "found", "committed"),
    "barred": ("void",),
    "absent": ("void",),
    "cancelled": ("compensated", "void"),
    "kept": ("found", "committed", "duplicate"),
}


def task_settings(
    task: str,
    budgets: Mapping[str, int] | None,
    currencies: Mapping[str, str] | None,
    deadline: Deadline | None,
    gate: Gate,
    version: int,
) -> pb.SetTaskRequest:
    if gate not in ("task", "step"):
        raise Invalid(f'gate must be "task" or "step", not {gate!r}')
    return pb.SetTaskRequest(
        task=task,
        budgets={name: whole(f"budget {name!r}", limit) for name, limit in (budgets or {}).items()},
        currencies={name: text(f"the currency of {name!r}", each) for name, each in (currencies or {}).items()},
        deadline=None if deadline is None else _deadline_message(deadline),
        gate=pb.Gate[gate.upper()],
        settings_version=whole("version", version),
    )


def _deadline_message(deadline: Deadline) -> pb.Deadline:
    if not isinstance(deadline, Deadline) or not isinstance(deadline.requires, Sequence):
        raise Invalid(f"deadline must be a Deadline with a list of intents, not {deadline!r}")
    if deadline.otherwise not in ("list", "cancel"):
        raise Invalid(f'otherwise must be "list" or "cancel", not {deadline.otherwise!r}')
    at, within = deadline.at, deadline.within
    if at is not None and not (isinstance(at, datetime) and at.utcoffset() is not None):
        raise Invalid(f"a deadline's `at` must be a datetime with a time zone, not {at!r}")
    seconds = within.total_seconds() if isinstance(within, timedelta) else within
    return pb.Deadline(
        requires=[intent_message(checked_intent(intent)) for intent in deadline.requires],
        at_ms=0 if at is None else round(at.timestamp() * 1000),
        within_ms=0 if seconds is None else millis("within", seconds, bits=48),
        otherwise=pb.Overdue[deadline.otherwise.upper()],
    )


def _deadline_from(message: pb.Deadline | None) -> Deadline | None:
    if message is None:
        return None
    requires, at = list(map(intent_from, message.requires)), datetime.fromtimestamp(message.at_ms / 1000, UTC)
    return Deadline(requires, at=at, otherwise="cancel" if message.otherwise == pb.Overdue.CANCEL else "list")


async def set_task(cluster: Cluster, request: pb.SetTaskRequest) -> int:
    return (await cluster.do(request, pb.SetTaskResponse)).settings_version


async def get_task(cluster: Cluster, task: str) -> Task:
    answer = await cluster.do(pb.GetTaskRequest(task=task), pb.GetTaskResponse)
    return Task(
        budgets={b.name: Budget(b.limit, b.reserved, b.spent) for b in answer.budgets},
        open=list(map(Claim, answer.open)),
        version=answer.settings_version,
        currencies={b.name: b.currency for b in answer.budgets if b.currency},
        deadline=_deadline_from(answer.deadline),
        overdue=list(map(intent_from, answer.overdue)),
    )


async def entries(cluster: Cluster, task: str, after: int) -> list[Entry]:
    found: list[Entry] = []
    cursor = whole("after", after)
    while True:
        page = await cluster.do(money_pb.ListEntriesRequest(task=task, cursor=cursor), money_pb.ListEntriesResponse)
        found += map(entry_from, page.entries)
        if not (cursor := page.next_cursor):
            return found


async def effects(cluster: Cluster, task: str, after: int) -> list[Claim]:
    found: list[Claim] = []
    while True:
        request = pb.ListEffectsRequest(task=task, after_seq=whole("after", after) + len(found))
        page = await cluster.do(request, pb.ListEffectsResponse)
        found += (Claim(effect.claim) for effect in page.effects)
        if not page.more:
            return found


async def _standing_pages(
    cluster: Cluster, task: str, overlapping: pb.Intent | None = None
) -> list[pb.GetStandingResponse]:
    pages: list[pb.GetStandingResponse] = []
    while not pages or pages[-1].next_seq:
        after = pages[-1].next_seq if pages else 0
        request = pb.GetStandingRequest(task=task, after_seq=after, overlapping=overlapping)
        pages.append(await cluster.do(request, pb.GetStandingResponse))
    return pages


async def overlapping(cluster: Cluster, task: str, intent: pb.Intent | None) -> list[pb.Claim]:
    """The effects in force that overlap the intent, or with None, all of them."""
    return [e.claim for page in await _standing_pages(cluster, task, intent) for e in page.effects if e.claim]


async def standing(cluster: Cluster, task: str) -> Standing:
    for _ in range(_STANDING_TRIES):
        pages = await _standing_pages(cluster, task)
        if pages[0].version == pages[-1].version:
            break
    else:
        raise Unavailable(f"task {task!r} changed during each of {_STANDING_TRIES} reads of what stands")
    parts = [part for page in pages for part in page.totals_by_budget]
    listed = [(Claim(effect.claim), list(effect.needs)) for page in pages for effect in page.effects]
    return Standing(
        effects=[c for c, _ in listed],
        totals=_sums(parts, attrgetter("kind"), "amount"),
        needs={c.token: needs for c, needs in listed},
        uncommitted=pages[0].uncommitted,
        totals_by_budget=_sums(parts, attrgetter("kind", "budget"), "amount"),
        totals_by_currency=_sums(parts, attrgetter("kind", "currency"), "amount"),
        held={kind: held for kind, held in _sums(parts, attrgetter("kind"), "held").items() if held},
        uncommitted_totals=_sums(list(pages[0].uncommitted_totals), attrgetter("kind", "currency"), "amount"),
    )


def _sums(parts: list[Any], key_of: Callable[[Any], Any], field: str) -> dict[Any, int]:
    """Leaves out a sum with an unknown amount, or with two currencies. A budget may stand for a currency."""
    groups = {key: list(group) for key, group in groupby(sorted(parts, key=key_of), key_of)}
    return {
        key: sum(getattr(part, field) for part in group)
        for key, group in groups.items()
        if not any(part.unknown for part in group) and len({part.currency or (part.budget,) for part in group}) == 1
    }


def outside_report(
    token: str, purpose: FollowUp, key: str, amount: int | None, receipt: Any, failed: bool, releases_rest: bool
) -> pb.ReportRequest:
    if purpose not in get_args(FollowUp):
        raise Invalid(f"purpose must be one of {get_args(FollowUp)}, not {purpose!r}")
    if amount is not None:
        whole("amount", abs(amount) if purpose == "add" and isinstance(amount, int) else amount)
    terms = money_pb.Terms(purpose=money_pb.Purpose[purpose.upper()], key=text("key", key), releases_rest=releases_rest)
    outcome = pb.Report.ENDED if failed else pb.Report.CONFIRMED
    return pb.ReportRequest(
        token=token, outcome=outcome, receipt=payload("receipt", receipt), amount=amount, terms=terms
    )


async def record(cluster: Cluster, request: pb.ReportRequest, task: str) -> Claim:
    request.task = task
    return Claim((await cluster.do(request, pb.ReportResponse)).claim)


async def report(cluster: Cluster, token: str, outcome: Report, receipt: Any, amount: int | None, task: str) -> Claim:
    if outcome not in get_args(Report):
        raise Invalid(f"outcome must be one of {get_args(Report)}, not {outcome!r}")
    request = pb.ReportRequest(
        token=token,
        outcome=pb.Report[outcome.upper()],
        receipt=payload("receipt", receipt),
        amount=None if amount is None else whole("amount", amount),
    )
    return await record(cluster, request, task)


async def set_provider(cluster: Cluster, provider: Provider, version: int | None) -> int:
    request = provider_message(provider)
    request.version = whole("version", version or 0)
    try:
        stands = (await cluster.do(request, pb.SetProviderResponse)).version
    except Conflict as refusal:
        if version is not None:
            raise
        # The settings that stand are the safer ones, and failing here would keep a restarted worker from serving.
        _log.warning("provider %r keeps its stricter settings: %s", provider.name, refusal)
        stands = refusal.version
    remember(provider)
    return stands


async def _record(cluster: Cluster, finding: pb.Finding) -> Claim:
    return Claim((await cluster.do(pb.SettleRequest(findings=[finding]), pb.SettleResponse)).claims[0])


async def _correct(cluster: Cluster, finding: pb.Finding, wrong: Any) -> Claim:
    finding.corrects = wrong.raw_receipt if isinstance(wrong, Claim) else payload("corrects", wrong)
    try:
        return await _record(cluster, finding)
    except Conflict as refusal:
        # The same receipt is other bytes if a person typed it, or another SDK stored it.
        if not refusal.claims or refusal.claims[0].receipt != decode(finding.corrects):
            raise
        finding.corrects = refusal.claims[0].raw_receipt
    return await _record(cluster, finding)


async def settle(cluster: Cluster, task: str, token: str, finding: Finding, note: str, corrects: Any) -> Claim:
    if finding.outcome == "confirmed":  # A person's "exists" is a verdict too.
        finding = replace(finding, outcome="exists")
    message = finding_message(task, token, finding)
    message.manual, message.note = True, note
    listed = (await get_task(cluster, task)).open if finding.outcome == "kept" else []
    claim = await (_record(cluster, message) if corrects is None else _correct(cluster, message, corrects))
    if any(c.token == token and c.state in ("compensated", "void") for c in listed) and not claim.loose_ends:
        return claim  # "kept" has accepted the loss of an effect that had gone.
    # The ledger ignores a finding that does not fit the claim's state, and answers as for any other.
    if claim.state not in _AGREES.get(finding.outcome, (claim.state,)):
        raise Conflict(f"CONFLICT: claim {token} is {claim.state}, so {finding.outcome!r} was not recorded", [claim])
    other_receipt = finding.receipt is not None and claim.receipt != decode(message.receipt)
    other_amount = finding.amount is not None and (claim.amount_unknown or abs(claim.part.amount) != finding.amount)
    if finding.outcome == "exists" and (other_receipt or other_amount):
        raise Conflict(
            f"CONFLICT: claim {token} is already on record with another receipt or amount; see corrects", [claim]
        )
    if claim.loose_ends and any(
        (c.token, c.state, c.loose_ends) == (token, claim.state, claim.loose_ends) for c in listed
    ):
        raise Conflict(
            f"CONFLICT: claim {token} is still listed: 'kept' does not clear that, or its note was used before", [claim]
        )
    states_fee = finding.outcome == "cancelled" and finding.amount is not None
    if states_fee and (fee := await fee_of(cluster, task, claim.token)) != finding.amount:
        raise Conflict(f"CONFLICT: claim {token} is already on record with a fee of {fee}", [claim])
    return claim

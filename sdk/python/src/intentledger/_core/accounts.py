"""Setting and reading accounts."""

from typing import get_args

from .._accounts import Account, Holder, Period, account_from, holder_from
from .._gen.intentledger.v1 import accounts_pb as pb
from .._input import checked_intent, text, whole
from .._model import Intent
from ..errors import Invalid, NotFound
from .cluster import Cluster


async def _read(cluster: Cluster, name: str, at_ms: int = 0) -> pb.Account:
    answer = await cluster.do(pb.GetAccountRequest(name=text("name", name), at_ms=at_ms), pb.GetAccountResponse)
    assert answer.account is not None
    return answer.account


async def get_account(cluster: Cluster, name: str, at: float) -> Account:
    if not isinstance(at, int | float) or not 0 <= at < 1e11:
        raise Invalid(f"at must be a Unix time in seconds, not {at!r}")
    return account_from(await _read(cluster, name, int(at * 1000)))


async def set_account(
    cluster: Cluster, name: str, limit: int, currency: str, every: Period | None, zone: str
) -> Account:
    if every not in (None, *get_args(Period)):
        raise Invalid(f"every must be one of {get_args(Period)}, not {every!r}")
    request = pb.SetAccountRequest(name=name, limit=whole("limit", limit), currency=text("currency", currency))
    request.period, request.time_zone = pb.Period[(every or "unspecified").upper()], text("zone", zone)
    try:
        request.version = (await _read(cluster, name)).version
    except NotFound:
        request.version = 0
    return account_from((await cluster.do(request, pb.SetAccountResponse)).account)


async def holders(cluster: Cluster, intent: Intent) -> list[Holder]:
    intent = checked_intent(intent)
    request = pb.GetSlotsRequest(kind=intent.kind, subject=intent.subject)
    if intent.span is not None:
        request.from_, request.to = intent.span
    return [holder_from(holder) for holder in (await cluster.do(request, pb.GetSlotsResponse)).holders]

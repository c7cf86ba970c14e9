"""Closing a task and reading its history or the feed. These are calls of their own, outside the shared stream."""

import math

from .._feed import FeedPage, page_from
from .._gen.intentledger.v1 import feed_pb
from .._gen.intentledger.v1 import review_pb as pb
from .._model import Claim, Event
from .._values import decode
from ..errors import Invalid
from .cluster import Cluster

_PAGE = 1000
_FEED_WAIT_MS = 1000


async def close_task(cluster: Cluster, task: str, cancel: bool, note: str, retention: float) -> None:
    if isinstance(retention, bool) or not isinstance(retention, int | float) or not 0 <= retention < 1e12:
        raise Invalid(f"retention must be a number of seconds, or 0 for never, not {retention!r}")
    request = pb.CloseTaskRequest(task=task, cancel=cancel, note=note, retention_ms=math.ceil(retention * 1000))
    await cluster.do(request, pb.CloseTaskResponse)


async def history(cluster: Cluster, task: str) -> list[Event]:
    events: list[Event] = []
    cursor = 0
    while True:
        request = pb.GetHistoryRequest(task=task, cursor=cursor, limit=_PAGE)
        page = await cluster.do(request, pb.GetHistoryResponse)
        events += map(_event, page.events)
        cursor = page.next_cursor
        if not cursor:
            return events


async def feed(cluster: Cluster, cursor: str) -> FeedPage:
    request = feed_pb.ReadFeedRequest(cursor=cursor, wait_ms=_FEED_WAIT_MS)
    return page_from(await cluster.do(request, feed_pb.ReadFeedResponse))


async def fee_of(cluster: Cluster, task: str, token: str) -> int:
    """The latest that is on record for a claim's cancellation, or 0. Only the history shows it."""
    request = pb.GetHistoryRequest(task=task, newest_first=True)
    while True:
        page = await cluster.do(request, pb.GetHistoryResponse)
        for event in page.events:
            if event.fee and event.claim is not None and event.claim.token == token:
                return event.fee
        if not page.next_cursor:
            return 0
        request.cursor = page.next_cursor


def _event(message: pb.Event) -> Event:
    return Event(
        at=message.at_ms / 1000,
        kind=message.kind.name.lower(),
        text=message.text,
        step=message.step,
        epoch=message.epoch,
        claim=None if message.claim is None else Claim(message.claim),
        payload=decode(message.payload),
        actor=message.actor,
    )

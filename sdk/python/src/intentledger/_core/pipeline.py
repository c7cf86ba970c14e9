"""In a pipelined step, a plain call returns once its Commit is on its way.

Nothing builds on that effect before the Commit is answered: the attempt makes no provider call, and sends nothing but
plain claims. See journal/fewer-waits.md.
"""

import asyncio
from collections.abc import Coroutine
from typing import Any

from protobuf import Message

from .._gen.intentledger.v1 import ledger_pb as pb
from .._gen.intentledger.v1 import money_pb, review_pb
from ..errors import Ended
from .scope import Scope, spawn

_READS = (
    pb.GetTaskRequest,
    pb.GetStandingRequest,
    pb.ListEffectsRequest,
    money_pb.ListEntriesRequest,
    review_pb.GetHistoryRequest,
)
_OPENS_SALE = money_pb.Purpose.UNSPECIFIED, money_pb.Purpose.BOOK, money_pb.Purpose.CHARGE, money_pb.Purpose.HOLD


class CommitsOut(dict[asyncio.Task[None], str]):
    """A client's pipelined Commits that have no answer yet, each with the name of its task."""

    async def let_pass(self, request: Message[Any], task: str) -> None:
        """Holds a read back, so that a pipelined step reads its own effects."""
        if isinstance(request, _READS) and (out := [commit for commit, its_task in self.items() if its_task == task]):
            await asyncio.wait(out)


class Pipeline:
    """Those of one attempt."""

    def __init__(self, task: str, of_client: CommitsOut) -> None:
        self._task, self._of_client = task, of_client
        self._out: set[asyncio.Task[None]] = set()
        self.failure = ""
        """Once one has failed, the attempt can only be released."""

    def send(self, commit: Coroutine[Any, Any, None]) -> None:
        self._out.add(sending := spawn(commit))
        self._of_client[sending] = self._task
        sending.add_done_callback(self._forget)

    def _forget(self, sent: asyncio.Task[None]) -> None:
        self._out.discard(sent)
        del self._of_client[sent]

    async def drain(self, scope: Scope) -> None:
        if self._out:
            await scope.wait(asyncio.wait(self._out.copy()))
        if self.failure:
            scope.check()
            raise Ended(self.failure)


def passes_commits(request: Message[Any]) -> bool:
    """Whether a request may be sent while its attempt's Commits are out.

    A claim may, unless it builds on an effect or could begin to cancel one. If it meets one of their claims still open,
    its refusal is one that may pass, as between parallel calls.
    """
    if not isinstance(request, pb.ClaimRequest):
        return isinstance(request, pb.CommitRequest | pb.FailRequest | pb.MarkRequest)
    opens_sale = request.terms is None or request.terms.purpose in _OPENS_SALE
    stands_alone = request.follows is None and request.turn is None and not request.needs
    return request.dry is None and opens_sale and stands_alone and request.if_differs != pb.IfDiffers.REPLACE

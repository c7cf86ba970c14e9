"""An approval between two runs of the same code, each from its start, as with a Temporal activity.

The run that pauses stores a turn, and its id comes back with the approval. The ledger then judges all of the next run
on the view of that turn.

Code that does not pass the id back may or may not bring an approval, and nobody can tell for which question. So every
run is taken to bring the oldest one that it could have, and no later question gets a newer view.
"""

import xxhash

from .._core.approvals import yeses
from .._core.attempt import KEY_PREFIX, AttemptState
from .._core.scope import Scope
from .._core.step import OLDEST_VIEW, pause
from . import pauses

_RECORD_OF_0_6 = f"{KEY_PREFIX}approval"


class Approval:
    def __init__(self, a: AttemptState, asker: str, stated: str | None) -> None:
        """`asker` names the workflow. `stated` is empty for no approval, and None if the code does not say."""
        self._key, self.is_stated = xxhash.xxh3_128_hexdigest(ascii(asker).encode()), stated is not None
        self.id = self._assumed(a) if stated is None else stated
        self._first_view = a.seen

    def _assumed(self, a: AttemptState) -> str:
        if (own := pauses.paused_at(a, self._key)) is not None:
            return own.id
        return OLDEST_VIEW if a.begun.paused or _RECORD_OF_0_6 in a.earlier_decisions else ""

    async def take_up(self, a: AttemptState, scope: Scope) -> None:
        if self.id:
            with a.flight(scope):
                a.seen = self._first_view = (await a.refresh(scope, approval=self.id)).view

    async def ask(self, a: AttemptState, scope: Scope) -> str:
        """Returns the id of the new question."""
        if not self.is_stated:
            a.seen = self._first_view
        return await pause(a, scope, self._key, (), *yeses(a))

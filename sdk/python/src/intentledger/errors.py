"""What the SDK raises. `str(error)` is for logs, and a refusal's `advice` is for a model.

test/conformance/advice.json holds every SDK to the same advice.
"""

import re
from collections.abc import Sequence
from typing import Any, ClassVar

from ._briefing import DATA_NOTICE, LINES_SHOWN, as_data, bullets, claim_line, intent_line
from ._model import Claim, Intent

MEND_UNFOUNDED = "Cancel it, amend it, or keep it and name what it is for now."


class LedgerError(Exception):
    """The base of all that the SDK raises."""

    cancelled: Sequence[Claim] = ()
    """What a replacement had already cancelled when this happened."""

    def __str__(self) -> str:
        lost = (f"; {c.intent.kind!r} under token {c.token} was cancelled first" for c in self.cancelled)
        return super().__str__() + "".join(lost)


class Invalid(LedgerError, ValueError):
    """Bad input."""


class NotFound(LedgerError):
    """An unknown provider, budget or token."""


class Denied(LedgerError):
    """A wrong key or certificate, or a key whose role does not allow the request."""


class Unavailable(LedgerError):
    """No majority answered within the client's timeout. A write may or may not have landed."""


class Overloaded(Unavailable):
    """The cluster was shedding load for all of the client's timeout."""


class Ended(LedgerError):
    """The attempt has finished or was released, or the client is closed."""


class DeadlineExceeded(Ended):
    """The attempt ran past its deadline."""


class Fenced(LedgerError):
    """The attempt was superseded or lost its lease. Stop: a retry is the orchestrator's decision."""


class TaskClosed(LedgerError):
    """The task has ended for good. Do not retry."""

    advice = "This task has been closed. Do nothing more for it."


class Finished(LedgerError):
    """`begin` found the step already done."""

    def __init__(self, result: object) -> None:
        super().__init__("the step has already finished")
        self.result = result


class Declined(Exception):
    """Raise this from a call for a definite refusal: no send under this token has acted or ever can.

    A timeout or a server error is never that. It does not leave `perform`, so one effect's
    refusal cannot pass through an enclosing call and void another.
    """


class Refused(LedgerError):
    """A request that was not carried out, in an attempt that is still alive."""

    _advice: ClassVar[str]

    def __init__(self, message: str, claims: Sequence[Claim] = ()) -> None:
        super().__init__(message)
        self.claims = list(claims)
        """The claims in the way."""
        self.standing: list[Claim] = []
        """If the claims were cancelled or swapped: the effects of their kinds and subjects that stand now."""

    @property
    def advice(self) -> str:
        """What happened and what to do next, in words for a model."""
        lines = [self._headline(), *bullets([describe(c) for c in self.claims])]
        lines += (f"This stands now: {describe(c)}" for c in self.standing[:LINES_SHOWN])
        lines += (f"This was cancelled to make room, and no longer stands: {describe(c)}" for c in self.cancelled)
        text = "\n".join(lines)
        return f"{text}\n{DATA_NOTICE}" if "<data>" in text else text

    def _headline(self) -> str:
        return self._advice


class Busy(Refused):
    """Another attempt at the step is alive."""

    _advice = "Not done: another run is working on this step. Leave it to that run."


class Unresolved(Refused):
    """A claim's outcome must be settled first. It may be that of this very call."""

    _advice = "The outcome of the actions below is not known yet. Do not try an alternative; try again later."

    def _headline(self) -> str:
        if self.standing:
            return "The new one was made, and the old one, below, is still being cancelled. Do not book again."
        return self._advice


class Parked(Unresolved):
    """An Unresolved that outlasted the step's patience with a claim still in doubt."""

    _advice = "Nobody can tell yet whether the actions below happened. Do not try an alternative; tell the user."


class Conflict(Refused):
    """Overlapping claims hold the slot, or the request does not fit the state of its claim or task."""

    _advice = "Not done: it conflicts with what is below. Ask only for what that leaves open, or cancel it first."
    version = 0
    """From `set_provider`: the version of the settings that stand."""

    def _headline(self) -> str:
        if any(c.state in ("cancelling", "compensated", "amended") for c in self.claims):
            return "Not done: another request has already changed what is below. Do not book again; tell the user."
        if any(c.pending for c in self.claims):
            return "Not done: it conflicts with what is below, which its provider has yet to confirm. Try again later."
        return self._advice


class Differs(Refused):
    """The slot holds an effect other than the one asked for, and `if_differs` is "refuse"."""

    _advice = "Not done: this need is already met in another way, below. Keep that, or cancel it and ask again."

    def _headline(self) -> str:
        if any(c.unfounded for c in self.claims):
            return f"Not done: what is below already stands, but something that it was for has gone. {MEND_UNFOUNDED}"
        return self._advice


class Drift(Refused):
    """Effects of earlier attempts must first be kept, cancelled or claimed again."""

    _advice = "Not done: an earlier run already did what is below. Keep or cancel each, then ask again if need be."


class OverBudget(Refused):
    """The amount does not fit the budget."""

    _advice = "Not done: it is over the budget. Choose something cheaper, or cancel something else."

    def _headline(self) -> str:
        return f"{self._advice} {as_data(self.args[0])}"  # The ledger's message has the figures.


class Kept(Refused):
    """The provider will not undo the effect. After a swap, `standing` has the new one, which stands as well."""

    _advice = "Not cancelled: the provider will not undo what is below. Plan around it."

    def _headline(self) -> str:
        if self.standing:
            return "The new one was made, but the provider will not undo the old one, so both stand. Tell the user."
        return self._advice


class NotPerformed(Refused):
    """A call failed and is proven to have had no effect. Its own error is the `__cause__`."""

    _advice = "Not done: the provider did not carry it out. It is safe to try again, here or elsewhere."

    def _headline(self) -> str:
        # Only a decline's words were written to be shown. Other errors may hold URLs or keys.
        said = str(self.__cause__) if isinstance(self.__cause__, Declined) else ""
        return f"{self._advice} Its reason: {as_data(said)}" if said else self._advice


class Undone(Refused):
    """The step finished, but its `claims` have since been cancelled, so its result no longer holds.

    The cancel may have been meant. To run the step again, pass this refusal as `reopen`.
    """

    _advice = "This was done once, but what is below has since been cancelled. Ask the user before doing it again."
    task = step = ""
    result: Any = None
    """The old result."""
    finish = 0
    """Names the finish that no longer stands. `reopen` also takes this alone, as from another process."""


class Withheld(Refused):
    """A call was not sent, because another of the same turn of a model was refused."""

    _advice = "Not done: another action of this turn was refused. Deal with that first, then ask again if need be."


class Unmet(Refused):
    """The step did not finish, because something that it needs does not stand. Run it again."""

    _advice = "Not finished: this is still to be done:"

    def __init__(self, intents: Sequence[Intent | None], result: Any = None) -> None:
        self._missing = "; ".join(map(_describe_need, intents[:LINES_SHOWN]))
        in_plain_quotes = re.sub("</?data>", '"', self._missing)
        super().__init__(f"UNMET: the step cannot finish without {in_plain_quotes}")
        self.intents = list(intents)
        """What is missing. None stands for a call whose arguments made no intent."""
        self.result = result
        """What the step would have stored, such as a model's apology."""

    def __reduce__(self) -> tuple[Any, ...]:  # Job queues pickle a task's exception.
        return Unmet, (self.intents, self.result)

    def _headline(self) -> str:
        return f"{self._advice} {self._missing}"


class NeedsUnmet(Unmet):
    """A call was not made, because an effect that it needs does not stand or is not final. It is in `claims`."""

    def __init__(self, message: str, claims: Sequence[Claim] = ()) -> None:
        Refused.__init__(self, message, claims)
        self.intents, self.result = [c.intent for c in claims], None

    def __reduce__(self) -> tuple[Any, ...]:
        return NeedsUnmet, (self.args[0], self.claims)

    @property
    def may_pass(self) -> bool:
        """What it needs is under way or pending, so the same call may succeed later."""
        return any(c.pending or c.state in ("claimed", "in_doubt", "found") for c in self.claims)

    def _headline(self) -> str:
        if not self.claims:  # The ledger's message names the kind.
            return f"Not done: something else must be done first. {as_data(self.args[0])}"
        if self.may_pass:
            return "Not done: it needs what is below, which is not confirmed yet. Try again later."
        if any(c.disputed for c in self.claims):
            return "Not done: it needs what is below, part of which may have failed. Tell the user."
        return "Not done: it needs what is below, which no longer stands. Name what stands now, or book that first."


class Unfounded(Refused):
    """The step did not finish, because it has ended an effect that the `claims` need."""

    _advice = f"Not finished: what is below was for something that has now gone. {MEND_UNFOUNDED}"


def _describe_need(intent: Intent | None) -> str:
    return "a call that was refused for its arguments" if intent is None else intent_line(intent)


def describe(claim: Claim) -> str:
    """One line about a claim, for a model."""
    return claim_line(claim, claim.state.replace("_", " "))


def name_of(error: BaseException) -> str:
    """A short name, such as "over_budget", that is the same in every SDK."""
    if not isinstance(error, LedgerError):
        return "error"
    kind = next((kind for kind in (Unresolved, Unmet, Ended) if isinstance(error, kind)), type(error))
    return re.sub(r"\B([A-Z])", r"_\1", kind.__name__).lower()

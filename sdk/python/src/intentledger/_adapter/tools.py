"""The tools with which a model can act on a refusal."""

from .._blocking import Attempt
from .._model import Performed
from .._tool_call import tool_call
from ..errors import describe


def keep_effect(token: str, needs: list[str] | None = None) -> str:
    """Keep a booking or other action that an earlier run made, given its token.

    If something that it was for has gone, give as `needs` the tokens of what it is for now.
    """
    attempt = Attempt.current()
    claim = attempt.keep(token, needs=needs or None)
    if needs == [] and claim.unfounded:  # Models also give an empty list for no reason, which must untie nothing.
        claim = attempt.keep(token, needs=needs)
    if (call := tool_call.get(None)) is not None:
        call.effects.append(Performed(claim, existed=True))
    return f"Kept: {describe(claim)}"


def cancel_effect(token: str) -> str:
    """Cancel a booking or other action of this task, given its token."""
    return f"No longer stands: {describe(Attempt.current().cancel(token))}"

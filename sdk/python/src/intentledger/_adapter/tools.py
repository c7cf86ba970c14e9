"""The tools with which a model can act on a refusal.

`cancel_effect` undoes only what its own step made, or what has lost its needs. `cancel_any_effect` is for a step whose
job is to undo what other steps made.
"""

from .._base import cluster_job
from .._blocking import Attempt
from .._core import task as tasks
from .._core.cluster import Cluster
from .._model import Performed
from .._tool_call import tool_call
from ..errors import Invalid, describe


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
    """Cancel a booking or other action of this job, given its token."""
    attempt = Attempt.current()
    if not attempt._state.observed and attempt._engine.run(cluster_job(_is_another_steps, attempt, token)):
        raise Invalid("that was made for another request, and this one may not cancel it. Keep it, and tell the user")
    return cancel_any_effect(token)


def cancel_any_effect(token: str) -> str:
    """Cancel a booking or other action of this task, given its token."""
    return f"No longer stands: {describe(Attempt.current().cancel(token))}"


async def _is_another_steps(cluster: Cluster, attempt: Attempt, token: str) -> bool:
    """False for a token that names nothing which could be undone. The ledger has its own words for that."""
    still_open = (await tasks.get_task(cluster, attempt.task)).open
    claims = {claim.token: claim for claim in [*await tasks.effects(cluster, attempt.task, 0), *still_open]}
    claim = claims.get(token)
    if claim is None or claim.state == "compensated" or any(c.token == token and c.unfounded for c in still_open):
        return False
    while claim.step == attempt.step and claim.follows is not None and claim.follows.how == "amend":
        claim = claims[claim.follows.token]  # A cancel undoes all the parts.
    return claim.step != attempt.step


# A model is given one of the two, and knows either by the name that the ledger's advice uses.
cancel_any_effect.__name__ = cancel_effect.__name__
CANCELS = cancel_effect, cancel_any_effect

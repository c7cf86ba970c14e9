"""Shows a model what the effects in a refusal or a briefing were asked for with.

The ledger quotes no request, since one may hold a secret. But a model that must choose between two rooms needs to know
which is which. So an adapter adds those fields of a request that the model itself could have written.
"""

import json
from collections.abc import Callable, Collection, Iterable
from contextlib import suppress

from .._gen.intentledger.v1 import ledger_pb as pb
from .._model import Claim
from ..errors import _as_data, words

_CLAIMS_SHOWN = 5

Schemas = Callable[[], Collection[Collection[str]]]
"""Gives, for each protected tool of an agent, the names of the arguments that its model sees."""


def with_arguments(text: str, claims: Iterable[Claim], schemas: Schemas) -> str:
    named = {claim.token: claim for claim in claims if claim.token in text}
    shown = [(token, arguments) for token, claim in named.items() if (arguments := _arguments(claim, schemas))]
    lines = [f"Token {token} was asked for with {_as_data(arguments)}" for token, arguments in shown[:_CLAIMS_SHOWN]]
    if not lines:
        return text
    return "\n".join([text, *lines]) if "<data>" in text else words("\n".join([text, *lines]))


def briefing_of(news: pb.BeginResponse, schemas: Schemas) -> str:
    return with_arguments(news.briefing, map(Claim, [*news.inherited, *news.cancelled]), schemas)


def _arguments(claim: Claim, schemas: Schemas) -> str:
    """Empty unless the request has all the arguments of one of the tools, and so is taken for a call of it."""
    with suppress(ValueError):
        if isinstance(request := json.loads(claim.raw_request), dict):
            names = max((names for names in schemas() if request.keys() >= set(names)), key=len)
            own = {name: value for name, value in request.items() if name in names}
            return json.dumps(own, ensure_ascii=False, separators=(",", ":")) if own else ""
    return ""


def normalized(arguments: str) -> str:
    """A store may reorder keys and respell numbers, as a jsonb column does. A model may write what is not JSON."""
    try:
        return json.dumps(json.loads(arguments, parse_float=_number), sort_keys=True)
    except ValueError:
        return arguments


def _number(text: str) -> float:
    return int(number) if (number := float(text)).is_integer() else number

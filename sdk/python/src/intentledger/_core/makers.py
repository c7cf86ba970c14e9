"""Remembers which function obtained each recent effect, for calls whose `request` does not say what they do."""

from collections import OrderedDict
from typing import NamedTuple

from ..errors import Invalid

_REMEMBERED = 10_000


class Maker(NamedTuple):
    definition: object
    within: object
    """Functions are compared only if this is equal. A retry may well write its `perform` in another place."""


_makers: OrderedDict[str, Maker] = OrderedDict()


def obtained(token: str, maker: Maker | None) -> None:
    """Raises Invalid if another function has obtained this effect, since nothing shows that the two do the same."""
    if maker is None:
        return
    first = _makers.get(token)
    if first is not None and first.within == maker.within and first.definition != maker.definition:
        raise Invalid(
            f"another function has already made {token} in this slot, and this call was not sent. "
            "Give each a `request` that says what it books"
        )
    _makers[token] = maker
    if len(_makers) > _REMEMBERED:
        _makers.popitem(last=False)

"""Remembers which function obtained each recent effect, for calls whose `request` does not say what they do."""

from collections import OrderedDict
from collections.abc import Mapping
from typing import NamedTuple

from ..errors import Invalid

_REMEMBERED = 10_000


class Data(NamedTuple):
    """A small container that a function carries, and what it held at the call."""

    container: object
    text: str


class Maker(NamedTuple):
    definition: object
    within: object
    """Functions are compared only if this is equal. A retry may well write its `perform` in another place."""
    data: Mapping[str, Data]
    """By variable. It is compared only within an attempt, since a job's message may change between deliveries."""


_makers: OrderedDict[str, tuple[Maker, object]] = OrderedDict()


def obtained(token: str, maker: Maker | None, attempt: object) -> None:
    """Raises Invalid if another function has obtained this effect, since nothing shows that the two do the same."""
    if maker is None:
        return
    first, its_attempt = _makers.get(token, (maker, attempt))
    if first.within == maker.within and first.definition != maker.definition:
        raise Invalid(
            f"another function has already made {token} in this slot, and this call was not sent. "
            "Give each a `request` that says what it books"
        )
    for name, now in maker.data.items() if its_attempt == attempt else ():
        was = first.data.get(name, now)
        # One container that has changed may be a log or a cache, which the first call wrote to.
        if was.container is not now.container and was.text != now.text:
            raise Invalid(
                f"a call with another `{name}` has already made {token} in this slot, and this call was not sent. "
                "Give each a `request` that says what it books"
            )
    _makers[token] = maker, attempt
    if len(_makers) > _REMEMBERED:
        _makers.popitem(last=False)

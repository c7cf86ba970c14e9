"""How intents compare, for the SDK's own forecasts. Only the ledger's comparison grants a claim."""

import re
import unicodedata
from collections.abc import Iterable
from functools import lru_cache

from ._model import Claim, Intent, free

# As in internal/server/ledger/normalize.go. Both sides of a comparison pass through here, so a rare
# character that only the ledger folds makes two names look different, never alike.
_HYPHENS = "\u02d7\u2043\u2053\u2212"  # Besides the category Pd.
_APOSTROPHES = "`\u02b9\u02bb\u02bc\u02bd\u055a\u05f3\u2018\u2019\u201b\u2032\u2035\ua78c"
_INVISIBLE = re.compile("[\u034f\u115f\u1160\u17b4\u17b5\u180b-\u180f\ufe00-\ufe0f\U000e0000-\U000e0fff]")
_SPACES = "\t\n\v\f\r\u0085\u1680\u2028\u2029\u2800"


def _simplify(character: str) -> str:
    category = unicodedata.category(character)
    if character in _SPACES:
        return " "
    if character in _HYPHENS or category == "Pd":
        return "-"
    if character in _APOSTROPHES:
        return "'"
    return "" if category in ("Cc", "Cf") or _INVISIBLE.match(character) else character


@lru_cache(maxsize=4096)
def _fold(name: str) -> str:
    text = "".join(map(_simplify, unicodedata.normalize("NFKD", name).casefold())).strip(" ")
    text = re.sub(" \u0301([a-z])", r"'\1", text)  # An acute accent that was typed for an apostrophe.
    return unicodedata.normalize("NFKC", re.sub("  +", " ", text))


def slot_of(intent: Intent) -> Intent:
    """Two intents name exactly the same slot if this makes them equal."""
    return Intent(_fold(intent.kind), _fold(intent.subject), intent.span)


def same_kind(a: Intent, b: Intent) -> bool:
    return _fold(a.kind) == _fold(b.kind)


def same_subject(a: Intent, b: Intent) -> bool:
    """An absent subject matches any."""
    return not a.subject or not b.subject or _fold(a.subject) == _fold(b.subject)


def overlap(a: Intent, b: Intent) -> bool:
    apart = a.span is not None and b.span is not None and (a.span[1] <= b.span[0] or b.span[1] <= a.span[0])
    return same_kind(a, b) and same_subject(a, b) and not apart


def covered(intent: Intent, effects: Iterable[Claim]) -> bool:
    """Whether the effects together leave no part of the intent's slot open."""
    holders = [c for c in effects if overlap(intent, c.intent)]
    return bool(holders) and (intent.span is None or not free(intent.span, holders))

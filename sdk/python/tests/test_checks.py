import asyncio
import inspect
import time
from types import SimpleNamespace

import pytest

from intentledger import Declined, Finding, Invalid, checks


@pytest.fixture(params=["blocking", "async"])
def answering(request):
    """Makes a provider's function, of either kind, that returns or raises what it is given."""

    def make(answer):
        def blocking(_):
            if isinstance(answer, BaseException):
                raise answer
            return answer

        async def awaiting(claim):
            return blocking(claim)

        return blocking if request.param == "blocking" else awaiting

    return make


def found(check, age=0):
    result = check(SimpleNamespace(claimed_at=time.time() - age))
    return asyncio.run(result) if inspect.isawaitable(result) else result


@pytest.mark.parametrize(("kind", "miss"), [(checks.fencing, "barred"), (checks.lookup, "absent")])
def test_only_none_is_a_miss(answering, kind, miss):
    assert found(kind(answering("receipt"))) == Finding("exists", "receipt")
    assert found(kind(answering(None))) == Finding(miss)
    assert found(kind(answering(checks.Throttled()))) == Finding("throttled")
    with pytest.raises(Invalid):
        found(kind(answering([])))
    with pytest.raises(TimeoutError):
        found(kind(answering(TimeoutError())))


def test_a_repeat_answers_while_the_key_lives(answering):
    def outcome(repeat, search=None):
        return found(checks.idempotent(answering(repeat), key_life=100, search=answering(search)), age=70)

    assert outcome("receipt") == Finding("exists", "receipt")
    assert outcome(Declined()) == Finding("barred")
    assert outcome(checks.Throttled()) == Finding("throttled")
    assert outcome(OSError(), search="receipt") == Finding("exists", "receipt")
    assert outcome(OSError()) == Finding("unknown")


@pytest.mark.parametrize("age", [76, 101, -26])
def test_nothing_is_repeated_near_the_end_of_the_key(answering, age):
    repeat = answering("a second effect")
    assert found(checks.idempotent(repeat, key_life=100), age) == Finding("unknown")
    assert found(checks.idempotent(repeat, key_life=100, search=answering(None)), age) == Finding("unknown")
    assert found(checks.idempotent(repeat, key_life=100, search=answering("first")), age) == Finding("exists", "first")

"""Attributes that are worked out at first use."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

__all__ = ["lazy"]


class _Lazy:
    """A `cached_property` with no lock, on which threads would queue. Threads that race all get the first value."""

    def __init__(self, compute: Callable[[Any], Any]) -> None:
        self._compute, self.__doc__ = compute, compute.__doc__

    def __get__(self, instance: Any, _owner: object = None) -> Any:
        if instance is None:
            return self
        return vars(instance).setdefault(self._compute.__name__, self._compute(instance))


if TYPE_CHECKING:
    from functools import cached_property as lazy
else:
    lazy = _Lazy

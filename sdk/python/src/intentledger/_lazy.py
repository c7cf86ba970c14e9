"""Attributes that are worked out at first use."""

from collections.abc import Callable
from typing import TYPE_CHECKING, Any

__all__ = ["lazy"]


class _Lazy:
    """As `cached_property` is from Python 3.12 on. Before, all instances share one lock, on which threads queue."""

    def __init__(self, compute: Callable[[Any], Any]) -> None:
        self._compute, self.__doc__ = compute, compute.__doc__

    def __get__(self, instance: Any, _owner: object = None) -> Any:
        if instance is None:
            return self
        value = self._compute(instance)
        setattr(instance, self._compute.__name__, value)
        return value


if TYPE_CHECKING:
    from functools import cached_property as lazy
else:
    lazy = _Lazy

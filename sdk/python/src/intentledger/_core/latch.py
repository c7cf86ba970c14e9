"""Tells other threads why something has ended."""

import logging
from collections.abc import Callable
from contextlib import suppress


class Latch:
    """As a Future that is set once, but with no lock: a signal handler that raises could leave that held."""

    def __init__(self) -> None:
        self.cause: Exception | None = None
        self._listeners: list[Callable[[Exception], object]] = []

    def set(self, cause: Exception) -> None:
        self.cause = cause
        with suppress(IndexError):
            while True:
                listener = self._listeners.pop(0)
                try:
                    listener(cause)
                except Exception:
                    logging.getLogger("intentledger").exception("intentledger: an on_cancel function failed")

    def listen(self, listener: Callable[[Exception], object]) -> None:
        """It runs once: on the thread that sets the latch, or here if that has happened."""
        self._listeners.append(listener)
        if self.cause is not None:
            try:
                self._listeners.remove(listener)
            except ValueError:  # The other thread has taken it.
                return
            listener(self.cause)

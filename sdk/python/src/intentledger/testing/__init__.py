"""Tests that an agent's names keep a retry from booking twice. docs/testing.md is the guide."""

from ._fake import FakeProvider
from ._local import LocalLedger
from ._process import Point

__all__ = ["FakeProvider", "LocalLedger", "Point"]

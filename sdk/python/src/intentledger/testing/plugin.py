"""For pytest. In a conftest.py: `pytest_plugins = ["intentledger.testing.plugin"]`."""

from collections.abc import Iterator

import pytest

from ._local import LocalLedger


@pytest.fixture
def local_ledger() -> Iterator[LocalLedger]:
    """An empty ledger for one test, since a task's name can be used only once."""
    with LocalLedger() as local:
        yield local

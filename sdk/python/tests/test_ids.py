import itertools

import pytest

from intentledger._core import ids


@pytest.mark.parametrize("differs", ["os.getpid", "time.time_ns"])
def test_a_fork_and_a_restored_snapshot_get_other_ids(monkeypatch, differs):
    def first_id(value):
        with monkeypatch.context() as patch:
            patch.setattr(ids, "_numbers", itertools.count())
            for name in ("os", "time"):
                patch.setattr(ids, name, type(name, (), {"getpid": lambda: 1, "time_ns": lambda: 1}))
            module, function = differs.split(".")
            patch.setattr(getattr(ids, module), function, lambda: value)
            return ids.new_id()

    assert first_id(1) != first_id(2)

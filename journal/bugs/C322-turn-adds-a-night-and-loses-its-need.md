# C322: a turn's addition takes away its own need

Status: open.

A tester (a model) found it in b9761348. A turn adds a night, and pays for the room by its token. It passes, the night is added, and the charge is UNMET. That breaks the promise C122.

**Cause.** `turn.go:260` knows only amendments that state no purpose.

Test: `test/finds/core/turn_adds_a_night_and_loses_its_need.py`.

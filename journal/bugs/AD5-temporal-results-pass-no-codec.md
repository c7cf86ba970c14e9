# AD5: Temporal's results are stored before the codec

Status: fixed.

Found by reading. A worker encrypted its payloads, but the ledger held each activity's result in the clear.

**Fix.** The result passes through the worker's codec first. Requests, receipts and decisions do not, because checks and people read them.

Tests: sdk/python/tests/test_temporal_results.py.

# P3: a set in a Pydantic argument makes an identical retry differ

Status: fixed.

An independent tester (a model) found it in d979f05. A retry in a new process swapped its room for the same one.

A request held `model_dump(mode="json")`, which lists a set in the order of the process's hashes. It also drops a subclass's fields (W2), masks secrets (P4),
and fails on bytes that are not text (P13). `_pydantic.py` now walks the model beside that JSON, and mends those four things. A model with none of them is stored
byte for byte as before. Pydantic's `serialize_as_any` was not used, since it would have left the sets and secrets, and may respell what is stored.

Tests: `sdk/python/tests/test_values.py`, which also compares generated calls. It costs one walk of each model.
A request that 0.2.0 stored with a set in another order, or without a subclass's fields, differs once from its retry under the new SDK.

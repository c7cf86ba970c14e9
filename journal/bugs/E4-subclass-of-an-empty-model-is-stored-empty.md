# E4: a subclass of a model with no fields is stored as {}

Status: fixed.

A tester (a model) found it in 0.3.0. A retry with another card was handed the first receipt, and a check sent no card.

The test for a value that Pydantic has cut to its declared class passed over bases with no fields, and over extra fields. It now counts both.

Test: `test_a_subclass_is_stored_whole_whatever_its_base_lacks` in `sdk/python/tests/test_values.py`.

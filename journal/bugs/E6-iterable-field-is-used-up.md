# E6: storing a request uses up an Iterable field

Status: fixed.

A tester (a model) found it in 0.3.0. The tool booked for nobody, and the ledger committed two guests.

Pydantic keeps such a field as an iterator, which a dump reads to its end. A request with one is now refused before anything is read.

Test: `test_an_iterator_is_refused_and_not_used_up` in `sdk/python/tests/test_values.py`.

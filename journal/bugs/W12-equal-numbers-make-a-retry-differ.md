# W12: 300 and 300.0 make a retry differ

Status: fixed.

An independent tester (a model) found it in d979f05. The retry swapped its room for the same one, at a fee.

The ledger compared requests as bytes. Respelling numbers in the SDK would have broken the retry of every stored `300.0`, and shown a check an `int` where the
tool had a `float`. So the ledger now compares two JSON objects or arrays by value, with exact numbers. That also covers the order of keys and the escapes, in which the three
SDKs differ. A text that could be read in two ways, with a repeated name or half a character, is still compared as bytes.

Tests: `internal/server/ledger/same_json_test.go`, with generated spellings, and `test_a_retry_that_spells_a_number_otherwise_repeats_its_call`.
It costs a parse of both requests when their bytes differ. Requests over 64 KiB are not parsed, so the bug remains for those.

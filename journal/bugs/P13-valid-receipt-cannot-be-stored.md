# P13: a valid receipt cannot be stored

Status: fixed.

An independent tester (a model) found it in d979f05. A PDF in a model's `bytes`, or half an emoji, left a booking waiting for a person.

Pydantic's JSON takes bytes for UTF-8; see [P3](P3-set-in-a-model-makes-a-retry-differ.md). A model's bytes now come back as bytes. Half a character is
written as its JSON escape, as JavaScript writes it.

Tests: `test_a_receipts_bytes_come_back_as_bytes` and `test_half_an_emoji_comes_back_as_it_was`. Code that read such a field as `str` now gets `bytes`, as the manual says.

# D1: a history whose keys were reordered loses its pause

Status: fixed.

An independent tester (a model) found it in d979f05, with a store that orders JSON keys as a `jsonb` column does. The resumed run
charged for a cancelled room. From 4eab22e a pause that is not on record sends nothing, so the same store had every approval refused.

A pause was known by a hash of its arguments' text. The hash is now taken of their value, with keys sorted and `300.0` read as `300`.
Other rewriting, such as redaction, still loses the pause, and the model must then ask again.

Test: `test_a_pause_is_found_though_its_store_has_reordered_the_arguments` in `sdk/python/tests/test_pydantic_ai.py`. It costs nothing measurable.

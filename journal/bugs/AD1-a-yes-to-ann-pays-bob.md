# AD1: a yes to Ann pays Bob

Status: fixed.

A model tester found it. A guard asked about paying Ann 300. The run with the yes paid Bob 300.

**Cause.** A guard's question left out the request.

**Fix.** [A yes names its call](../named-answers.md), request included.

Tests: `test_a_yes_to_one_payee_pays_no_other` in sdk/python/tests/test_named_answers.py, and `test_a_yes_to_one_hotel_books_no_other_at_its_price` in test_ask.py.

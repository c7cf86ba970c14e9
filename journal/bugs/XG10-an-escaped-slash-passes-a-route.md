# XG10: an escaped slash passes a protected route

Status: fixed.

A model tester sent `POST /orders/5%2Frefunds` three times, with `POST /orders/{id}` under `pass`. A WSGI server made three refunds.

**Cause.** The gateway kept `%2F` inside a segment, and many servers decode it before they route.

**Fix.** A path is also read as the most lenient server would, and is refused if that leads to another route or a cancel. So are a `HEAD` of a `GET` that acts, `_method` in a body, and a form's or query's name in another case.

**Test.** `TestNoSpellingOfAProtectedRequestPasses`.

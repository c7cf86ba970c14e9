# P31: a refusal shows a secret with an unusual name

Status: open.

It is what the fix of [J34](J34-refusals-quote-other-requests.md) leaves, as its author (a model) saw. Advice quotes the start of a request, and masks only card numbers and fields with well-known names.

Nothing was built. `"door_code": "4711"` cannot be told from `"room": "4711"`, and a long random string may be the booking's reference, which the model needs. What is left to try is a setting that names a provider's secret fields, which is a new feature.

Test: `test/known/run.py P31`.

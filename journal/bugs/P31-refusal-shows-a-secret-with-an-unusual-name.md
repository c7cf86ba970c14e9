# P31: a refusal shows a secret with an unusual name

Status: open.

It is what the fix of [J34](J34-refusals-quote-other-requests.md) leaves, as its author (a model) saw. Advice quotes the start of a request, and masks only card numbers and fields with well-known names.

**Tried.** The mask now also covers names with a secret word anywhere in them, more names (`door_code` among them), query and form fields, JSON inside a string,
and bearer tokens, JSON Web Tokens and Stripe keys under any name. `TestSecretsInAPayloadAreNotShown` has each. The script passed then, so it now uses a name that no list would have.

**No rule can cover the rest.** `"magic_words": "open sesame"` cannot be told from `"hotel": "Harbour Inn"`, and a long random string may be the booking's reference, which the model needs.
That takes a setting that names a provider's secret fields, which is a new feature.

Test: `test/known/run.py P31`.

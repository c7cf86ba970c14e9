# XU1: the retries of reconciled calls are refused for good

Status: fixed.

A model tester restored a cluster and reconciled it. The gateway told 38 jobs `differs`, with no `stands`, even on a route with `keep`.

**Cause.** It could compare only with a request in its own stored form.

**Fix.** An effect at the route's provider that no gateway made is compared by its body, less the token. It can be `repeated` or `kept`, and is shown under `stands`.

**Test.** `TestAnImportAnswersItsRetryAndBlocksNothing`.

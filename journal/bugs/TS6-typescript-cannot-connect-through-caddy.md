# TS6: TypeScript cannot connect through Caddy

Status: fixed.

A tester (a model) found it in 0.6.0, behind Caddy 2.11 and behind HAProxy with `alpn h2`.

**Cause.** Those speak HTTP/2 to the node, cannot pass an `Upgrade` header on, and answer 502. The SDK took 502 for a dead node, and dialled for ever.

**Fix.** After 502, 503, 504 or a hang-up the SDK asks for the routes again. If the node answers, it goes on with plain calls, and tries the upgrade again each minute.
Without the second question, a node that died at that instant would pass for a proxy.

**Test.** "a proxy that answers 502" and "hangs up" in `sdk/typescript/test/silent.test.ts`.

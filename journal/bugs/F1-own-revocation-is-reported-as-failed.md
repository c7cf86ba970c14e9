# F1: a key that revokes itself is told that the command failed

Status: fixed.

A developer (a model) found it in 2a04018, when the script of [A5](A5-last-two-operators-revoked-at-once.md) ran on a busy machine. The manual's set-up revokes the first key
with the first key. With a slow disk or a frozen node, `key revoke` exited with 1 as "unauthenticated", and did not name the nodes that might still honour the key.

A revocation is answered once the nodes have stored it, and a node ends a revoked key's waiting calls within 250 ms. That included this call.

The call that revokes its own key is now left to end. The key's other calls end as before. It costs nothing.

Test: `TestKeyThatRevokesItselfGetsItsAnswer` in `internal/server/frontend`.

# PY2: a proxy that speaks HTTP/2 fails the upgrade

Status: fixed.

A tester (a model) found it in 0.6.0. Caddy answers the upgrade with 502, and the SDK took that for a dead node, though a plain call had just passed.

**Fix.** Any answer but 101 means that each request is a call of its own. The node cannot help, since Caddy's transport refuses the header before it sends anything.

Test: `test_a_proxy_that_fails_the_upgrade_still_carries_a_step`.

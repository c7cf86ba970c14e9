# GT4: an upgraded stream departs from the rules of TLS and HTTP

Status: fixed.

A tester (a model) found both in 0.6.0. A node closed an upgraded TLS stream without `close_notify`, which strict clients report as an attack, and it answered an HTTP/1.0 upgrade with 101.

**Fix.** The alert follows the stream's last message. An upgrade in HTTP/1.0 is ignored.

The Go SDK also could not connect through a proxy that passes no upgrades, unless it was given a unary transport. After any answer but 101, its next connection to that address now makes unary calls.
No node can help there: Caddy refuses the header before it forwards the request.

Tests: `TestAnUpgradedStreamEndsWithCloseNotify`, `TestAnUpgradeIsIgnoredInHTTP10` and `aProxyThatPassesNoUpgradeIsUsedWithUnaryCalls`.

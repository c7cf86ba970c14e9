# XG3: a healthy HTTP/2 API loses mail

Status: fixed.

A model tester sent 12,000 mails to an API behind nginx with its default settings. 16 never arrived, and were answered 200 `assumed`.

**Cause.** nginx ends an HTTP/2 connection after 1,000 requests, and ignores those that cross its GOAWAY. The transport took them for sent.

**Fix.** `sendonce` speaks only HTTP/1.1. See [one call's trouble](../one-calls-trouble.md).

**Test.** `TestEveryMailReachesAnAPIBehindNginxOnce`, and `TestCallsShareNoConnectionAtAServerThatOffersHTTP2`.

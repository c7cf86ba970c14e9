# XS1: requests that cross a GOAWAY are put in doubt

Status: fixed.

A model tester found it by reading RFC 9113 beside the code. With a round trip of 20 ms, 19 and 21 of 2,500 mails were lost.

**Cause.** That of [XG3](XG3-a-healthy-http2-api-loses-mail.md).

**Fix.** The same.

**Test.** `TestNoConnectionIsSharedAtAServerThatOffersHTTP2`.

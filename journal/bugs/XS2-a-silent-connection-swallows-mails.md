# XS2: a silent connection swallows mails

Status: fixed.

A model tester let one HTTP/2 connection fall silent while the API took new ones. 128 mails went into it over 13 s, and were assumed.

**Cause.** A timeout ends only its own stream, so the connection stayed in use.

**Fix.** Over HTTP/1.1 a timeout closes its connection. The same run now loses one mail, which did leave on that connection.

**Test.** `TestCallsShareNoConnectionAtAServerThatOffersHTTP2`.

# XG9: another account's request is told `repeated`

Status: fixed.

A model tester sent one body with two tenants' headers on a route with no check. The second was not sent, and got the first's answer.

**Cause.** Headers that were passed on and not stored were not compared.

**Fix.** Their names and 32 bits of a digest are stored and compared, apart from `pass_headers` and the usual ones that change with each try. A rotated token now makes a retry `differs`: the gateway cannot tell it from another account's.

**Test.** `TestAnotherAccountsRequestIsNoRepeat`.

# CI4: three clocks that disagree stop payments for good

Status: fixed.

CI found it, in the simulator's seeds 9000000409 and 17000000083. After a restart with no two clocks alike, every claim that asked an account for money stayed `unavailable`, against promise 5.

**Cause.** Since O519's fix no clock confirms itself, so the doubt never ended. CI3 let upkeep go by the middle clock, but accounts still compared that with the latest.

**Fix.** Once every neighbour is heard, among three clocks or more, accounts go by the middle one, as they do on nodes that have not restarted. With two clocks, or a neighbour unheard, they still refuse. Keys still expire by the latest.

**Cost.** If most clocks are wrong, the middle one may be too. Money then counts in that clock's period, which may have room though the true one is full.

**Tests.** `TestAccountsGoByTheMiddleClockOnlyOnceAllAreHeard`, and the two seeds.

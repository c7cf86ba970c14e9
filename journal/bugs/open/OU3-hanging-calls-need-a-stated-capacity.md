# OU3: only memory bounds the hanging calls of a provider with no stated capacity

Status: open.

A model split it from [OU1](OU1-slow-calls-begin-no-outage.md). With no `capacity`, calls that hang or queue are granted until the nodes' memory is tight. On nodes of 800 MiB that was 32,000, which all fell in doubt together.

**Cause.** The ledger cannot tell a queue from a provider whose calls are always slow.

**No fix has been tried.** It could pause a provider whose calls take ten times their usual time. That would not help one that is over its capacity from the start.

**Test.** `TestKnownOU3CallsThatHangPauseAProviderWithNoStatedCapacity`.

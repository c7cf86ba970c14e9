# O605: deadlines run while three clocks refuse a key

Status: fixed.

A model tester found it. The cluster restarts with one clock a month fast, and another 8 s fast. Every node refuses a key that has a week left, and deadlines cancel the trips that its workers cannot pay.

**Cause.** Since CI3's fix, time counts by the middle clock in a doubt that lasts. Keys still expire by the latest.

**Fix.** No time counts while an agent's or operator's key has expired by the latest clock, but not by the one that periods go by. The other option was to take keys by the middle clock, which could admit one that has expired.

**Cost.** Retention waits too, until a clock is set, or the key is revoked or has expired by the middle clock.

**Tests.** `TestAPeriodStandsStillWhileClocksDisagreeWhetherAKeyHasExpired` failed without the fix. The script is `test/finds/operator/deadlines_run_while_three_clocks_refuse_a_key.py`.

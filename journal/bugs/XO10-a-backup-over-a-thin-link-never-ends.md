# XO10: a backup over a thin link never ends

Status: fixed.

A model tester backed up 78 MB over 5 Mbit/s. It sent 163 MB in 261 s, and finished no partition.

**Cause.** Each request was ended after a minute, and several parts of 8 MiB shared the link.

**Fix.** A request is ended when no byte of it has moved for that long.

**Test.** `TestARequestIsGivenUpOnlyWhenItStandsStill`.

# XG17: large answers have no bound

Status: fixed.

A model tester had 40 answers of 15 MB come at once, which took 2.6 GiB.

**Cause.** Only requests took room. Each answer was copied and decoded several times, and the collector let the heap grow sevenfold.

**Fix.** An answer takes room before it is read, and is shortened without being decoded. A ballast of 32 MiB replaces the collector's setting.

**Test.** `TestAnAnswerIsReadOnlyIfThereIsRoom`.

# U206: one turn overruns memory

Status: fixed.

An independent tester (a model) found it in b9761348. Turns of 35 KB took a node to twice its `--memory`.

**Cause.** Each of 256 calls showed 1,000 needs, and read their payloads too. **Fix.** A turn may need 10,000 effects, and its reads and visits are bounded.

**Test.** `TestATurnMayNeedAsMuchAsItsLimitAndNoMore`.

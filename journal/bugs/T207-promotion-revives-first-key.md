# T207: a promotion revives a revoked first key

Status: fixed.

A tester (a model) found it in 0.7.0. The first key was revoked while `follow` was stopped, and worked at the promoted standby.

**Cause.** A promotion suspended the stored keys, and a first key was stored only once revoked.

**Fix.** It stores the first keys as suspended. A node honours a stored first key only if that is its own, or else a confirmed one would outlive `certs --new-first-key`.

**Test.** `TestAPromotionSuspendsTheFirstKey`.

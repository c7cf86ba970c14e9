# C318: a claim id is granted with other terms

Status: fixed.

A tester (a model) found it in b9761348. A granted `claim_id` comes back as exclusive and with a full account. It is told "granted", though another task holds the nights. That breaks the promise C20.

**Cause.** `reusesID` in `claim.go` compares neither accounts nor `exclusive`.

Test: `test/finds/core/reused_claim_id_is_granted_other_terms.py`.

**Fix.** A repeat that names an account or an exclusive slot which its grant lacks is CONFLICT.

**Test.** `TestAClaimIDCannotGainAccountsOrAnExclusiveSlot`.

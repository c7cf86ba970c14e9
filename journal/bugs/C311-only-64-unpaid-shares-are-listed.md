# C311: only 64 unpaid charges are listed

Status: open.

A tester (a model) found it in b9761348. 100 shares of a hall are refunded when it ends, and it is booked again. Only 64 are ever listed as UNPAID. That breaks the promise C108.

**Cause.** `listing.go:153` takes the first 64 dependents, and no upkeep does the rest.

Test: `test/finds/core/only_64_unpaid_shares_are_listed.py`.

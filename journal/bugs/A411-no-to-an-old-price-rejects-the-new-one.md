# A411: a no to an old price also rejects the question about the new one

Status: fixed.

A model tester found it. An agent asks to pay 900. The room is swapped, and a fresh run asks to pay 300. After a no to the first, the yes to the second is told that a person said no. That breaks K91, K92. 0.7.0 does not have it.

**Cause.** `rejectCopies` in `ledger/approval.go` compares the tool and its arguments, but not the stored amounts.

**Fix.** A no holds only for copies with the same terms.

Test: `test/finds/new-approvals/no_to_an_old_price_rejects_the_new_one.py`.

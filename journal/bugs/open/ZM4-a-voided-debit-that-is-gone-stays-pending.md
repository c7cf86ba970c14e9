# ZM4: a voided debit that its provider forgets stays pending

Status: open.

A model tester voided a pending debit through the gateway, at a bank that then deletes its record. It was checked again and again, and its task cannot be erased until a person settles it. 0.9.0 stops checking.

**Cause.** [YC9](../YC9-a-refunded-pending-charge-fails-unlisted.md)'s fix checks a cancelled charge until it is final or has ended, and a miss shows neither.

**The fix stays,** since the old bug was wrong money that nothing listed. A route can give the miss under `ended`. No cure has been tried.

**Test.** `test/finds/gateway/gateways_voided_debit_waits_for_a_person.py --gone`.

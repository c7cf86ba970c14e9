# O314: troubled list is clean during a hold

Status: fixed.

A tester (a model) found it. In a hold, imports put a card over its limit and two tasks in one exclusive slot. `account list --troubled` says that all is well, and exits with 0.

**Cause.** Accounts are counted again only at the release. `account show` and `account slots` say so, but this list does not.

**Fix.** The list says that accounts are yet to be counted, and the command exits with 1.

**Test.** `TestAHeldLedgerDoesNotSayThatNoAccountIsTroubled`.

Script: `test/finds/operator/troubled_list_is_clean_during_a_hold.py`.

# O314: troubled list is clean during a hold

Status: open.

A tester (a model) found it. In a hold, imports put a card over its limit and two tasks in one exclusive slot. `account list --troubled` says that all is well, and exits with 0.

**Cause.** Accounts are counted again only at the release. `account show` and `account slots` say so, but this list does not.

Script: `test/finds/operator/troubled_list_is_clean_during_a_hold.py`.

# XW5: a kept effect counts as asked for again

Status: fixed. Found by a model tester, in a browser.

A retry asks for another hotel, and is handed the first by `keep`. The list says "A retry asked for it again".

**Cause.** The ledger went by whether an effect was handed over, and not by what was asked for.

**Fix.** Such a call is noted with those that asked for something else, which is what the API already defined.

**Test.** That of [XW1](XW1-a-resume-counts-as-a-prevented-duplicate.md).

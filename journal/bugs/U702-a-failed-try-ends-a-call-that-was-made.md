# U702: a failed try ends a call that was made

Status: fixed.

A model tester found it on real nodes. A charge in doubt had a failed try on one statement, and a good try with the same token on the next. The first ended the claim, and the retry charged again. It came with the fix of O714.

**Cause.** That fix took one statement to have every try.

**Fix.** A call in doubt is ended only if another token has its sale (see U707), or its slot. The lost history granted that only once the first call was over.

**Test.** U702 in `verdicts.txt`, and `test/finds/new-limits/failed_try_ends_a_call_that_was_made.py`.

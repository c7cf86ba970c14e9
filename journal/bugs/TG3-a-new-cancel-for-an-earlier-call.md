# TG3: a route's new cancel missed an earlier call's effect

Status: fixed. No release had it.

This is [GW2](GW2-a-new-check-repeats-a-call-with-no-token.md) for cancels and headers. A route gained a cancel by token, whose 404 then counted as cancelled for a call that had gone with none.
Or a call had passed on a header that chose its account, and the new cancel went to the default account.

**Fix.** A claim stores the names of the headers that it passed on. One rule, `canFind`, says whether a check or a cancel may be sent. A cancel also waits until the cluster has the file's providers.

**Test.** `TestANewCancelKeepsWhatItCouldNotName`. `TestANewCheckDoesNotSearchWithoutAHeaderOfTheCall` was first run with the fix.

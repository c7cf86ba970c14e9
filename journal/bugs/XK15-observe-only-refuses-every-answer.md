# XK15: in observe-only mode the hooks refuse every answer

Status: fixed. Found by a model, while it tested the fix of [XK7](XK7-resumed-hooks-book-a-second-room.md).

With `observe_only`, a yes or a no to a question of the hooks is `Stale`, so an approved call is never made.

**Cause.** That mode stores no pause, and the hooks looked for one.

**Fix.** In that mode they take the question as it is given.

**Tests.** `test_observe_only_mode_takes_an_answer`, and "observe-only mode makes an approved call" in `converse.test.ts`.

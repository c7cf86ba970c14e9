# LE7: a scenario repeats an attempt that a hold has fenced

Status: fixed.

After a restore, a scenario released the hold and began an attempt. A late replica brought a second hold just then, which fenced that attempt. The scenario repeated the same Begin for 90 s, and was rightly told FENCED each time.

**Fix.** It takes a new attempt, as a worker would, but only if it had sent the old one before a hold that it has just released. A second reader, a model, found the first version too lenient without that condition. The server is unchanged.

**Test.** `TestCopiesFromAnyStepOfAMoveNeedNoVouch` failed in the case "switched, and the move is undone".

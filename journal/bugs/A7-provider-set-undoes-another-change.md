# A7: `provider set` undoes another command's change

Status: fixed.

An independent tester (a model) ran two `provider set` commands at once, with different flags. Both exited with 0, and one change was gone.

**Cause.** The command writes back all that it read, and `version` guards only a weakening.

**Fix.** A request may carry `if_version`, which the directory judges in its log. The command then reads and edits again. Making `version` itself binding
would not do: that refusal applies its stricter half, for a worker's sake, and would still undo the other change.

**Tests.** `TestSetKeepsAChangeThatLandsBetweenItsReadAndItsWrite`, `TestAnEditOfSettingsThatHaveChangedLeavesNoTrace`.

**Cost.** One field. A leader of the last release ignores it, and behaves as before.

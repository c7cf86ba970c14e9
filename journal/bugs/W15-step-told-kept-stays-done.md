# W15: step told kept stays done

Status: fixed.

An independent tester (a model) found it in d979f05. A step that was once told KEPT stayed done after another step amended its room.

**Cause.** The effect still named that step as its canceller, so the step was taken to have done without it.

**Fix.** Since 4eab22e the commit of an amendment clears its base's canceller, in `succession.go`.

**Test.** The last case of `undone.txt`, which fails without that line.

# G15: a day of verdicts cannot be read

Status: fixed.

An independent tester (a model) found it in d979f05. `task standing` gave no totals of a day's verdicts while more were arriving.

**Cause.** The day's verdicts were effects of one task, which changed during every read of its pages.

**Fix.** That task went in 4eab22e, and no SDK writes it. Each client counts its own verdicts, and logs those that are not `granted`. So there is nothing left to show. [A14](A14-standing-fails-on-an-unchanged-task.md) was another fault.

Test: `test/conformance/scenarios/observe_only.txt` reads the counts.

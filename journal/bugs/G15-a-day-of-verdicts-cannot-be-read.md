# G15: a day of verdicts cannot be read

Status: open.

An independent tester (a model) found it in d979f05. `task standing` gave no totals of a day's verdicts while more were arriving.

The tester's script gives no verdict on 4eab22e, whose verdicts have other names. The cause is probably that of [A14](A14-standing-fails-on-an-unchanged-task.md), whose test stands for it.

# N2: stuck moves stop all repair

Status: open.

An independent tester (a model) found it in d979f05. Partitions with no majority keep others from being rebuilt.

The cause, as the tester read it there: moves that cannot end keep their places. No fix has been tried yet.

Test: `test/known/run.py N2`.

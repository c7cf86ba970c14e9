# V11: claims names the wrong namespace

Status: open.

An independent tester (a model) found it in d979f05. Without the directory, `claims` names the wrong namespace.

The cause, as the tester read it there: a key whose `ListKeys` fails is taken for one of `*`. No fix has been tried yet.

Test: `test/known/run.py V11`.

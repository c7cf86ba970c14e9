# W13: single requirement is ignored

Status: open.

An independent tester (a model) found it in d979f05. In JavaScript, `requires` that is one intent and not a list is ignored.

The cause, as the tester read it there: `Array.from` of an object is empty. No fix has been tried yet.

Test: `test/known/run.py W13`.

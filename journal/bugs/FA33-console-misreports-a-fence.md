# FA33: console misreports a fence

Status: fixed.

An independent tester (a model) found it in d979f05. The console called a late fence a success, and put its own settling down to someone else.

The page did not read the answer. It now does.

Test: `test/console/honest.test.js`.

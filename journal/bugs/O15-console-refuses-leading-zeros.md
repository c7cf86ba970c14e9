# O15: the console refuses an amount that begins with a zero

Status: fixed.

An independent tester (a model) typed `0012`, and got a parser's error with the advice to send it again.

**Cause.** The digits were sent as typed, and no number in JSON begins with a zero.

**Fix.** The dialog sends the number that they make.

**Test.** "an amount may begin with zeros" in `test/console/moved.test.js`.

# O4: the task page counts a room twice once its late amendment is written off

Status: fixed.

An independent tester (a model) had a room of 30,000 amended to 40,000 by a call that landed after it was barred. The page said that 70,000 was spent.

**Cause.** An amendment's amount is the new total. Its base stops counting only when it is committed, and this one never was. One in doubt was counted whole as well.

**Fix.** An amendment that was never committed counts for its difference from its base, as in the budget.

**Test.** "a late amendment" in `test/console/trips.test.js`.

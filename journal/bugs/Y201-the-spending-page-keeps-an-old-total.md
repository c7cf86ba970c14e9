# Y201: the spending page keeps an old total

Status: fixed.

A model tester found it. On Spending, add up a provider: 30,000. Book 5,000 more, press "Add up" again, and download both files. The page and the totals say 30,000, and the entries 35,000. `apply()` in `spending.js` sets an unchanged hash. With no Until, the two files also end at different times.

**What is right.** 35,000 everywhere, with one end time.

**Fix.** The button draws the page anew even if its address stays. A period ends at the cluster's present time at the latest, and both files use that end. Entries that no longer match the totals are not saved.

**Test.** `test/console/figures.test.js`, in a browser.

# TS2: the console settles claims that its filter does not show

Status: fixed.

A tester (a model) found it in 0.6.0. With `ferry` typed as the provider, "Settle all that match" offered 501 claims where 100 matched. Ticks were dropped on the next page, and a filter by age showed the count of all.

**Cause.** The button read the filter from the address, and the ticks from the page. `ListWaiting` counted claims of any age.

**Fix.** The button reads the fields as they are typed, and the dialog names the filter. Ticks are kept across pages, and counted. `ListWaiting` also gives `younger`.

**Test.** "many claims" in `test/console/people.test.js`.

# Y211: some of the console's texts mislead

Status: fixed.

A model tester found it. With two nodes down, Accounts says "No such account is set". A settle's notice still says FOUND after the claim has committed. 200 dollars show as "20,000 usd" in the settle dialog. `HX44719` does not find `HX-44719`, and the page gives no hint.

**What is right.** True and plain words.

**Fix.** Accounts are called unset only if every partition has answered. A notice says what a claim became, and when. Every page and the settle dialog name the unit. A search that finds nothing says that a reference needs its hyphens.

**Test.** `test/console/figures.test.js`, in a browser.

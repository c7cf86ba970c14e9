# Y211: some of the console's texts mislead

Status: open. No fix has been tried.

A model tester found it. With two nodes down, Accounts says "No such account is set". A settle's notice still says FOUND after the claim has committed. 200 dollars show as "20,000 usd" in the settle dialog. `HX44719` does not find `HX-44719`, and the page gives no hint.

**What is right.** True and plain words.

It has no test yet.

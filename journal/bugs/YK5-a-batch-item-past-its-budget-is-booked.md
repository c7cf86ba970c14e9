# YK5: a batch item past its budget is booked

Status: fixed.

A model tester found it. A Python batch's first item was refused its price, and the tool said so. Its check then booked it: 1,100 on a budget of 700. In TypeScript and Go all other items failed with it.

**Cause.** Only a refusal that came with the item's own token counted as a sign that it was not sent. TypeScript sealed the whole batch if no token had been read yet.

**Fix.** An item whose tool was told of its refused price, and never got its token, is declined alone.

**Test.** `test_no_check_buys_a_batchs_first_item_once_its_price_was_refused`, `TestAnItemThatFailsWithItsRefusedPriceLeavesTheOthersToGoOn`, and TypeScript's "a batch goes on if its first item passes its budget".

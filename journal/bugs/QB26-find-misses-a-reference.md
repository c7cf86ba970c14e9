# QB26: `find` misses a reference that a receipt has

Status: fixed.

`order_44711` was not found, though `44711` was. The query was put in capitals, so ORDER became a reference, which the receipt lacked.
And a reference after a newline or a tab was not found, since JSON's escape made it `n44701`.

**Fix.** Only a query's references with a digit must all be the receipt's. With none, any one of its words will do. A receipt with a backslash is read both as it is and without its escapes.

Test: `TestAReferenceIsFoundAsAPersonWouldQuoteIt`.

# QB16: an addition that names only its new night frees the nights before it

Status: fixed. It was never released.

An `add` with `of` moved its sale to its own intent. So on a stay of nights 1 to 3, an addition for night 4 left the sale with only night 4, and the first three could be booked twice.
Breakfast for night 2, or a surcharge under another subject, did the same.

**Fix.** Such an addition is CONFLICT, with advice, unless its intent includes all of the sale's slot. A call that does shorten or move its sale says so with `releases_rest`.

| Option | Why not |
| --- | --- |
| Keep both spans | A sale has one span. Night 9 on a stay of 1 to 3 would take the nights between, and a stay that has moved would keep its old ones. |
| Judge by the amount's sign | A discount on night 2 is below 0 and frees nothing. A move to dearer nights is above 0 and frees them all. |

**Test.** `TestAnAdditionFreesNoNightUnlessItSaysSo`.

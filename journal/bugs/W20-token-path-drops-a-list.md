# W20: a token's path through a list drops the list

Status: fixed.

An independent tester (a model) found it in d979f05. With `"token": "items.0.ref"` an order was sent with no items.

Setting a path replaced whatever was not an object on the way. A file whose token is inside a list is now refused at the start: the agent chooses the items, so there
may be none to carry it. A call that has anything but an object on the token's path is refused before its claim.

Tests: `TestMistakesNameTheirKey` and `TestATokenNeverTakesThePlaceOfAnArgument`. No file that worked is refused, unless an object's key is a number.

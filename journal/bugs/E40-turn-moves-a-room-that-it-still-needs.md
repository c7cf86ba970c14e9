# E40: a turn moves a room that it still needs

Status: fixed.

A tester (a model) found it in 0.4.0. A turn passed whose first call amended a room to other nights. Its charge for the old nights was then UNMET, or its second amendment CONFLICT.

The dry run let an amended effect meet any need, and let it be amended twice. A call is now judged again without the effects that have moved out of its needs, and an effect has one successor.

Test: the last scenario of `turns.txt`.

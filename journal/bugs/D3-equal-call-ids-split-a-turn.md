# D3: equal call ids split a turn

Status: fixed.

An independent tester (a model) found it in d979f05. Two calls with one id were not one turn, so a charge went beside a refused room.

**Cause.** A turn's members were kept by id.

**Fix.** Since 4eab22e a turn is the list of its message's calls, and a call takes the first waiting member with its id and name.

**Test.** `test_calls_with_one_id_are_still_one_turn`, which fails if calls that share an id are left out of each other's turns.

# W22: required room goes before the finish

Status: fixed.

An independent tester (a model) found it in d979f05. A Python step finished though its required room had just been cancelled.

**Cause.** The SDK read what stood, and then sent its `Finish`.

**Fix.** Since 4eab22e the `Finish` carries `requires`, and the ledger judges both in one write.

**Tests.** `test_a_step_does_not_finish_if_its_required_room_goes_while_the_finish_is_on_its_way`, and `turns.txt`. Both fail if the ledger ignores `requires`.

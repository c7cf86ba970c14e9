# J9: a dropped cancellation may have been made

Status: fixed.

The project's own journal admitted it, and a model listed it. A worker cancels an effect and dies, and then no worker has a cancel function. The cancellation was dropped, and the effect
counted as kept though it was gone. A check cannot find that out, since it does not tell a cancelled effect from a standing one.

**Fix.** The leader's settlement says whether a worker that can cancel may have been handed the chore: the provider had one while the cancellation was under way, or the leader
took it over from another. Then the effect is listed as CANCEL_REFUSED. If word of the cancellation comes after all, it is LOST as before.

**Wrong guesses.** Listing every dropped cancellation depended on whether a poll or the cancel came first, and failed a released scenario. "Was handed out" alone has that race too, since a worker with no cancel
function is handed the chore as well.

Tests: `TestADroppedCancellationSaysWhetherAWorkerMayHaveMadeIt`, and `testdata/scenarios/no_cancel.txt`. It has not been staged on real nodes, where it takes over ten minutes.

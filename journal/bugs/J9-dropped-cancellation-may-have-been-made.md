# J9: a dropped cancellation may have been made

Status: open.

The project's own journal admitted it. A worker cancels an effect and dies, and then no worker has a cancel function. The cancellation is dropped, and the effect counts as
kept though it is gone. A check cannot find that out, since it does not tell a cancelled effect from a standing one.

A fix listed every dropped cancellation as CANCEL_REFUSED, and was undone. It also listed those that no worker ever had, depending on whether a poll or the cancel
came first, which failed a released conformance scenario. Only a leader's memory knows whether a chore was handed out. The next attempt should put that in the settlement.

It has not been staged on real nodes. A worker that has polled as able to cancel counts for ten minutes (`cancellersAwayFor`), which is all the time that `test/known` has.

# When the directory goes back

## The problem

`--restored` and `vouch` hold a partition, which then issues epochs above a floor. The directory had nothing of the kind. It went on from its old
state, and issued versions, plan numbers and member ids a second time. Nodes order copies by version, so they ignored its changes. Groups order
plans by number, so they reported moves as done that had never begun, and nodes erased replicas on that word.

## What we chose

**A generation is a jump of the version, and not a second number.** The version and every plan skip to the time in microseconds. Every comparison, in
envelopes, SDKs, backups and nodes of the last release, stays a comparison of one number, and the same disks put back twice get different ones.
A directory lists the runs of versions that it includes. A node takes a copy only if that includes its own, and otherwise sends both to the keepers.

**The cause travels as a hold's does.** The directory honours an owed hold by logging a recovery, so every way of going back that holds a partition starts a
generation. A copy that the leader's state does not include starts one too.

**Every merge is the cautious one.** Taking a newer copy whole would be exact, but after a silent rollback a copy can look newer and still lack changes.
So a revocation always wins, and so does the stricter setting. The price is that a deliberate weakening can be undone.

**Every plan is raised,** with its target unchanged. A group that works commits the new number at once, and so outranks a replica of the lost history that returns later.

**Only a group dismisses a replica.** An unlisted one is closed, and asks the listed members for their Configs. The same questions show when the directory is
wrong about a group, and the group is then listed where it is. That replaced the rule that a node must silence its replicas before it stored a directory without them.

## What the simulator found

The first version passed the four scripts. A random recovery at the end of a fifth of the seeds then showed these:

- `--restored` skipped no terms. A learner that held lost entries met new ones of the same index and term, and Raft joined the two logs: seed 952 panicked with
  "can't leave a non-joint config". Restores and vouches now skip to the time in microseconds, since a fixed step repeats when the lost history had a vouch of its own.
- Three old disks elected before their nodes had heard of a later move. A replica with the later Config could then never win, and its word dismissed a working voter.
  A restored node now takes its peers' copies before its replicas ask to be vouched for. For a node that comes late, a Config counts for nothing once one of its
  own voters has a later term without it.
- A sole voter needs nobody's word, so with one replica the old holder served beside the new one. It now stays closed until the copies are in, and longer if it was moving.
- Seed 19502 never served again. Four followers needed a copy of the state that took 12 s, and the operator vouched every 10 s, which raised the term and began
  the copies anew. A `vouch` now leaves a replica alone that follows a leader. `TestAVouchLeavesAReplicaAloneThatIsOnlyCatchingUp` shows it.

One older planted bug, a Config taken for current before its plan is settled, had been caught by one seed in 20,000, and was now missed. A tenth of the seeds now end by staging it.

## Limits

- A rollback that nothing shows, with no flag and after a reboot, starts a generation only if a newer copy reaches the leader before its own versions pass that.
- An id is a place in a list, so it cannot skip. If no running node knows of a member, its id is given out again. That node sets its data aside when it returns.
- If the directory has no majority after a recovery, no plan is raised. A partition whose old replicas all work can then be dismissed by later ones that return.
- A node of the last release takes any higher version, and erases on the directory's word.

# Moving replicas

## The problem

Nodes join, drain and are lost, and replicas must follow while clients are served. Two things make this harder
than the library's configuration changes suggest. The directory and a partition are different Raft groups, so
either can act on an old view of the other. And the rule for old disks, "hear from every other voter", can never be
met by a replica that is made *because* a voter is gone for good. The model behind that rule had no membership changes.

## What we chose

**The directory states a target; the group's leader gets there.** We first sketched the directory sending
commands ("add D", "remove C"). Cancelling one when D dies halfway then needs the directory to find out how far
the group had come. With a target and a plan number it does not need to know. Every configuration entry names
its plan, no leader acts on a lower one, and everyone who was in any target since the last settled plan keeps
its replica.

**Joint consensus, not add-then-remove.** With four voters in between, the old and the new replica may share a
rack, and losing that rack stops the group. In the joint state the two replicas that stay are a majority of both sets.

**One more entry after leaving the joint state.** A follower that has not yet learned that the leave was committed
still needs a majority of the old voters to win. If the old replica were erased at once, one more crash would stop
the group for good. The extra entry carries the commit index to a majority first.

**A newcomer is vouched for by the entry that makes it a learner.** That entry holds the nonce of the newcomer's
present start, so it proves that the replica was no voter at some moment after that start, and nothing it may have
forgotten still counts. Two simpler ideas fail:

- *Trust a snapshot in which you are a learner.* A deposed leader can send one to a voter that has lost its disk.
- *Be vouched for by your promotion.* If the leader dies just after committing it, the others need the newcomer's vote
  before it has heard.

**"Every other voter" counts configurations that are only in a log.** A peer may hold a committed change that it has
not applied, and entries may have been committed under that change on replicas that the asker has never heard of. Only a
peer that could campaign sets a floor, or a learner with the longest log would keep everyone from voting. That was not
enough: one seed in 8,500 had a voter that set floors and only then learned that it had left. Its floor is now dropped. That is safe, because
leaving takes a majority of the new voters, and so does every later commit.

A newcomer used to give no vote until it had reached its floors, but the leader promotes it once it holds the Config that welcomed it. One seed in 100,000 cut the
power in between and then wiped another voter, and the group never elected again. A newcomer now votes from that Config on, still only for logs that reach its floors.
At first that index was not stored, so a newcomer that restarted before it held the Config fell back to the older rule. No seed met that, since the leader must also
miss the newcomer's next question. A scenario that drops chosen messages stages it, and stalled for good. The index is now part of the standing. It vouches for nothing: a disk that
may be old still needs reports or a new welcome, and is then no worse than a copy taken just after that Config.

Another seed in 100,000 (2166486) left a move of the directory unfinished for good. Opening the directory's replica brought a newer version, which was passed to every
replica but that one, so its leader kept the old plan.

**The planner is greedy, and runs on the directory's leader only.** Recomputing the ideal ring after each join
would move most replicas of a large cluster. Planning inside the state machine would need no timer, but two
releases that plan differently would diverge in a rolling upgrade. For a lost rack of 38 in 300 nodes the planner's
test allows 10% more moves than replicas lost, and 14 peers a node.

**Neighbours report a lost node.** The directory watches nobody until it is told, and then checks for itself. So an idle
node's traffic does not depend on the size of the cluster, and one broken link moves no data.

**A move gives up on a silent node after 10 s.** It used to wait until the node was lost, two minutes in which the
group could make no other move, even if the operator drained that node. Calling it lost sooner would rebuild all its
other replicas for a reboot. So the group's leader reports it, and the directory's leader passes it over for as long
as its own pings go unanswered. That is kept in memory only: a new leader costs another 10 s at worst.

**A round of planning stays under 10 ms at 1,000 nodes.** It took 37 ms when a rack was lost and 156 ms when it returned.
Two thirds went to each empty node's search of every group, which now looks at its peers' groups first. Most of the rest
evened out leaders, which now stops after 24 chains, so the return takes 27 rounds instead of 6. The longest rounds are
9 and 7 ms, and in six shapes of cluster the final placements are the same as before.

## Wrong guesses

- The planner counted the directory's replica as load. Growing to 12 nodes with 12 partitions then left one node leading
  none and another two, with no chain of hand-overs between them.
- The first version waited for a lost rack rather than put two replicas in one of the others. Two replicas in two racks
  stop with either rack too, so the third is a pure gain. It is moved out again when a third rack appears.
- The simulator found that the planner's first change erased the list of founders before a slow founder had seen it.
  [simulator.md](simulator.md) has that and the rest.

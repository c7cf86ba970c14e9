# A member's old process

## The problem

The rules for [old disks](replication.md) assumed that a start of a node ends before the next begins. It need not. Freeze n1, rebuild it under its name and
address, wake the old one, and let n2 alone reach it: n2 and the old n1 are a majority, and so are n3 and the new n1. On real nodes of d979f05, 11, 150 and 209 acknowledged
grants were forgotten. The simulator had never had two processes of one member. With them it failed at seed 29, with two entries committed at one index.

An earlier trial had each peer remember, in memory, which start it had answered. It failed as soon as n2 restarted.

## What we chose

**Starts are ordered, like ballots in Paxos.** "Accept the start that I answered last" is not enough even on disk. Two starts that ask at once can each be answered by
both peers, in opposite orders. Each is then vouched for, and each is accepted by a different peer. With numbers, the lower one is refused by all who have answered the higher.
We found that on paper, and did not build it.

**The numbers are per group, in the standing.** The promise must be on disk before the report, and the report already waits for that log. The directory was the other
place, but partitions must recover while it has no majority.

**They travel on messages, not in the log.** A voter that joins later must know them, and so must one that is rebuilt. Reports, snapshot offers and appends with a Config carry the whole list, so there is
no new kind of entry, and nothing that d979f05 cannot skip. The list keeps members that have left. Without them, a member that came back would count from 1 again, below its own old process.

**A restart under the witness keeps its number.** It asks nobody, so a higher number would let an old process on its own machine overtake its successor.
But on one machine, a copy of a frozen node's folder matches the witness, and both would have one number. So a process now locks its witness.

**A superseded replica asks again, and does not exit.** It cannot tell whether it is the unwanted one: a copy that was started by mistake supersedes the good process.

**Messages with no number are refused only from level 2.** Until then a node may be rolled back to d979f05, and would be shut out for good.

## Wrong guesses

- The first version asked again at once. A woken process heard of its successor from the one peer that reached it, took a higher number, and sent that to the *other* peer, which
  it could still write to. That unseated the successor, and the healthy majority stopped until the network healed. Nothing was lost, so 20,000 seeds passed; a scenario that demanded
  service during the fault hung. A superseded replica now waits 1 s. By then its node counts the peers that it cannot hear as silent, and sends them nothing.
- The lock was first taken on the mapped file. In the test that kills a writer and opens its folder at once, the witness was then refused every time. A lock on a second descriptor is not.

## How it was checked

`TestAFrozenNodeThatWakesBesideItsSuccessorLosesNothing` fails on d979f05's program, with an empty successor and with a copied disk: the cut-off peer grants, and acknowledged effects are gone.
Once, by hand, it was also run through an upgrade: the frozen process was of d979f05, and the others were upgraded one by one, with one rollback. It passed.

## Old folders with no reboot

With all three folders put back and no `--restored`, 24 of 24 committed slots were granted again. Each witness named a write that its log lacked, and that counted as no witness at all.

Holding whenever one witness objects would call an operator for every restored disk, though one old disk loses nothing. So the hold comes when the disks that are known to be old, and the empty
ones, are a majority. The third disk may in fact have everything, but nothing can show that.

The first version held a partition with one old disk, in one seed of some thousands (6006775). The old replica was cut off in the middle of its inquiry, and kept an "empty" report
from a newcomer that had since been filled and made a voter. The voters are now asked a second time before a hold is owed.

A witness belongs to an address, and developers run folders of different clusters on one port in turn. Each would have looked like an old copy, so the witness now has a second file with its log's id.
The id could not go into the witness itself: d979f05 clears one of any other size, at every start.

## A vouch that reaches the old process

Seed 76604078 replaced a committed entry. An operator vouches for an intact disk, accepting the loss of data. The node freezes and is replaced, and the command
runs only when the old process wakes. It took a start far above its successor's, as we thought a vouch must. Three seconds later that disk is started again, wins a vote, and the successor's
entries are lost. A probe showed that the new leader owed the vouch's hold before it led, so nothing is granted on the lost state.

A vouch now lapses once a peer shows a start that it had not heard of. Three ways to tell were weighed, and the last was built.

| Way | Verdict |
| --- | --- |
| The start names the last one that it had heard of | Every message would have to carry that. An acknowledgement with a high term already unseats a leader. |
| A vouch keeps the replica's present number | An old process that has restarted a few times unheard has counted past its successor. |
| A number is stored only once a peer has shown it, and a vouch with no such word goes just above the stored one | No new field, and any other start is a later one by the rules that we had. |

The price: a vouch for an emptied disk lapses when a peer returns that knew the node's earlier life. With all voters there, that costs a second.

## An old process that is upgraded

In seed 73073716 the level rose on the word of an old process that had already been told of its successor. Silence after being told is not enough, since a process that starts under
its witness speaks before it hears anything. A node now tells its level only while no replica waits for its peers, and a peer has shown its own start to it in the last 500 ms.
The first version still failed the new scenario: before its shards' first tick, a node seemed to hold no replica, and so to need nobody's word.

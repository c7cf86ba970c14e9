# Salvage

## The problem

Five known outages had one shape: every record, or nearly every one, was still on some disk, and no replica could prove that it lacked nothing.
They were J15 to J18 and I43. The way out was the last backup, and the first release has none.

## Options

| Option | Cost |
| --- | --- |
| A mechanism for each, in the nodes | Each bug's file has one, and none was small. Recovery had bred 59 bugs by then, and one scan that passed over a hole would turn an outage into a second booking. |
| Open each folder as a node would, and export it | That changes the only copies, and stops at lost marks and at holes, which are the cases in hand. |
| Read the tables and logs as they lie, and merge | Chosen. It adds nothing to a running node, and its result is restored under the hold that exists. |

The last works because a history only grows. Any version of any chunk in any table is a true piece, deleted or not, so the reader needs neither Pebble's order of levels nor the groups' marks.
It needs the manifest only to find large values. The parities still mend what they can: the repair runs on a folder of symbolic links, and replaces links instead of files.

## Decisions

- **Which entries of the logs count.** Those of the log that would win an election, and those that any log knows to be committed. I first took only the winner's where logs differ. A test then passed by luck, and failed
  on its second run: an acknowledged booking of a history that had been given up was dropped in silence. Now the two disagree, and the task is closed with [the one that has the later call](bugs/YO1-a-salvage-drops-what-every-copy-has.md).
- **A task with a gap is closed, not erased and not left open.** A tombstone would lose the part before the gap. An open task would let a retry book again. A close needs no new fact.
- **A lost value still has its key and its length,** so a task whose last chunk is lost everywhere is named. A lost block of keys names nothing. The command then gives the share of names for which no folder is sound.
- **Commands of format 1** are judged from the highest mark on, by the frozen rules.
- **A backup can be one of the sources.** It supplies a record that every node has lost.

## Runs

| Damage | Result |
| --- | --- |
| Killed under load, with one folder missing, one behind and one set aside | Every acknowledged booking; no doubt |
| Each of three nodes loses another table, and all logs are gone (J17) | 60 of 60 tasks; the partition is named as in doubt |
| Two requests lost on all nodes and in all logs, one of them in a backup (J18) | One task closed; four whole |
| The first release's folders, with bad marks on two nodes (J15) | About 790 tasks, none closed; no doubt |
| The same, with a bad block of keys on each node (J16) | About 790 tasks, none closed; the partition is named as in doubt |

Nine bad blocks of 100 KB first took a minute, since Pebble searches each for a flipped bit, and the repair asked it twice. The salvage now compares with the parity alone, and reads four folders at once.

## What is left

It was not run on a large store. It writes every folder's pieces once before it joins them. The simulator's disks have no tables, so it does not cover this.

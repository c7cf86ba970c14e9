# Searches that need a whole task

Two questions read every effect of a task in one command: what a deadline lacks ([XL5](bugs/XL5-a-wide-tasks-missed-deadline-stalls-all.md)), and whether a finished step still stands ([XL6](bugs/XL6-a-long-steps-redelivery-stalls-all.md)).
The shard stood still for seconds, and other nodes took it for dead. Neither search may give up, since [that cancelled a complete trip](bugs/XL1-a-met-deadline-cancels-its-task.md).

## Options

Only the last was built.

| Option | Verdict |
| --- | --- |
| Keep a deadline's verdict until an effect of that kind changes | Each new hold would bring the whole search back. |
| Let a command end with the verdict unknown, and go on in upkeep | A third state must be stored, or a new leader would not go on. Each rule that asks would need an answer to "unknown". |
| Find a step's undone effects by the change log | It would be instant. But the first release's tasks have no such log, nor do observed calls, and a missed change hands a retry a cancelled booking as its result. |
| Read everything once, in pieces, while the command waits. Then follow the history. | Chosen. Every verdict is exact, and nothing new is stored, so it needs no level. |

A piece is 512 claims. The command is judged again in the next entry, as the end of an attempt with many calls already was. A `GetTask` waits in the same way.
Afterwards a search reads only the facts that are new, and looks again at each part of a sale that they have moved.

## What went wrong

The first test still showed a piece of 6,000 claims. A listed effect is both in memory and in the archive, and `archivedHolders` passed over any number of those without counting them.
That slowed every search of a slot in such a task. They now count towards its limit.

## Results

One run each, with three nodes and the load on two cores.

| | Before | After |
| --- | --: | --: |
| 200,000 holds miss a deadline: another task's longest wait | 10 s, and 32 failed | 28 ms |
| That task's next Begin | No answer in 20 s | 1 ms |
| A step that was handed 400,000 mails is redelivered: its Begin | No answer in 20 s | 17.7 s |
| Another task's longest wait meanwhile | 6.8 s | 22 ms |

As a check, a throwaway build ran each search before every command of the scenarios and the exhaustive tests, and compared it with a plain scan. They agreed in over 700,000 cases with an undone effect, and in 1,500 with a deadline.

## What it costs, and what is left

- A search is not stored. A new leader repeats it, as does a task that has left memory. Meanwhile all commands of a task with a passed deadline wait, or the one step's Begin does: about 45 µs for each effect.
- An effect that meets a deadline takes about 100 bytes at the leader.
- The retry of an *unfinished* step read all that it had been handed too. It now uses the same search, but still writes a link for each effect in one command ([OU2](bugs/open/OU2-a-long-steps-retry-is-one-command.md)).

# Changing a provider's settings

## The problem

A grant says whether its provider needs the token. If it wrongly says no, a tool that refuses before it reads its token leaves a claim in doubt, and
the check then makes the charge that the tool refused. There were two ways to get there:

- A worker that knew nothing of `needs_token` restarted, and set the provider without it. Only the bound was guarded by a version.
- A leader read the setting from its node's copy of the directory. The answer to a change waited up to 0.3 s for the asked node's neighbours, so on
  24 nodes the far ones still granted under the old settings. A node that is cut off or paused could do so for any time.

Partitions must keep serving without the directory, and a claim must cost no more than it did.

## Options

Only the last was built. The others were rejected on paper.

| Option | Why not |
| --- | --- |
| Wait for every node | One dead node blocks every change, and skipping a silent one is the fault itself. |
| Leases on the copy of the directory | Claims stop when the directory does, and safety would rest on clocks. |
| Ask each partition's leader, and log nothing | Its successor may have an older copy. |
| Log the directory's version in each partition | A new leader with an older copy must refuse all claims until it has caught up. |
| Log the settings themselves in each partition | Chosen. |

A grant is committed by its partition's log. Once that log holds the new settings, a deposed or paused leader can commit nothing, and every later leader has them.
A leader takes whichever version is higher, the log's or the directory's, which costs a claim one lookup in a map that is usually empty.

The price is that a change needs a majority of every partition. Workers set their providers at every start, and an operator may want to lower a
capacity just when a partition is down. So the directory marks a provider as *spreading* only when `needs_token`, `keys_per_item` or the bound changes,
and clears the mark once all partitions have that version. A repeat finds the mark and does the work again, so it does not matter if the first copy's node died.
A new provider needs none of this: a node that lacks it reads the directory.

## A refusal that changes something

Making every weakening a CONFLICT opened a new hole. All SDKs, the released ones too, log that refusal and go on. A worker with a longer bound and
no `needs_token` used to get its bound. Refused whole, it would run under the shorter one, and "not found" could void a call that still lands.
A second kind of error would have stopped such workers at their start. So the stricter half of a refused request is applied. It is the one refusal that leaves a trace.

For `keys_per_item` it is *setting* it that weakens, since that lets a check repeat a call.

## What went wrong on the way

I first read the logged settings when a replica opens. A test that allows one read at that point caught it, and the read moved to the loading job.

The simulator's test of the old wait demanded that every node have a new batch size when the change was answered. That is no longer promised.
Its replacement flips `needs_token` through each of nine nodes, and claims at once in each partition. The scenario of 5,000 orphans cleared
`needs_token` by accident, and now names the version.

## Limits

- At level 1 an older replica could not read the entry, so a change reaches the partitions only through the directory.
- A check that was handed out under a shorter bound can still void its claim after the bound has grown.
- Versions compare only within one [generation](generations.md) of the directory. A partition keeps the stricter of what it logged in an earlier one.

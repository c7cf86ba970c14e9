# Names

Format 1 trimmed, case-folded and NFKC-normalized a kind or subject, with whatever Unicode tables the build had. On a running cluster
`traveller-17` was granted again with a zero-width space, a BOM, a soft hyphen, U+2011, NUL or a doubled space in it. And `x/text` moves from
Unicode 15 to 17 when it is built with Go 1.27, which would have respelled names under stored effects.

## Pinning the tables

| Option | Verdict |
| --- | --- |
| Copy the tables and the algorithm of `x/text` | Thousands of generated lines to own. Not tried. |
| Pin the versions of Go and `x/text` | A user's own build, or a security fix, undoes it. |
| Apply the library only to characters assigned in Unicode 15.0 | Chosen. Unicode promises that their normalization and folding never change. |

`rangetable.Assigned("15.0.0")` is a table that cannot grow. The lists of spaces, hyphens, apostrophes and invisible characters are written out,
since `unicode.Cf` and the like do grow, and a test compares them with Go's properties.

`TestNamesNeverChange` holds a digest over every code point. A second test runs it against a copy of `x/text` with its Unicode 17 tables
switched on. Those tables decompose or fold 112 code points that 15.0 had not assigned, and the digest is the same. Nothing here helps a
format 1 cluster that was itself built with Go 1.27: its names with those characters were stored by Unicode 17.

## The order of the steps

An old stored name must give the same result as the text that it came from, since the text is gone. Dropping invisible characters first
breaks that: in α, U+0345, a zero-width space and an acute, format 1 folded U+0345 to ι and put the accent on that, and dropping first puts it
on α. So the old steps come first, then the new ones, then NFKC. For the same reason `´` is matched as the space and mark that format 1 made of it.
A test checks this and idempotence on three planes of code points and 100,000 awkward sequences, and a fuzzer found nothing in 350,000 more.

A plain ASCII name takes 16 ns and no allocation. `Zoë O’Brien` takes 3.6 µs, on the server's goroutines and not the node's loop.

## Old spellings

| Option | Verdict |
| --- | --- |
| Rewrite old facts in the migration | Histories would no longer read as before, and offsets would move. |
| Keep both spellings in each claim | Two more strings in every claim of every task. |
| Normalize at each comparison | Followers would pay for it in every task, and `fold` would depend on the rule. |
| One bit in a claim of a version 1 task, set when it is loaded | Chosen. |

The bit and the task's version fit in padding: a task is still 1,440 bytes and a claim 256. Only a claim with the bit is normalized again, in
`heldSlot`. Indexes hash that slot, so the migration drops the archive of a big task that has such a name, and it is folded again.

Two old effects can now hold one slot. Handing a retry either of them would leave its step owing the other, and it could never finish by claiming. So it gets
its own step's, and one claim accounts for all of them. The search stops at 32, as the archive's does, or the answer would depend on what is in memory.
The tests run on a history that format 1's own code wrote, both in memory and reloaded from an archive before each command.

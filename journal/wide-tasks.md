# No command scans its task

With 5,000 claims of one task in doubt, other tasks waited 8 to 15 s. Each refused claim sorted all the task's open
claims to show 32. Reading every loop in the ledger found more of the kind: in a close, in `Finish`, in the check for
slots kept for replacements, and in every save. A step of 100,000 effects was read and decoded for each late request.

## What was chosen

- **Active claims are indexed by state and by step, but only past 32.** An ordinary task keeps one flat array, so a
  plain effect pays nothing for the index.
- **Live steps, active claims and graph nodes have records of their own.** They were in the summary, which was
  rewritten whole. That was cheap on average, since a large summary is written seldom, but one save then wrote all
  that had piled up. Now a save writes what changed. A summary of format 1 still opens, and its next save converts it.
- **A big step stays in memory, and its list of claims is stored in pages.**
- **A close fences 256 attempts a command, and upkeep does the rest.** Any write that concerns an attempt ends it first.
- **A search for overlaps stops at 32.** The claim is not granted either way, so only the reason can differ.
- **Versions of the directory share their providers,** and a `SetProvider` is no longer answered with the directory.

## Figures

`go test ./internal/server/ledger -run - -bench Shape -benchtime 2000x`, on a store in memory and a machine at load 50.
A round is one to four commands, with their share of the saves.

| shape | size | a round | longest command or save |
| --- | --: | --: | --: |
| Claims at the task's gate | 5,000; 100,000 | 23; 16 µs | 1.3; 0.1 ms |
| Settling a closed task | 50,000; 500,000 | 9; 17 µs | 0.5; 0.9 ms |
| A cancelling close | 5,000; 100,000 | 11; 16 µs | 0.3; 0.4 ms |
| Late claims on a finished step | 100,000; 1,000,000 | 2; 2 µs | under 0.1 ms |
| The retry of a long step | 100,000; 1,000,000 | 77; 72 µs | 1.8; 9.8 ms |
| Live sub-agents | 10,000; 100,000 | 21; 30 µs | 4.1; 3.3 ms |
| Unfounded dependents | 10,000; 100,000 | 43; 34 µs | 8.1; 3.0 ms |
| Replacements under way | 10,000; 100,000 | 25; 34 µs | 0.3; 0.9 ms |

On three nodes, 9,000 `SetProvider`s took 0.5 s, where they had taken 20 s.

## What went wrong

- The first close in batches lost findings. One that came before its claim's turn met a CLAIMED claim, and changed
  nothing. The ledger's tests passed, and the benchmark on a real cluster never finished. Only an attempt's own
  requests had been thought of.
- Evicting claims one by one from the slot index seemed to slow a big task by a tenth, on a very busy machine. When most
  claims leave, the index is now built anew from the rest.
- With the sort gone, a sixth of the leader's time went on reading the same 32 payloads for each refusal. They are now kept.

## What still grows

- A step's own size is paid once at its `Begin` and its `Finish`, and at its reopening, which reads each of its claims.
  A `Begin` reads each of up to 10,000 inherited claims. An attempt's CLAIMED claims all fall in doubt in one command.
- A `Begin` at a finished step reads each effect of other steps that it counts on.
- A claim with no subject passes over, without reading their claims, the spans that end just before its own.
- The Bloom filter is built again each time a task doubles.

[long-steps.md](long-steps.md) goes on from here.

# Safe defaults in the Python SDK and its adapters

The ledger kept its promises, and the layer above it still lost money. Small programs against mock providers
showed how: a tool that raised "this needs a manager" was charged by the idempotent check, a model's apology became
a step's result, a breakpoint finished a step, a Temporal cancellation was answered with a receipt, and a retry paid
for a hotel that it had been refused. Where an option below has no figures, it was weighed and not built.

## A call that was never sent

`grant.token` is a property, and the first of a read and a seal wins, atomically. Three things came out of asking
who else could read it, or fail to report in time:

- A forked child reads where the parent cannot see. Counting any fork as a read would bring the wrong charge back
  whenever another thread forks, so the child's read raises instead.
- A deadline or a `close` stops the renewals while a blocking tool still waits. The claim would fall in doubt and be
  repeated, so the core seals and declines at once, without the tool.
- If the decline is refused because the attempt was fenced, the check may still make the call. The caller then gets
  `Fenced`, since the tool's own "no" would be untrue.

A tool that *returns* with its token unread is still committed. Declining would catch `return "needs a manager"`,
but a tool that forgot its idempotency key would then be charged again by every retry.

A killed worker needs the ledger's help. After 20 ms with the token unread the SDK marks the claim, and a read must then
wait for a second mark. Marking every claim would cost each effect two more writes; a longer delay would widen the time
in which a kill still causes the call. The 20 ms is a judgement, and was not tuned by measurement.

A key's age includes the wait of the poll that brought its chore. With polls of 20 s, a provider whose keys live 20 s would
never be repeated at all, so the ready check shortens its polls to a tenth of its window.

## Pauses, retries and cancellations

Passing every exception on would end the recovery of a lost reply, which the manual promises. Importing each framework
is out of the question. So signals are known by class name, and `pass_through` adds more. A wrong match costs little:
the claim is in doubt and is checked as ever. Words in a name were rejected, since `MaxRetryError` is a lost reply. The
names were checked once against installed Celery, Dramatiq, arq and Pydantic AI; no worker of those was run.

## Judging a turn before it is sent

| Option | Why not, or why |
| --- | --- |
| Claim all for real, and decline all if one is refused | The ledger would be the only judge. But grants are held while siblings arrive, and a kill then makes the idempotent check send the very charge that was to be held back. |
| Work out each intent from the model's arguments | It needs no waiting, but cannot see a plain tool that calls a protected function, nor a guard. |
| Let each call stop just before its claim, then judge them all dry | Chosen. Nothing is held. It deadlocks under `max_concurrency=1`, so queued calls fall back on their arguments. |

At first the SDK predicted the verdicts from a read of the task, with a copy of the overlap, drift and budget rules. That
could not see a difference in amount alone, and went once the protocol had dry claims. Judging each claim beside all the
others then told a model that its $4.50 charge was over budget because of a $50 room, so only amounts already found to fit count.
`_slots.py` still folds names, to order a retry's parallel calls and to test `requires`. It grants nothing.

The first version answered the siblings of a call that paused for approval with a refusal. Under `Send` each is a task of
its own, so that refusal would have been saved. They now pause with the same interrupt.

## What a resumed graph remembers

Tokens in `ToolMessage`s miss subgraphs, `@task` and plain nodes. Keeping every effect on a resume is wrong: a node that
books, pauses and runs again may choose other dates. So each call's outcome is journaled with its task and checkpoint,
and counts only if the checkpointer holds that task's result on the way to the resumed checkpoint.

That was not enough. A task that books, crashes, and then finishes on its second run without the booking has the same id,
and would have passed for remembering it. A resume now journals which outcomes it is about to lose.

## Temporal's rank

Attempt numbers start again in a new run, and `round` left that to the user. The rank is now the time at which the server
scheduled the try. With `round` in the high bits, a reset to before a pause would stay fenced for good, so it only breaks ties.

## Cost

These were taken while the SDK still predicted a turn from one read, in place of a dry claim for each call. Median milliseconds of 200 steps, as the range of three runs that alternated between the two versions. Three nodes on
loopback, on 32 cores at a load of about 35 from other work, so only the differences mean anything.

| Step | Before | After |
| --- | --- | --- |
| One protected call in `run` | 10.8 to 12.7 | 10.5 to 13.6 |
| A graph with one call | 17.8 to 19.3 | 18.2 to 22.4 |
| The same with a checkpointer | 22.4 to 25.7 | 25.1 to 32.2 |
| A turn of three calls, with a checkpointer | 30.4 to 37.2 | 38.9 to 45.9 |

`tests/test_faults.py` has 32 callers refuse, decline, lose and make charges while each node is frozen in turn and one is
killed. One run had 1,223 charges, 433 refusals and 391 unmet steps, with no refused order charged. With the seal turned
off it fails: every refusal is answered as a charge.

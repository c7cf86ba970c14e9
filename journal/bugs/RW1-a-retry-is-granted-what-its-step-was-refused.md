# RW1: a retry is granted what its step was refused

Status: fixed.

The exhaustive check found these once it had limits and tokens. A model tester found most of them on real nodes in the same hour, as TD6, TD8 to TD10, TD15 and TD16.
In each, a step catches a refusal, goes on and dies. Its retry was granted the call, or was STALE and then cancelled and booked again what stood. Nothing was listed.

| The refusal | What the step did next | Cause |
| --- | --- | --- |
| CONFLICT, for naming an effect that has gone or has a successor | Booked again | The call book entered only some of the refusals that a program can catch. |
| One that may pass, after the caller's whole wait | Changed an earlier effect | The same |
| OVER_BUDGET | Made room by a refund or a cancel in another slot | A refusal was given again only after a change in its own slot, or of its needs. |
| DIFFERS over another step's effect | Cancelled that effect, or moved it to another slot | The same |
| A group's | Made a call in the slot of a member other than the refused one | The same |
| UNMET, after a decline in the same slot | Booked the need | The declined call was made anew, so the book forgot the rest of its slot. |

**Fix.** The book enters all those refusals. A later call overtakes one if it changes an effect in its slot, a limit, or any slot of its group. A call is not made anew if the book would then forget an answer that it must give.

Three more came from the same runs:

- A retry that looks up what stands names a later effect of its own step. Its call no longer counts as another one for that.
- A retry was handed a replacement that had gone, and then replaced the original again. It finished on the one that had gone.
- After two failures, a declined call stood in the book behind an effect that came after it, and that effect's cancellation was missed.

**Test.** The exhaustive check's menus `limits` and `tokens`. At three calls they had 287 wrong runs of 97,464, and 42 of 123,893.

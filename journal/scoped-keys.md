# Keys with least privilege

A model tried 0.6.0 as a demanding user would. The ledger kept 450 trips right through 88 crashes and freezes, and the model still turned it down for card payments.
A key meant for the hotel agent read the payment's request and refunded the card. An agent raised an operator's budget from 100 to 1,000,000,000, and a claim
could just name no budget. Keys never expired. The refund, the budget and a weakened provider named nobody. It asked for
`key create hotel-agent --allow claim,cancel:hotels --must-use-budget --expires 24h`, which is what was built. It also asked for single sign-on, which was not.

## Where rights are judged

The front door cannot judge alone: a Report names only a token, and only the task knows its provider. The leader cannot either: polls and administration reach no task.
So there is one rule for each request, and it runs twice. At the door an unknown provider passes, and at the leader it is known.

The command carries the scope, and not just the key's name. Otherwise a leader whose copy of the directory is behind would have to refuse a new key.

## Three ways round that the first sketch missed

1. **`if_differs` names no token.** A claim at the hotel for the *payment's* intent, with REPLACE, cancels the payment. So the ledger also judges the base that a verdict has found.
2. **A step's result is the receipt.** A Begin at the finished step `pay` hands it over, and a Decide with a guessed epoch reads its decisions. Blanking those would tell a retry
   "done" with an empty result. So steps are guarded. Looking up the earlier key's scope was wrong, since a key that paid and was then narrowed would open its old steps to every hotel key.
   The began fact keeps four bytes for each provider that its key saw.
3. **A refused finding still reached the chores.** A test showed that a hotel key's THROTTLED was taken as the bank's last answer.

One thing had to stay open. SDKs adopt another step's FOUND claim when it holds up their own, so any agent may do that provisionally. It commits only what exists.

## Withholding

Blanking payloads where the ledger builds a claim would be fastest, but each new kind of answer would have to remember it. One walk over the finished answer cannot forget.
A test fills every `bytes` field of every answer, and fails if one gets through. Another fails if a request gains a provider or a token that no rule looks at.

## Naming the key

| Option | Bytes for a step of five facts | Trouble |
| --- | --: | --- |
| Its name in every fact | 60, for `hotel-agent` | |
| Its place in the directory's list | 1 or 2 | A restore, or a merge after old disks, gives that place to another key. |
| Only when the key changes | 0 to 4 | A page of history would have to search backwards. |
| **Four bytes of its hash, and one bit for "as the attempt"** | 4 | Chosen. A new key is drawn again until its four bytes are unique. |

Two keys from before level 5 share an id with a chance of one in 4 billion for each pair.

## The audit log

It is a list in the directory, so a change and its record are one write, and recoveries and backups carry it. A task of its own would be unbounded, but takes a second write
that a crash can lose. The price is a bound of 10,000 records. A plain ring would let a culprit flush its record out with harmless changes, so a subject's changes push out
that subject's first, and no flood of providers reaches the keys or another namespace.

# The model that follows an answer is a retry

Under [the two hooks](any-framework.md), nobody saves the conversation, so a new model follows each yes or no. A tester showed that it could book a second room beside one from before the pause ([XK7](bugs/XK7-resumed-hooks-book-a-second-room.md)). The hooks had reused the adapters' resume, which keeps all that the paused model knew.

| Option | Result |
| --- | --- |
| Leave the earlier effects owed, in the one attempt | The tester's suggestion, and not enough. An approved payment must keep the room first, and a keep cannot be taken back. An approved booking is the attempt's own, so the drift guard ignores it. |
| Have the SDK refuse calls of a kind that the new model has not kept | Rejected. It would be a second drift guard, in two languages. |
| Make the approved calls, release the step, and begin again | Rejected on reading the ledger. A release with `requires` unmet lists the step's effects as stopped, so each approval would raise a false alarm. |
| Make the approved calls, and take over with a new attempt | Chosen. The ledger's own guard then applies, nothing is listed, and no other worker gets in between. |

The second attempt resumes the same question, and takes on the first one's failures. So a declined approved call, or an old yes, still cannot finish the step.

**Two refinements keep ordinary work going.**

- A briefing shows only some effects. All that the earlier models had are counted as briefed, so a model that only ends its work keeps 70 seats as it keeps one.
- A person approves Ann's seat, then Bob's, then Cy's. As a strict retry, each yes would be DRIFT over the seat before, and the person would be asked twice. So an approved call need not account for other approved effects. It must for one that nobody approved, and that the asking model had not kept.

**The ledger's guess about left-out mails was wrong too.** It listed nothing once a question had been resumed. It now follows which attempts knew of the mail. Under the hooks, a model that mails someone new after an answer, and has kept none of the earlier mails, has those listed, as any retry does.

**Cost.** A yes takes two more Begins and one more Release, and each effect is kept twice. The history shows the first attempt as taken over. Runs with no question are as before.

# What the proxy's file must state

The proxy guessed in five places, and a model tester got a wrong or stuck result from each. Each guess is now a key of the file, which is checked at the start.

| The guess | What went wrong | The key |
| --- | --- | --- |
| An answer's wording shows success. | [A408](bugs/A408-mcp-answer-with-only-an-id-blocks-its-task.md), after three earlier fixes of the word lists | `done` |
| The kind `payment` is a charge, and a lower total a refund. | The ledger now refuses both. | `purpose`, `currency` |
| A tool that asks has done nothing. | [TL1](bugs/TL1-mcp-tool-books-and-then-asks.md) | `asks_first` |
| A model may cancel whatever it can name. | [TL2](bugs/TL2-mcp-cancel-undoes-another-steps-booking.md) | `cancel.other_steps` |
| A record that is not pending is final. | [TL4](bugs/TL4-mcp-unknown-status-confirms-a-pending-effect.md) | `check.confirmed` |

## Success

| Option | Result |
| --- | --- |
| Keep the word lists | The same bytes can be a charge or a stored decline, so no list can be right. |
| Require `done` or a search | A trial did this, for 42 lines less. A tool at a searchable provider was still believed by its status. |
| Require `done` everywhere | Chosen. `verdict.go` went from 158 lines to 30, and the record of unanswered questions went too. It costs a line for each tool. |

[The first design](mcp-rules.md#evidence-of-success) refused this because it breaks every file. It does, once, with the key and an example in the message.

## Questions

The report named only `input_required` with no `requestState`. A tool can also book and then raise -32042, or ask through a server that answers -32021. Tests of both lost the booking in the same way.
In doubt is right for all three, but at a lookup provider it holds the task for the late-call bound. `asks_first` gives a tool that asks first its old answer.

## Money

The server's refusal would reach only the model, which cannot mend a file. So the proxy checks the same rules at the start, from the file alone. It is stricter in two ways.
A budget's currency counts only if the file names it. A booking that a charge needs must have a currency even if there is only one, since a second may come.

## A failure that nobody heard of

See [K80](bugs/K80-another-proxy-charges-beside-a-refused-booking.md). The price is one more round for a deposit, a tip or a hold that goes through another process than its booking.
A trial changed six test functions for that. Confirming once for each session was not built, since a failure can come after the confirmation.

## What does not apply

The proxy has no `rollback`. Each cancel is a step of its own, so no retry repeats it, and a model books again by reopening the step.

## A wrong guess

I took a budget's currency to be enough for the ledger too. But the proxy sets a task's budgets only once the ledger misses them, and the ledger asks for the currency first.
So every task's first booking was refused when the two changes met. A call now carries the currency that the file gives its budget.

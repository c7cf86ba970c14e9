# Whose record a `unique` search finds

A `unique` check searches by a field that no two effects share, such as a room and an hour. 0.9.0 took a hit for the call's own unless the same task had another call with that value.
But the value is unique among all tasks and people, and they compete for it. So one job was handed another's booking ([XG1](bugs/XG1-a-unique-check-hands-out-anothers-booking.md)), and a recheck deleted one ([XG2](bugs/XG2-a-unique-recheck-cancels-anothers-booking.md)).
The outside check had missed both, since each of its jobs had a value of its own. With two jobs to a room it complained 58 times in 150 s.

## Options

| Option | Why not, or why |
| --- | --- |
| Search before each call | It doubles the requests, and another task can still come between the search and the call. |
| Look for the value in other tasks | The ledger has no index of requests, and people book too. |
| A new key that names the fields to compare | A file without it would stay unsafe. |
| Never adopt | Every lost answer would wait for a person, which is what the check is there to prevent. |
| **Compare the record with the stored request** | It needs no key and no request, and most APIs show what they were sent. |

## What was decided on the way

- **A record that shows nothing but the searched fields is no evidence.** Any hit has those. It is adopted only if the request had no others. This leaves some true hits to a person, but to adopt them would bring XG1 back whenever an answer is lost.
- **A 409 is a decline on such a route.** With only the rule "never after a 4xx", XG1's second job would have waited for a person, with no fault anywhere. 409 is otherwise in doubt because another copy of the call may be at work, and a route with no `key_lifetime` never sends one.
- **For a void claim, a record that differs, and shows nothing of the request, is a miss.** To list every hit would tell a person to undo the other job's booking. Any other is reported, and the worker refuses to cancel it, so the ledger lists it with no new state.
- **Over MCP a tool's own error counts as a 4xx**, at a provider with such a check. The protocol cannot say which kind it is.

## The second comparison

The first compared only fields of the same name and shape, and one that agreed was enough. A tester broke it both ways within minutes ([YG3](bugs/YG3-the-first-comparison-of-records-was-too-literal.md)). The second has two separate findings.

- A record *differs* if a like name has another value. A name is its words, so `guest_id`, `guest[id]` and `guest.id` are one. Times, numbers and flags are compared by value.
- It *shows* the request if it has the task's value. Or else it must have each value that says whom the call is for, and then all the rest or one text. A text counts under any name, and a number only under a like one.

To want every text would be simpler, but a forge that leaves a pull request's body out of its search would then need a person for each lost answer.

## What is left

This is evidence, and no proof. After a lost answer, two tasks cannot be told apart if their requests differ only in what the record does not show, under a name that is no party's. A token in the record is proof, so a route should carry one where it can.
The call's own 4xx reaches the check through the ledger, from level 8 on. Below that only the comparison protects.

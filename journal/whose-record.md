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
- **Only like shapes are compared.** A forge is sent `"head": "fix-7"` and shows `"head": {"ref": "fix-7"}`. That says nothing either way. Case, spaces, the order of a list, and the spelling of numbers and times are ignored.
- **A 409 is a decline on such a route.** With only the rule "never after a 4xx", XG1's second job would have waited for a person, with no fault anywhere. 409 is otherwise in doubt because another copy of the call may be at work, and a route with no `key_lifetime` never sends one.
- **For a void claim, a record that differs is a miss.** To list every hit would tell a person to undo the other job's booking. One that does not differ is reported, and the worker refuses to cancel it, so the ledger lists it with no new state.
- **Over MCP a tool's own error counts as a 4xx**, at a provider with such a check. The protocol cannot say which kind it is.

## What is left

Two tasks that send the very same request cannot be told apart after a lost answer. Nor is a late effect listed if the API has rewritten one of its fields, though that needs a `late_call_bound` that was too short.
The call's own 4xx reaches the check through the ledger, from level 8 on. Below that only the comparison protects.

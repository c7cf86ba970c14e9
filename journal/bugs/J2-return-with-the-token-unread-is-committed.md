# J2: a return with the token unread is committed

Status: open.

The project's own journal admitted it. A tool that returns with its token unread, such as `return "needs a manager"`, is committed as a charge.

The fix of [P1](P1-check-sends-a-call-after-a-deadline.md) does not cure it. To decline the claim is not safe, since the tool may have called with no key. The ledger now knows at the commit that the token is
unread, so it could list the claim for a person. That was not tried, for lack of time.

Shown on real nodes by [return_with_unread_token_is_a_charge.py](../../test/known/finds/admitted/return_with_unread_token_is_a_charge.py). It passes if the tool raises.

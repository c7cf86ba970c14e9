# QA14: a follow-up slips past an account that it names

Status: fixed. No release had it.

An independent tester (a model) found three calls that were granted and not counted rightly:

- A capture of 5,000 named a card with a limit of 1,000, and its hold had named none.
- An `add` gave a wider exclusive span, which reached another task's night.
- A charge with no currency, for a room of 600 yen, counted as 600 in a dollar account.

**Cause.** A follow-up counts only its increase, and a capture has none. Without `of`, an intent only finds the sale. A claim with no currency took its account's.

**Fix and cost.** The first two are CONFLICT, with advice. A claim for the plain sum of its needs asks in their currency.
So a hold from before its tool named a card must be captured without naming it.

The tester also found that another step could not rebook a lost room, whose own reserve filled the card. It now draws on that reserve.

**Test.** Three in `test/api/accounts_test.go`, from `TestAFollowUpCannotSlipPastAnAccountThatItNames` on.

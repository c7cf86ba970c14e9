# K313: yes pays after a later no (Vercel)

Status: fixed. Found by a model tester.

A Vercel job is delivered twice, and so asks twice about one charge. The person says no to the second question. A late yes to the first pays 300.

**Cause.** `storePause` in `agent/pause.ts` keys a question by its approval's id, and `ledger/approval.go` holds a rejection only against its own question.

**Script.** `test/finds/clients/vercel_yes_pays_after_a_later_no.py`

**Fix.** A rejection also rejects the calls with the same wording in the step's other open questions.

**Test.** `test_a_no_holds_for_the_same_question_of_another_delivery` in `sdk/python/tests/test_approvals.py`.

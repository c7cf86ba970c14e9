# A504: a no to one hotel rejects the next at the same price

Status: open.

A model tester found it. A node's guard gets a no to the Inn at 300, and a yes to the Harbour at 300. Every resume is WITHHELD, as rejected by a person. That breaks K92, K98. 320b17fc does not have it.

**Cause.** `rejectGuarded` in `ledger/guarded.go` compares terms, which lack the request. LangGraph replays the first no, which then rejects the later question too.

**Script.** `test/finds/new-approvals/no_to_one_hotel_rejects_the_next.py`

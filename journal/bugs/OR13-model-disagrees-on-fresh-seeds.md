# OR13: the model and the ledger disagree on 9 of 100,000 fresh trips

Status: fixed.

They disagreed in eight ways. Five were the ledger's mistakes, OR14 to OR18, two were the model's, and one had gone already.
[The model's entry](../model.md#seeds-from-7000000) has each, and what was not checked.

Test: `rare.txt` among the ledger's scenarios.

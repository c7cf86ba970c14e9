# M232: a failed refund leaves the list when its sale is replaced again

Status: fixed.

`TestSalesAgreeWithTheBank` found it at seeds 3088340, 3076508 and 5000267. The refund was never made.

**Cause.** A hold with no needs did not take the listing over, as a charge does. And after a merge, only one half's earlier sales were searched for failures, so a new capture cleared it.

**Fix.** A hold takes it over, a merged sale takes it from both halves, and the search follows both halves.

**Test.** `split_halves.txt` among the ledger's scenarios, and `TestSalesThatOnceDisagreedWithTheBank`.

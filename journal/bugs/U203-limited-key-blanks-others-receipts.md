# U203: limited key blanks others receipts

Status: fixed.

An independent tester (a model) found it in b9761348. A full key's lists lacked receipts.

**Cause.** As for U201. **Fix.** As for U201.

**Test.** `TestACrowdThatListsOneTaskGetsCopiesOfOnePageUntilTheTaskChanges`.

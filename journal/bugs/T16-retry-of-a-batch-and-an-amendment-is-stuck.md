# T16: retry of a batch and an amendment is stuck

Status: fixed.

An independent tester (a model) found it in d979f05. Every retry of a batch with an amended item was refused.

The tester's script was right on 4eab22e, which rewrote that code; see [the shared causes](causes.md).
The ledger now matches a batch's items with the parts of an amended effect, as it does single claims. "a retry repeats a batch, and then the amendment of one of its items", in `batches.txt`, fails without that.

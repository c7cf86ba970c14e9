# TB7: a refund's key in two Unicode forms refunds twice

Status: fixed.

A model tester found it on real nodes. Two steps each refunded 20 under the key café, spelled with one character and with two. Both refunds were made.

**Cause.** Keys were compared byte for byte, as task names were.

**Fix.** Keys are compared in NFC. A key chooses no partition, so nothing needs to be refused, and stored keys are found too.

**Test.** `TestARefundsKeyIsOneInBothForms`.

# W10: large step inherits empty requests

Status: fixed.

An independent tester (a model) found it in d979f05. Past 16 MiB, a Python retry inherited effects with no request or receipt, and no mark.

Its cause, fix and test are those of [W11](W11-inherited-effects-lose-their-receipts.md).

# U5: new SDK charges nothing on old nodes

Status: fixed.

An independent tester (a model) found it in d979f05. Old nodes dropped `needs`, and a trip was charged 0.

The SDKs never asked the cluster's level. They now refuse one that lacks the rules.

Test: `TestAClusterThatLacksTheRulesIsRefused` in `client/rules_test.go`.

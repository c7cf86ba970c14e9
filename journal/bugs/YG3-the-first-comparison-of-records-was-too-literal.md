# YG3: the first comparison of records was too literal (also YG4, YG5, YG15 and YG17)

Status: fixed.

A model tester broke the first fix of [XG1](XG1-a-unique-check-hands-out-anothers-booking.md) both ways. Another guest's record was adopted if the guest was in the path or under another spelling, and `people: 2` agreed. An own record that added seconds to a time was left to a person, or as a late duplicate was not listed.

**Cause.** Fields were compared only under the very same name and shape, and any one that agreed was evidence.

**Fix.** See [whose record it is](../whose-record.md#the-second-comparison).

**Test.** `TestWhatARecordShowsOfARequest` and `TestOnlyWhatItsOwnAnswerRewroteIsForgiven`.

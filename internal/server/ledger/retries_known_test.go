//go:build known

package ledger_test

import "testing"

func TestKnownR730ARetryRebooksTheRoomThatItFellBackOn(t *testing.T) {
	*firstRetries, *retriesSeeds = 11092372, 1
	TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing(t)
}

func TestKnownR719ARetryCannotFinishItsReplacement(t *testing.T) {
	*firstRetries, *retriesSeeds = 9000182, 1
	TestAGeneratedRetryGetsItsFirstAnswersAndMovesNothing(t)
}

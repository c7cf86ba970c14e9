//go:build known

package ledger_test

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestKnownZ208ATaskWithItsOwnPeriodStaysUntilItHasGivenItsSeatsBack(t *testing.T) {
	checkSlotIsGivenBack(t, &v1.Intent{Kind: "seats", Subject: "LH1", Span: &v1.Span{From: 3, To: 5}})
}

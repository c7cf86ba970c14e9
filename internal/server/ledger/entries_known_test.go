//go:build known

package ledger_test

import "testing"

func TestKnownCO1AFailedRefundOfACancelledSaleUnbalancesTheEntries(t *testing.T) {
	entriesAcrossAnUpgrade(t, seedOfCO1)
}

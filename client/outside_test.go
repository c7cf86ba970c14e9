package client_test

import (
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestARefundThatIsFirstSeenAsFailedIsRecorded(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	charge := tr.a.stay(3, 6)
	charge.Intent, charge.Purpose, charge.Currency, charge.Amount = &client.Intent{Kind: "payment"}, client.Charge, "usd", 300
	sale := tr.perform(tr.begin(tr.step("pay")), charge)
	_, err := tr.client.Record(tr.ctx, client.Outside{Of: sale.Token, Purpose: client.Refund, Key: "re_1", Amount: 80, Failed: true})
	must(t, err)
	tr.totals("payment:300")
}

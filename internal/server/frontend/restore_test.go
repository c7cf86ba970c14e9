package frontend

import (
	"context"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// A condition of the old cluster's would make the directory refuse the backup's stricter settings.
func TestARestoredProviderIsSetWithNoCondition(t *testing.T) {
	var sent *v1.SetProviderRequest
	f := start(t, setup{answer: func(c *wire.Command) *wire.Reply {
		sent = c.GetOp().GetSetProvider()
		return &wire.Reply{}
	}})
	ctx := context.WithValue(t.Context(), requestKey{}, &request{who: keyless, share: f.shareOf(DefaultNamespace)})
	settings := &v1.SetProviderRequest{Name: "p", Version: 2, IfVersion: new(uint64(1)), NeedsToken: true}
	err := backupService{f.Server}.restoreProvider(ctx, &v1.CatalogProvider{Namespace: DefaultNamespace, Settings: settings})
	if err != nil || !sent.EqualVT(&v1.SetProviderRequest{Name: "p", NeedsToken: true}) {
		t.Fatalf("it sent %v, and got %v", sent, err)
	}
}

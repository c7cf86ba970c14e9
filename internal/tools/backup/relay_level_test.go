package backup

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/api/intentledger/v1/ledgerv1connect"
)

// anOlderCluster shows a level that is one too low.
type anOlderCluster struct{ ledgerv1connect.BackupClient }

func (o anOlderCluster) ReadCatalog(ctx context.Context, r *v1.ReadCatalogRequest) (*v1.ReadCatalogResponse, error) {
	response, err := o.BackupClient.ReadCatalog(ctx, r)
	if err == nil {
		response.Level--
	}
	return response, err
}

func TestAStandbyIsSentNoFactsOfALaterLevel(t *testing.T) {
	for name, carry := range map[string]func(*link, context.Context) error{"by the log": (*link).follow, "by a scan": (*link).catchUp} {
		t.Run(name, func(t *testing.T) {
			first, second := startNode(t, false), startNode(t, true)
			ask(t, first.Client.Ledger.Begin, &v1.BeginRequest{Task: "before", Step: "rooms", AttemptId: "once", LeaseMs: 300_000})
			standby, _, err := CreateStandby(t.Context(), first, second, &v1.InitRequest{Partitions: 1, Replicas: 1})
			must(t, err)
			relay, err := standby.NewRelay(t.Context(), first)
			must(t, err)
			relay.first.folder, err = newSpool(t.TempDir())
			must(t, errors.Join(err, relay.copyCatalog(t.Context()), relay.links[0].catchUp(t.Context())))

			// The first cluster's level has risen since the relay last read its directory.
			relay.catalog.Load().level--
			standby.Client.Backup = anOlderCluster{standby.Client.Backup}
			ask(t, first.Client.Ledger.SetProvider, &v1.SetProviderRequest{Name: "hotel"})
			ask(t, first.Client.Ledger.Begin, &v1.BeginRequest{Task: "after", Step: "rooms", AttemptId: "once", LeaseMs: 300_000})

			ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
			defer cancel()
			clear(standby.leaders)
			if err := carry(relay.links[0], ctx); !strings.Contains(fmt.Sprint(err), "upgrade the standby") {
				t.Errorf("it went on copying, and ended with: %v", err)
			}
		})
	}
}

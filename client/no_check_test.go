package client_test

import (
	"context"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/client/checks"
	"intentledger/internal/tools/apiclient"
	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAWorkerThatCannotCheckSaysThatOnlyAPersonCanSettle(t *testing.T) {
	t.Parallel()
	tr := newTrip(t, client.Options{Addrs: clustertest.Start(t, 1).Addrs()})
	api, err := apiclient.New(tr.addrs[0], apiclient.Credentials{})
	must(t, err)
	defer api.Close()
	failing := func(context.Context, *client.Claim) (client.Finding, error) { return client.Finding{}, errTimeout }
	for name, check := range map[string]checks.Func{"none": nil, "opaque": checks.Opaque, "failing": failing} {
		p := client.Provider{Name: name, Check: check, Cancel: tr.a.provider().Cancel}
		must(t, tr.client.SetProvider(tr.ctx, p))
		serve(t, tr.client, p)
		tr.task = name
		tr.crash(tr.step("hotel"), newHotel(name).stay(1, 4), true)
		tr.begin(tr.step("hotel")) // It fences the call, which is then in doubt.
		var waiting *v1.WaitingClaim
		eventually(t, "its check is answered", func() bool {
			list, err := api.Review.ListWaiting(tr.ctx, &v1.ListWaitingRequest{Provider: name})
			must(t, err)
			if len(list.Claims) > 0 {
				waiting = list.Claims[0]
			}
			return waiting.GetLastOutcome() == client.Unknown
		})
		equal(t, name+": "+waiting.Why, strings.Contains(waiting.Why, "Only a person"), name != "failing")
	}
}

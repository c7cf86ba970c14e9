package partition

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/call"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/replica"
	"intentledger/internal/server/wire"
)

// These members' copies of the directory never change, and their provider needs no token.
func TestLoggedSettingsOverruleAnOldDirectory(t *testing.T) {
	g := newGroup(t)
	for _, settings := range []*v1.SetProviderRequest{
		{Name: "bank", Version: 3, NeedsToken: true},
		{Name: "bank", Version: 2}, // It was overtaken on its way.
	} {
		command := &wire.Command{Kind: &wire.Command_LogProvider{LogProvider: &wire.Provider{Namespace: namespace, Settings: settings}}}
		g.leader().replica.Serve(call.For(command))
	}
	claim := &v1.ClaimRequest{Attempt: g.begin("trip", "pay", time.Minute), ClaimId: "card", Provider: "bank", Intent: &v1.Intent{Kind: "deposit"}}
	if grant := g.do(claim).GetClaim(); !grant.NeedsToken {
		t.Errorf("the claim is answered %v", grant)
	}

	g.run(3 * time.Second) // for a checkpoint
	for _, m := range g.members {
		for _, from := range []string{"its log", "its store"} {
			if got := m.partition.Settings(chores.Provider{Namespace: namespace, Name: "bank"}); got.Version != 3 {
				t.Errorf("member %d has %v from %s", m.id, got, from)
			}
			if got := m.partition.Settings(chores.Provider{Namespace: "other", Name: "bank"}); got.NeedsToken {
				t.Errorf("member %d has %v for another namespace", m.id, got)
			}
			m.replica.Close()
			m.open(replica.Witnessed)
			g.until("it is loaded", func() bool { return !m.replica.Loading() })
		}
	}
}

func TestSettingsFromAfterARecoveryOverruleAHigherVersionFromBefore(t *testing.T) {
	g := newGroup(t)
	for _, provider := range []*wire.Provider{
		{Namespace: namespace, Settings: &v1.SetProviderRequest{Name: "bank", Version: 7}},
		{Namespace: namespace, Settings: &v1.SetProviderRequest{Name: "bank", Version: 2, NeedsToken: true}, Generation: 1000},
	} {
		g.leader().replica.Serve(call.For(&wire.Command{Kind: &wire.Command_LogProvider{LogProvider: provider}}))
	}
	claim := &v1.ClaimRequest{Attempt: g.begin("trip", "pay", time.Minute), ClaimId: "card", Provider: "bank", Intent: &v1.Intent{Kind: "deposit"}}
	if grant := g.do(claim).GetClaim(); !grant.NeedsToken {
		t.Errorf("the claim is answered %v", grant)
	}
}

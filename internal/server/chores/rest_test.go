package chores_test

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/chores"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

// countedSource counts how often a provider's settings are looked up.
type countedSource struct {
	*callers
	lookups int
}

func (s *countedSource) Settings(chores.Provider) *v1.SetProviderRequest {
	s.lookups++
	return nil
}

func (*countedSource) Moving(ledger.Key, string) bool { return false }
func (*countedSource) UnixMs() int64                  { return 0 }

func (*countedSource) Claim(_ ledger.Key, token string) (*v1.Claim, bool) {
	return &v1.Claim{Token: token}, false
}

func TestProvidersWithNothingDueCostATickNothing(t *testing.T) {
	const providers, seconds = 3000, 20
	src := &countedSource{}
	tracker := chores.NewTracker(1, 1, src)
	for i := range providers {
		name := fmt.Sprint(i)
		tracker.Moved(0, 0, ledger.Key{Name: name}, ledger.ClaimView{Token: name, Provider: name, State: inDoubt})
	}
	announced, lastAt := 0, map[string]time.Duration{}
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * ms {
		for _, sent := range tracker.Flush(now) {
			provider := sent.GetAnnouncement().Provider
			if gap := now - lastAt[provider]; gap > 6*time.Second {
				t.Fatalf("provider %s hears nothing for %v, and may drop its chores", provider, gap)
			}
			announced, lastAt[provider] = announced+1, now
			tracker.Answered(now, sent, &wire.AnnouncementAck{IntervalMs: 1000})
		}
	}
	if len(lastAt) != providers || src.lookups > 3*providers*seconds || announced > providers*seconds/3 {
		t.Errorf("%d providers got %d announcements, for %d lookups", len(lastAt), announced, src.lookups)
	}
}

package partition

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/clock"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

func TestAPeriodStandsStillWhileWorkersKeysAreNotTaken(t *testing.T) {
	suspended := &wire.Directory{Keys: []*wire.StoredKey{{Key: &v1.Key{Name: "workers", Role: v1.Role_ROLE_AGENT, Suspended: true}, Doubted: true}}}
	for name, d := range map[string]*wire.Directory{"suspended": suspended, "distrusted": nil} {
		t.Run(name, func(t *testing.T) {
			g := newGroup(t)
			leader := g.leader()
			g.closeTask(&v1.CloseTaskRequest{Task: "trip", RetentionMs: 10_000})
			shrunk := func() bool {
				return leader.partition.tasks.Get(ledger.Key{Namespace: namespace, Name: "trip"}).Task.Shrunk()
			}
			leader.directory, leader.distrustsKeys = d, d == nil
			g.run(15 * time.Second)
			leader.directory, leader.distrustsKeys = nil, false
			if g.run(5 * time.Second); shrunk() {
				t.Error("10 s have passed in 5")
			}
			if g.run(10 * time.Second); !shrunk() {
				t.Error("the period does not go on")
			}
		})
	}
}

func TestASuspendedKeyStopsNoPeriodOnceItHasExpired(t *testing.T) {
	g := newGroup(t)
	leader := g.leader()
	g.closeTask(&v1.CloseTaskRequest{Task: "trip", RetentionMs: 10_000})
	shrunk := func() bool {
		return leader.partition.tasks.Get(ledger.Key{Namespace: namespace, Name: "trip"}).Task.Shrunk()
	}
	key := &v1.Key{Name: "workers", Role: v1.Role_ROLE_AGENT, Suspended: true, ExpiresAtMs: leader.UnixMs() + 15_000}
	leader.directory = &wire.Directory{Keys: []*wire.StoredKey{{Key: key, Doubted: true}}}
	if g.run(20 * time.Second); shrunk() {
		t.Error("the period ran while the key could still be confirmed")
	}
	if g.run(10 * time.Second); !shrunk() {
		t.Error("the period waits for a key that has expired")
	}
}

func TestAPeriodStandsStillWhileClocksDisagreeWhetherAKeyHasExpired(t *testing.T) {
	const day = 24 * time.Hour
	for left, stands := range map[time.Duration]bool{-day: false, 7 * day: true, 60 * day: false} {
		t.Run(left.String(), func(t *testing.T) {
			g := newGroup(t)
			leader := g.leader()
			g.closeTask(&v1.CloseTaskRequest{Task: "trip", RetentionMs: 10_000})
			key := &v1.Key{Name: "workers", Role: v1.Role_ROLE_AGENT, ExpiresAtMs: leader.UnixMs() + left.Milliseconds()}
			leader.directory = &wire.Directory{Keys: []*wire.StoredKey{{Key: key}}}
			leader.doubt = clock.Doubt{Behind: 30 * day, Lasting: true, ByMiddle: true}
			g.run(20 * time.Second)
			if shrunk := leader.partition.tasks.Get(ledger.Key{Namespace: namespace, Name: "trip"}).Task.Shrunk(); shrunk == stands {
				t.Errorf("with a key that has %v left, the period has ended: %v", left, shrunk)
			}
		})
	}
}

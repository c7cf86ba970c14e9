//go:build known

package partition

import (
	"fmt"
	"runtime"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
)

func TestKnownL201WatchedClaimsTakeBoundedMemory(t *testing.T) {
	const watched, mostMiB = 500_000, 64
	liveMiB := func() int {
		var m runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&m)
		return int(m.HeapAlloc >> 20)
	}
	l := newGroup(t).leader().partition.lead
	before := liveMiB()
	for i := range watched {
		l.tracker.Moved(l.host.Now(), l.UnixMs(), ledger.Key{Namespace: namespace, Name: fmt.Sprint("trip-", i)}, ledger.ClaimView{
			Token: fmt.Sprintf("%032x", i), Provider: "hotel", State: v1.ClaimState_CLAIM_STATE_VOID, Watched: true, MovedAtMs: l.UnixMs(),
		})
	}
	if took := liveMiB() - before; took > mostMiB {
		t.Errorf("%d watched claims take %d MiB at their leader", watched, took)
	}
	runtime.KeepAlive(l)
}

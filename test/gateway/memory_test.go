package gateway

import (
	"crypto/rand"
	"fmt"
	"runtime"
	"strings"
	"testing"

	"intentledger/client"
	"intentledger/internal/tools/rules"
)

// It measures its own process, so it does not run beside the other tests.
func TestOnlyWantedClaimsStayInMemory(t *testing.T) {
	const effects, size = 100, 900_000
	w := &world{T: t, shop: &shop{}, name: rand.Text()}
	w.serve(`"routes": {"POST /letters": {"subject": "{body.n}"}}`)
	for n := range effects {
		w.onNext(answering(201, `{}`))
		w.expect("POST /letters", fmt.Sprintf(`{"n": %d, "text": %q}`, n, strings.Repeat("x", size)), `201 done`)
	}
	liveBytes := func() int64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return int64(stats.HeapAlloc)
	}
	before, most := liveBytes(), int64(0)
	found, err := rules.AllClaims(t.Context(), connect(t, clusterAddrs(t)), w.name, func(claim *client.Claim) bool {
		if claim.Intent.Subject == "99" {
			most = max(most, liveBytes()-before)
		}
		return claim.Intent.Subject == "7"
	})
	if err != nil || len(found) != 1 || most == 0 || most > effects*size/2 {
		t.Errorf("%d claims were found, %v, and the read held %d bytes", len(found), err, most)
	}
}

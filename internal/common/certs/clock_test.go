package certs_test

import (
	"testing"
	"time"

	"intentledger/internal/common/certs"
)

func TestANodeWhoseClockIsFarBehindFitsIn(t *testing.T) {
	dir := t.TempDir()
	right, behind := must(certs.LoadNode(issue(dir, "a.invalid"))).PeerTLS(), must(certs.LoadNode(issue(dir, "b.invalid"))).PeerTLS()
	behind.Time = func() time.Time { return time.Unix(60, 0) }
	if !accepts(behind, right) || !accepts(right, behind) {
		t.Error("a node whose clock has been reset refuses its peer")
	}
}

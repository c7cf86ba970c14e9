package mcp

import (
	"testing"

	"intentledger/internal/tools/localcluster/clustertest"
)

func TestAModelIsToldWhenToAskAgainInAnOutage(t *testing.T) {
	t.Parallel()
	w := newWorld(t, clustertest.Start(t, 1).Addrs())
	w.set("wait", `"20ms"`)
	a := w.start()
	w.must(clustertest.StartOutage(t.Context(), w.ledger(), "harbour"+w.trip, "trip-"+w.trip))
	a.expect(harbour("Quayside"), "error: Not done: its provider has been failing, so nothing was sent.* ask again in 1 s")
	a.expect(summit("Peak"), "ok")
	w.holds("Peak")
}

package backup

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
	"intentledger/internal/tools/apiclient"
)

// Each page takes over twice the patience, and is never silent for a tenth of it.
func TestPagesThatAreStillArrivingAreAwaitedAFewAtATime(t *testing.T) {
	const partitions, patience = pagesAtOnce + 3, 2 * time.Second
	page := wire.Encode(&v1.ReadLogResponse{Current: true, SamePast: true, Last: &v1.LogPosition{Index: 1 << 60, Term: 1 << 60}})
	var mu sync.Mutex
	var asked, sending, most int
	count := func(more int) {
		mu.Lock()
		defer mu.Unlock()
		asked, sending = asked+max(more, 0), sending+more
		most = max(most, sending)
	}
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		count(1)
		defer count(-1)
		w.Header().Set("Content-Type", "application/proto")
		for piece := range slices.Chunk(page, 1) {
			time.Sleep(patience / 12)
			_, _ = w.Write(piece)
			w.(http.Flusher).Flush()
		}
	}))
	defer node.Close()
	client, err := apiclient.New(node.URL, apiclient.Credentials{})
	must(t, err)
	c := newCluster(Options{Client: client, Timeout: time.Minute, Progress: &Progress{}}, "")
	c.patience = patience

	var readers errgroup.Group
	for id := range uint32(partitions) {
		readers.Go(func() error {
			return c.readLog(t.Context(), &Partition{ID: id + 1, Index: 1}, func([]change) error { return nil })
		})
	}
	must(t, readers.Wait())
	if count(0); asked != partitions || most > pagesAtOnce {
		t.Errorf("%d pages were asked for, and %d at once", asked, most)
	}
}

func TestACopyIsDatedByTheClustersClock(t *testing.T) {
	clusterTime := time.Now().Add(-time.Hour)
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.Header().Set("Content-Type", "application/proto")
		_, _ = w.Write(wire.Encode(&v1.ReadLogResponse{Current: true, SamePast: true, UnixMs: clusterTime.UnixMilli()}))
	}))
	defer node.Close()
	client, err := apiclient.New(node.URL, apiclient.Credentials{})
	must(t, err)
	c, p := newCluster(Options{Client: client, Timeout: time.Minute, Progress: &Progress{}}, ""), &Partition{ID: 1, Index: 1}
	must(t, c.readLog(t.Context(), p, func([]change) error { return nil }))
	if early := clusterTime.Sub(p.Time); early < 0 || early > time.Minute {
		t.Errorf("it is dated %v before the cluster's time", early)
	}
}

package backup

import (
	"errors"
	"maps"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

type entryName struct {
	task string
	id   uint64
	atMs int64
}

// An accountant keeps books from what intentledger watch prints, by the rules of docs/feed.md.
type accountant struct {
	cursorFile  string
	paid, stale map[entryName]int64
	replays     []v1.ReplayReason
}

func (a *accountant) watch(s *site, args ...string) *run {
	return s.start("watch", append(args, "--json", "--cursor-file", a.cursorFile, "--addr", strings.Join(s.Addrs(), ","))...)
}

func (a *accountant) take(ended *run) {
	for line := range strings.Lines(ended.output.String()) {
		e := &v1.FeedEvent{}
		switch {
		case protojson.Unmarshal([]byte(line), e) != nil: // A warning, or a line that the kill cut short.
		case e.Kind == v1.FeedKind_FEED_KIND_REPLAYING:
			a.replays = append(a.replays, e.Reason)
			maps.Copy(a.stale, a.paid)
			clear(a.paid)
		case e.Paid != 0:
			name := entryName{e.Task, e.Id, e.AtMs}
			a.paid[name] = e.Paid
			delete(a.stale, name)
		}
	}
}

func (a *accountant) catchUp(s *site) {
	watch := a.watch(s, "--once")
	watch.want(0)
	a.take(watch)
}

func (s *site) entriesOf(tasks []string) map[entryName]int64 {
	paid := map[entryName]int64{}
	for _, task := range tasks {
		for _, e := range read(s.t, s.api.Ledger.ListEntries, &v1.ListEntriesRequest{Task: task}).Entries {
			paid[entryName{task, e.Id, e.AtMs}] = e.Paid
		}
	}
	return paid
}

func TestAKilledReaderMissesNothingThroughFailoversAndAMoveAndIsToldWhatARestoreRewound(t *testing.T) {
	t.Parallel()
	old, dir := newSite(t, localcluster.Options{Nodes: 3, Partitions: 4}), t.TempDir()
	a := &accountant{cursorFile: filepath.Join(t.TempDir(), "cursor"), paid: map[entryName]int64{}, stale: map[entryName]int64{}}
	old.start("feed", "--keep", "1h").want(0)
	a.catchUp(old)
	hotel := old.startSeason(8, 20*time.Millisecond)
	through := func(trouble func()) {
		watch := a.watch(old)
		hotel.await(t, 100)
		trouble()
		hotel.await(t, 100)
		watch.kill()
		a.take(watch)
		hotel.await(t, 100)
	}
	for _, node := range old.Nodes {
		through(func() { must(t, errors.Join(node.Kill(), node.Start(), old.WaitServing(t.Context()))) })
	}
	through(old.loseTheLog)
	through(func() { old.backUp(dir) })
	hotel.stop()
	a.catchUp(old)
	trips := names("trip", int(hotel.trips.Load()))
	all := old.entriesOf(trips)
	if !maps.Equal(a.paid, all) || len(a.replays) != 1 {
		t.Fatalf("the reader has %d of %d entries, after the replays %v", len(a.paid), len(all), a.replays)
	}
	old.Stop()

	s := restore(t, dir, localcluster.Options{Nodes: 3}, "--partitions", "4")
	a.catchUp(s)
	kept, rewound := s.entriesOf(trips), maps.Clone(all)
	maps.DeleteFunc(rewound, func(name entryName, _ int64) bool { return kept[name] != 0 })
	if len(rewound) == 0 || !maps.Equal(a.paid, kept) || !maps.Equal(a.stale, rewound) || a.replays[len(a.replays)-1] != v1.ReplayReason_REPLAY_REASON_RESTORED {
		t.Errorf("%d entries were kept and %d rewound. The reader has %d and %d, after the replays %v", len(kept), len(rewound), len(a.paid), len(a.stale), a.replays)
	}
}

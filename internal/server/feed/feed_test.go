package feed

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/wire"
)

type memory map[string][]byte

func (m memory) Get(key []byte) []byte                 { return slices.Clone(m[string(key)]) }
func (m memory) Put(key, value []byte)                 { m[string(key)] = append([]byte{}, value...) }
func (m memory) PutLasting(key []byte, parts [][]byte) { m.Put(key, slices.Concat(parts...)) }

// Delete leaves the bytes behind, as a real store's files do.
func (m memory) Delete(key []byte) {
	if value, there := m[string(key)]; there {
		m["\xffhidden"+string(key)] = value
		delete(m, string(key))
	}
}

func (m memory) Erase(lo, hi []byte) {
	for _, key := range m.between(lo, hi) {
		delete(m, key)
	}
}

func (m memory) between(lo, hi []byte) []string {
	return slices.Sorted(slices.Values(slices.DeleteFunc(slices.Collect(maps.Keys(m)), func(key string) bool { return key < string(lo) || key >= string(hi) })))
}

func (m memory) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	_ = slices.ContainsFunc(m.between(lo, hi), func(key string) bool { return !visit([]byte(key), m[key]) })
}

func (m memory) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	keys := m.between(lo, hi)
	slices.Reverse(keys)
	_ = slices.ContainsFunc(keys, func(key string) bool { return !visit([]byte(key), m[key]) })
}

func (m memory) ScanKeys(lo, hi []byte, visit func(key []byte) bool) {
	m.Scan(lo, hi, func(key, _ []byte) bool { return visit(key) })
}

// book stores a task with some bookings of 1 each.
func book(store memory, key ledger.Key, bookings int) {
	task := ledger.New(&ledger.Env{Store: store}, key)
	apply := func(request any) *v1.Result {
		op := wire.OpOf(request)
		if bad := ledger.Prepare(op); bad != nil {
			panic(bad.Message)
		}
		return task.Apply(wire.ForOp(key.Namespace, op), 1e12, true).Result
	}
	for i := range bookings {
		name := fmt.Sprint(i)
		attempt := apply(&v1.BeginRequest{Task: key.Name, Step: name, AttemptId: "a"}).GetBegin().Attempt
		claim := apply(&v1.ClaimRequest{Attempt: attempt, ClaimId: "c", Provider: "hotels", Intent: &v1.Intent{Kind: name}, Amount: 1, Request: make([]byte, 300)})
		apply(&v1.CommitRequest{Attempt: attempt, Token: claim.GetClaim().Claim.Token, Finish: true})
	}
	task.Save(store)
}

func TestAReplayHasEachEntryOnceWhereverItsPagesEnd(t *testing.T) {
	store := memory{}
	book(store, ledger.Key{Namespace: "travel", Name: "corporate"}, 4000)
	for i := range 600 {
		book(store, ledger.Key{Namespace: "travel", Name: fmt.Sprint(i)}, 2)
	}
	for i := range 16384 { // More keys than two pages look at.
		book(store, ledger.Key{Namespace: "other", Name: fmt.Sprint(i)}, 1)
	}
	paid := map[string]int64{}
	for place := (&wire.FeedPlace{Replay: &wire.ReplayPlace{}}); place.Replay != nil; {
		page, batch := &wire.FeedPage{Place: place}, &wire.FeedBatch{}
		if Replay(store, nil, "travel", page); batch.UnmarshalVT(page.Batch) != nil || len(batch.Events) > 2000 {
			t.Fatalf("a page has %d events", len(batch.Events))
		}
		for _, e := range batch.Events {
			paid[fmt.Sprint(e.Task, "/", e.Id)] += e.Paid
		}
	}
	if len(paid) != 5200 || slices.Max(slices.Collect(maps.Values(paid))) != 1 {
		t.Errorf("%d entries came, some perhaps twice", len(paid))
	}
}

func TestOldBatchesLeaveEveryReplicasStore(t *testing.T) {
	var leader, follower Feeds
	stores := map[*Feeds]memory{&leader: {}, &follower: {}}
	commit := func(items [][]byte) {
		if err := follower.Fold(items); err != nil {
			t.Fatal(err)
		}
		for feeds, store := range stores {
			feeds.Save(store)
			feeds.Saved()
		}
	}
	commit(leader.Judge(nil, &wire.FeedChange{Head: &wire.FeedHead{Namespace: "travel", KeepMs: 10, Version: 1}}, 0))
	f := leader.On("travel")
	place := f.Begin(0, 0, true)
	for at := range int64(100) {
		batch := leader.Batch("travel")
		*batch = wire.AppendFeedEvent(*batch, &v1.FeedEvent{AtMs: at + 1})
		commit(leader.Seal(nil, at+1))
	}
	if f.Lost(place, 0) != 0 || f.Lost(place, 7) != v1.ReplayReason_REPLAY_REASON_RESTORED {
		t.Error("a hold must begin a replay, even where new batches have taken the lost ones' numbers")
	}
	for _, step := range []struct{ keepMs, batchesLeft uint64 }{{10, 10}, {0, 0}} {
		commit(leader.Judge(nil, &wire.FeedChange{Head: &wire.FeedHead{Namespace: "travel", KeepMs: step.keepMs, Version: f.head.Version + 1}}, 0))
		commit(leader.Judge(nil, Expired(stores[&leader], f.Stored(), 100), 100))
		if len(stores[&leader]) != 1+int(step.batchesLeft) || !maps.EqualFunc(stores[&leader], stores[&follower], slices.Equal) {
			t.Errorf("with %v the stores have %d and %d records", step, len(stores[&leader]), len(stores[&follower]))
		}
	}
	if f.Lost(place, 0) != v1.ReplayReason_REPLAY_REASON_EXPIRED {
		t.Error("a reader would miss the batches unawares")
	}
}

func TestANewFeedCoversWhatIsLaterThanAnyEarlierStampCanBe(t *testing.T) {
	var leader, successor, reelected, restarted Feeds
	for _, unixMs := range []int64{5000, 5300, 5100} { // The clock goes back.
		reelected.Stamped(nil, unixMs)
		if err := errors.Join(successor.Fold(leader.Stamped(nil, unixMs)), reelected.Fold(nil)); err != nil {
			t.Fatal(err)
		}
	}
	store := memory{}
	leader.Save(store)
	restarted.Load(store[HeadPrefix+ceilingName])
	for feeds, latestMs := range map[*Feeds]int64{&leader: 5300, &successor: 6000, &reelected: 6000, &restarted: 6000} {
		feeds.Judge(nil, &wire.FeedChange{Head: &wire.FeedHead{Namespace: "travel", KeepMs: 10, Version: 1}}, 5200)
		if f := feeds.On("travel"); f.Covers(latestMs) || !f.Covers(latestMs+1) {
			t.Errorf("with stamps up to %d, the feed is %v", latestMs, f.head)
		}
	}
}

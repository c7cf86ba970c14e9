package backup

import (
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/client"
	"intentledger/internal/tools/localcluster"
)

func (s *site) paidSince(since time.Time) int64 {
	return s.paid(&v1.ListSpendingRequest{FromMs: since.UnixMilli()})
}

// leftSince is paidSince for a period whose erased tasks no feed has kept.
func (s *site) leftSince(since time.Time) int64 {
	return s.paid(&v1.ListSpendingRequest{FromMs: since.UnixMilli(), AllowPartial: true})
}

func (s *site) paid(request *v1.ListSpendingRequest) (paid int64) {
	for {
		page := read(s.t, s.api.Review.ListSpending, request)
		for _, total := range page.Totals {
			paid += total.Paid
		}
		if request.Cursor = page.NextCursor; request.Cursor == "" {
			return paid
		}
	}
}

func (s *site) spendAndErase(task string, amount int64) {
	must(s.t, s.spend(task, task, amount))
	read(s.t, s.api.Review.CloseTask, &v1.CloseTaskRequest{Task: task, RetentionMs: 1})
	until(s.t, task+" is erased", func() bool {
		return read(s.t, s.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: task}).Closure.ShrunkAtMs != 0
	})
}

func TestWatchAndFindEndOnceTheLedgerHasMoved(t *testing.T) {
	t.Parallel()
	first := newSite(t, oneNode)
	first.start("feed", "--keep", "1h").want(0)
	watch := first.start("watch", "--timeout", "2s")
	standbyOf(first, oneNode, "--replicas", "1").standby("switch", first, "--max-pause", "1m").want(0)
	for _, command := range []*run{watch, first.start("find", "ann"), first.start("spending", "--from", "1h")} {
		impatience := time.AfterFunc(30*time.Second, func() { _ = command.cmd.Process.Kill() })
		command.want(1, "MOVED")
		impatience.Stop()
	}
}

func TestSumsAndReadersKeepErasedTasksThroughThreeSwitches(t *testing.T) {
	t.Parallel()
	at := newSite(t, localcluster.Options{Nodes: 1, Partitions: 3})
	must(t, at.ledger.SetProvider(t.Context(), client.Provider{Name: "inn"}))
	beforeTheFeed := time.Now()
	at.start("feed", "--keep", "1h").want(0)
	cursor := read(t, at.ledger.Feed, "now").Cursor

	var eras []time.Time
	const perEra, keptPerEra = 407, 7
	for _, partitions := range []string{"2", "5", "4"} {
		eras = append(eras, time.Now())
		for _, task := range names("kept"+partitions, keptPerEra) {
			must(t, at.spend(task, task, 1))
		}
		at.spendAndErase("erased"+partitions, perEra-keptPerEra)
		next := standbyOf(at, oneNode, "--partitions", partitions, "--replicas", "1")
		next.standby("switch", at, "--max-pause", "1m").want(0)
		at = next
		for i, since := range eras {
			if paid, want := at.paidSince(since), int64(perEra*(len(eras)-i)); paid != want {
				t.Errorf("after switch %d, the sum since cluster %d began is %d, not %d", len(eras), i+1, paid, want)
			}
		}
	}
	if paid := at.leftSince(beforeTheFeed); paid != 3*keptPerEra {
		t.Errorf("for a period that no feed covers, the stored tasks add up to %d", paid)
	}

	paid := map[string]int64{}
	until(t, "the first cluster's cursor has brought every payment", func() bool {
		page := read(t, at.ledger.Feed, cursor)
		for _, e := range page.Events {
			if e.Kind == v1.FeedKind_FEED_KIND_REPLAYING {
				t.Fatalf("a replay begins: %v", e)
			}
			if e.Paid != 0 {
				paid[e.Task] = e.Paid
			}
		}
		cursor = page.Cursor
		return len(paid) == 3*(keptPerEra+1)
	})
}

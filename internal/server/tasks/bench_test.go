package tasks

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
)

// midTrip returns the changes of a task that has finished two steps, and is in the call of its third.
func midTrip(b *testing.B) (changes []facts.Change) {
	p, task := newPair(b), numbered("trip", 0)
	p.logged = &changes
	for step := range 3 {
		a := p.begin(task, step)
		claim := &v1.ClaimRequest{
			Attempt: a, ClaimId: fmt.Sprintf("%016d", step), Provider: "hotel",
			Intent: &v1.Intent{Kind: "lodging", Subject: fmt.Sprint("guest", step)}, Request: make([]byte, 300),
		}
		token := p.do(task, claim).GetClaim().Claim.Token
		if step < 2 {
			p.do(task, &v1.CommitRequest{Attempt: a, Token: token, Receipt: make([]byte, 300), Finish: true})
		}
	}
	return changes
}

type deafObserver struct{}

func (deafObserver) AttemptBegan(*ledger.Task, string, uint64, uint32) {}
func (deafObserver) AttemptEnded(*ledger.Task, string, uint64)         {}
func (deafObserver) ClaimMoved(*ledger.Task, ledger.ClaimView)         {}

func collect() (took time.Duration, heap uint64) {
	runtime.GC()
	runtime.GC() // The second empties the pools.
	began := time.Now()
	runtime.GC()
	took = time.Since(began)
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return took, stats.HeapAlloc
}

// BenchmarkFollower compares a follower that folds with one that keeps bytes. Run it with -cpu 2 -benchtime 1x.
func BenchmarkFollower(b *testing.B) {
	for _, count := range []int{40_000, 200_000} {
		for _, form := range []string{"folded", "packed"} {
			b.Run(fmt.Sprint(form, "/", count), func(b *testing.B) {
				for b.Loop() {
					followAndLead(b, count, form == "packed")
				}
			})
		}
	}
}

func followAndLead(b *testing.B, count int, packed bool) {
	changes, c := midTrip(b), newStoredCache(b)
	names := make([]string, count)
	for i := range names {
		names[i] = numbered("trip", i).Name
	}
	_, emptyHeap := collect()
	began := time.Now()
	for _, change := range changes {
		if !packed {
			change.Listing = facts.Unlisted
		}
		for _, change.Task = range names {
			_, err := c.Follow(change)
			must(b, err)
		}
	}
	b.ReportMetric(float64(time.Since(began))/float64(count), "follow-ns/task")
	took, heap := collect()
	b.ReportMetric(took.Seconds()*1000, "collect-ms")
	b.ReportMetric(float64(heap-emptyHeap)/float64(count), "heap-B/task")

	began, c.leads = time.Now(), true
	c.BeginTakeover(func(e *Entry) { e.Task.Replay(deafObserver{}, &ledger.ReplayCursor{}, 64) })
	for done := false; !done; {
		_, done = c.NextBig()
	}
	b.ReportMetric(time.Since(began).Seconds()*1000, "until-serving-ms")
	finish(c.IntroduceNext)
	b.ReportMetric(float64(time.Since(began))/float64(count), "takeover-ns/task")
}

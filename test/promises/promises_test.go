package main

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"intentledger/internal/tools/localcluster"
	"intentledger/internal/tools/localcluster/clustertest"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func clientOf(t *testing.T, cluster *localcluster.Cluster) *client {
	c, err := newClient(cluster.Addrs(), "", "")
	must(t, err)
	t.Cleanup(c.http.CloseIdleConnections)
	return c
}

// recordThroughFaults kills, pauses and restarts nodes under load. All are running when it returns.
func recordThroughFaults(t *testing.T, cluster *localcluster.Cluster, seed uint64) []event {
	c := clientOf(t, cluster)
	var history []event
	done := make(chan error, 1)
	go func() {
		var err error
		history, err = generate(t.Context(), c, seed, 16, 8*time.Second)
		done <- err
	}()
	each := func(do func(*localcluster.Node) error, nodes ...int) {
		for _, i := range nodes {
			must(t, do(cluster.Nodes[i]))
		}
		time.Sleep(900 * time.Millisecond)
	}
	time.Sleep(time.Second)
	each((*localcluster.Node).Kill, 0)
	each((*localcluster.Node).Start, 0)
	each((*localcluster.Node).Pause, 1)
	each((*localcluster.Node).Resume, 1)
	each((*localcluster.Node).Kill, 0, 1, 2)
	each((*localcluster.Node).Start, 1, 2)
	each((*localcluster.Node).Start, 0)
	must(t, <-done)
	return history
}

// A slow machine gets less done in a round, so it may need several to show everything. Each must be clean.
func TestPromisesHoldWhileNodesFail(t *testing.T) {
	const maxRounds = 4
	cluster := clustertest.Start(t, 3)
	unseen := []string{
		"Commit ok", "Claim FENCED", "Claim CONFLICT", "Claim UNRESOLVED", "Begin unknown", inDoubt,
		"CloseTask ok", onAStream, atAFinishedStep, withAnOldClaim,
		"Begin UNDONE", "Claim UNDONE", "Resolve UNDONE", "Mark ok", toolNeverRead + " ok", dryGrants, reopened,
		"tour: " + replace, "tour: " + swap, "tour: " + amend, "tour: Report ok", "tour: ClaimAll ok", "tour: a charge granted on its base",
	}
	for seed := uint64(1); seed <= maxRounds && len(unseen) > 0; seed++ {
		history := recordThroughFaults(t, cluster, seed)
		for _, v := range check(history) {
			t.Error(v)
		}
		if t.Failed() {
			kept := filepath.Join(os.TempDir(), fmt.Sprintf("promises-%d-%d.jsonl", os.Getpid(), seed))
			must(t, save(kept, history))
			t.Fatalf("to check this record again: go run ./test/promises -check %s", kept)
		}
		counts := tally(history)
		unseen = slices.DeleteFunc(unseen, func(what string) bool { return counts[what] > 0 })
	}
	if len(unseen) > 0 {
		t.Errorf("the run had none of %q, so it shows too little", unseen)
	}
}

func TestNothingIsAnsweredWithoutAMajority(t *testing.T) {
	cluster := clustertest.Start(t, 3)
	c := clientOf(t, cluster)
	c.ask(t.Context(), "", "SetProvider", request{Name: "p"})
	var claims []request // Enough tasks that the survivor leads some.
	for i := range 24 {
		begun := c.ask(t.Context(), "", "Begin", request{Task: fmt.Sprint(i), Step: "a", AttemptID: "1", LeaseMs: longLease})
		claims = append(claims, request{Attempt: begun.Reply.Attempt, ClaimID: "1", Intent: intent{Kind: "car"}, Provider: "p"})
	}
	must(t, cluster.Nodes[1].Kill())
	must(t, cluster.Nodes[2].Kill())
	c.urls = c.urls[:1]
	inLanes(2*len(claims), func(i int) {
		method, req := "Claim", claims[i/2]
		if i%2 == 1 {
			method, req = "ListEffects", request{Task: req.Attempt.Task}
		}
		if e := c.send(t.Context(), "", method, req); e.Outcome != unknown {
			t.Errorf("one node of three answered %s: %s", method, describe(e.Outcome, e.Reply))
		}
	})

	must(t, cluster.Nodes[1].Start())
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	for _, req := range claims {
		if e := c.ask(ctx, "", "Claim", req); !e.Reply.Granted {
			t.Fatalf("two nodes of three answered %s %s", e.Outcome, e.Message)
		}
	}
}

// The events of retriedTrip, by position.
const (
	firstBegin = iota
	firstClaim
	takeover
	gatedClaim
	checkHandedOut
	firstBarred
	secondClaim
	secondCall
	secondCommit
	staleFinish
	_
	lastList
)

// retriedTrip is a correct history: an attempt is superseded with a claim open, and its retry books.
func retriedTrip() []event {
	one, two := attempt{"t", "a", 1}, attempt{"t", "a", 2}
	slot := func(by attempt, state string) claim {
		return claim{
			Token: strings.Repeat(string(rune('A'+by.Epoch)), 20), Task: "t", Step: "a", Epoch: by.Epoch, Fence: by.Epoch,
			Intent: intent{Kind: "car"}, Provider: "p." + opaque, Request: []byte("r"), State: state,
		}
	}
	ask := func(by attempt) request {
		return request{Attempt: by, Intent: intent{Kind: "car"}, Provider: "p." + opaque, Request: []byte("r")}
	}
	booked := slot(two, committed)
	booked.CommitSeq, booked.CommitEpoch = 1, 2
	history := []event{
		{Method: "Begin", Request: request{Task: "t", Step: "a", AttemptID: "1", LeaseMs: longLease}, Reply: reply{Attempt: one}},
		{Method: "Claim", Request: ask(one), Reply: reply{Granted: true, Claim: slot(one, claimed)}},
		{
			Method: "Begin", Request: request{Task: "t", Step: "a", AttemptID: "2", LeaseMs: longLease, Takeover: true},
			Reply: reply{Attempt: two, Inherited: []claim{slot(one, inDoubt)}},
		},
		{Method: "Claim", Request: ask(two), Outcome: "UNRESOLVED"},
		{Method: "PollChores", Reply: reply{Chores: []chore{{ID: "c", Claim: slot(one, inDoubt)}}}},
		{
			Method: "Settle", Request: request{Findings: []finding{{Token: slot(one, "").Token, ChoreID: "c", Outcome: barred}}},
			Reply: reply{Claims: []claim{slot(one, void)}},
		},
		{Method: "Claim", Request: ask(two), Reply: reply{Granted: true, Claim: slot(two, claimed)}},
		{Method: providerActed, Reply: reply{Claim: slot(two, claimed)}},
		{Method: "Commit", Request: request{Attempt: two, Token: booked.Token}, Reply: reply{Claim: booked}},
		{Method: "Finish", Request: request{Attempt: one}, Outcome: "FENCED"},
		{Method: "GetTask"},
		{Method: "ListEffects", Reply: reply{Effects: []effect{{1, booked}}}},
	}
	for i := range history {
		e := &history[i]
		e.Task, e.Sent, e.Answered = "t", time.Duration(2*i)*time.Second, time.Duration(2*i+1)*time.Second
		if e.Outcome == "" {
			e.Outcome = ok
		}
	}
	return history
}

// after returns h with a copy of one event that has been changed, and comes just after another.
func after(h []event, position, copyOf int, change func(*event)) []event {
	e := h[copyOf]
	e.Sent, e.Answered = h[position].Answered+1, h[position].Answered+2
	change(&e)
	return append(h, e)
}

// keptDuringACancel has one cancel note its seq, begin once the effect is found, and end as KEPT.
func keptDuringACancel(h []event, waitMs int) []event {
	h = h[:firstBarred+1]
	token := h[firstClaim].Reply.Claim.Token
	settles := func(outcome string) func(*event) {
		return func(e *event) {
			c := h[firstClaim].Reply.Claim
			c.State = found
			e.Request.Findings, e.Reply.Claims = []finding{{Token: token, Outcome: outcome}}, []claim{c}
		}
	}
	settles(exists)(&h[firstBarred])
	h = after(h, firstBarred, firstBarred, settles(kept))
	h[gatedClaim].Method, h[gatedClaim].Outcome = "Resolve", "CONFLICT"
	h[gatedClaim].Request = request{Attempt: h[takeover].Reply.Attempt, Token: token, Resolution: cancel, Seq: 1}
	return after(h, takeover, gatedClaim, func(e *event) {
		e.Request.Seq, e.Request.WaitMs, e.Outcome, e.Answered = 2, waitMs, "KEPT", time.Minute
	})
}

// keptBeforeAClose has a close that cancels meet a kept effect, and a later claim that is in doubt.
func keptBeforeAClose(h []event, listed bool) []event {
	list, kept := h[lastList], h[firstClaim].Reply.Claim
	kept.State, kept.CommitSeq = committed, 1
	if list.Reply = (reply{}); listed {
		list.Reply.Effects = []effect{{1, kept}}
	}
	h = keptDuringACancel(h, 60_000)
	h = after(h, firstClaim, firstClaim, func(e *event) {
		c := &e.Reply.Claim
		c.Request, c.Intent.Kind, c.Token, c.Fence = []byte("x"), "lodging", strings.Repeat("X", 20), 2
		e.Request.Request, e.Request.Intent = c.Request, c.Intent
	})
	later := h[len(h)-1].Reply.Claim
	later.State = inDoubt
	h[takeover].Reply.Inherited = append(h[takeover].Reply.Inherited, later)
	h = after(h, firstClaim, firstClaim, func(e *event) { e.Method = providerActed })
	list.Sent, list.Answered = 3*time.Minute, 4*time.Minute
	return append(h, list, event{
		Task: "t", Method: "CloseTask", Request: request{Task: "t", Cancel: true}, Outcome: ok, Sent: 2 * time.Minute, Answered: 2*time.Minute + 1,
	})
}

// cancelledAfterFinish has another step cancel the booking of one that finished, which is then retried.
func cancelledAfterFinish(h []event, retry string) []event {
	h[staleFinish].Request.Attempt.Epoch, h[staleFinish].Outcome = 2, ok
	other := attempt{"t", "b", 1}
	h = after(h, lastList, firstBegin, func(e *event) { e.Request.Step, e.Request.AttemptID, e.Reply.Attempt = "b", "3", other })
	h = after(h, len(h)-1, gatedClaim, func(e *event) {
		e.Method, e.Request = "Resolve", request{Attempt: other, Token: h[secondCommit].Request.Token, Resolution: cancel}
	})
	return after(h, len(h)-1, takeover, func(e *event) { e.Request.AttemptID, e.Outcome, e.Reply = "4", retry, reply{Done: retry == ok} })
}

// finishedAgainUnanswered has a step be done, undone and reopened, and then finish with no answer.
func finishedAgainUnanswered(h []event) []event {
	h = cancelledAfterFinish(h, "UNRESOLVED")
	then := func(copyOf int, change func(*event)) { h = after(h, len(h)-1, copyOf, change) }
	answers := func(outcome string, r reply) func(*event) {
		return func(e *event) { e.Request.AttemptID, e.Outcome, e.Reply = fmt.Sprint(len(h)), outcome, r }
	}
	gone, three := h[secondCommit].Reply.Claim, attempt{"t", "a", 3}
	gone.State = compensated
	then(firstBarred, func(e *event) {
		e.Request.Findings, e.Reply.Claims = []finding{{Token: gone.Token, Outcome: cancelled}}, []claim{gone}
	})
	then(takeover, answers("UNDONE", reply{Finish: 2}))
	then(takeover, func(e *event) { e.Request.AttemptID, e.Request.Reopen, e.Reply = "again", 2, reply{Attempt: three} })
	then(staleFinish, func(e *event) { e.Request.Attempt, e.Outcome = three, unknown })
	then(takeover, answers(ok, reply{Done: true}))
	return after(h, staleFinish, takeover, answers(ok, reply{Done: true}))
}

func TestDoctoredHistoriesAreCaught(t *testing.T) {
	const order = "not linearizable"
	closing := func(cancel bool) func(*event) {
		return func(e *event) {
			e.Method, e.Request, e.Reply = "CloseTask", request{Task: "t", Cancel: cancel}, reply{}
		}
	}
	noReply := func(e *event) { e.Reply = reply{} }
	for _, c := range []struct {
		name, want string
		doctor     func(h []event) []event
	}{
		{"untouched", "", func(h []event) []event { return h }},
		{"a commit whose answer was lost", "", func(h []event) []event {
			h[secondCommit].Outcome, h[secondCommit].Reply = unknown, reply{}
			return h
		}},
		{"an acknowledged commit is lost", "wrong at the end", func(h []event) []event {
			noReply(&h[lastList])
			return h
		}},
		{"a stale read", order, func(h []event) []event { return after(h, secondCommit, lastList, noReply) }},
		{"a read from the future", order, func(h []event) []event { return after(h, secondClaim, lastList, func(*event) {}) }},
		{"a slot is granted twice", order, func(h []event) []event {
			return after(h, secondClaim, secondClaim, func(e *event) {
				c := &e.Reply.Claim
				e.Request.Request, c.Request, c.Token, c.Fence = []byte("x"), []byte("x"), strings.Repeat("X", 20), 3
			})
		}},
		{"two calls act", "double booking", func(h []event) []event {
			return after(h, secondCall, secondCall, func(e *event) { e.Reply = h[firstClaim].Reply })
		}},
		{"a superseded attempt commits", order, func(h []event) []event {
			return after(h[:gatedClaim], takeover, firstClaim, func(e *event) {
				c := &e.Reply.Claim
				e.Method, e.Request.Token, e.Reply.Granted = "Commit", c.Token, false
				c.State, c.CommitSeq, c.CommitEpoch = committed, 1, 1
			})
		}},
		{"a superseded attempt finishes", order, func(h []event) []event {
			h[staleFinish].Outcome = ok
			return h
		}},
		{"a step is done with a claim in doubt", order, func(h []event) []event {
			return after(h[:checkHandedOut], gatedClaim, gatedClaim, func(e *event) { e.Method, e.Outcome = "Finish", ok })
		}},
		{"a grant passes the gate", order, func(h []event) []event {
			h[gatedClaim].Outcome, h[gatedClaim].Reply = ok, h[secondClaim].Reply
			return h
		}},
		{"absent voids with no bound", order, func(h []event) []event {
			h[firstBarred].Request.Findings[0].Outcome = absent
			return h
		}},
		{"a lease ends early", order, func(h []event) []event {
			return after(h, firstClaim, staleFinish, func(*event) {})
		}},
		{"a release is refused because of itself", errServedTwice.Error(), func(h []event) []event {
			return after(h, firstClaim, staleFinish, func(e *event) { e.Method = "Release" })
		}},
		{"a refused claim is granted", errServedTwice.Error(), func(h []event) []event {
			h[secondClaim].Sent, h[secondClaim].Outcome, h[secondClaim].Reply = h[gatedClaim].Sent, "UNRESOLVED", reply{}
			return h
		}},
		{"a shed request leaves no trace", "", func(h []event) []event {
			return after(h, firstClaim, takeover, func(e *event) { e.Outcome, e.Reply = shed, reply{} })
		}},
		{"a shed request takes an epoch", order, func(h []event) []event {
			h[takeover].Outcome, h[takeover].Reply = shed, reply{}
			return h
		}},
		{"an unanswered copy excuses no stale read", order, func(h []event) []event {
			h = after(h, secondCall, secondCommit, func(e *event) { e.Outcome, e.Reply = unknown, reply{} })
			return after(h, secondCommit, lastList, noReply)
		}},
		{"a finished step runs again", order, func(h []event) []event {
			h[staleFinish].Request.Attempt.Epoch, h[staleFinish].Outcome = 2, ok
			return after(h, lastList, takeover, func(e *event) {
				e.Request.AttemptID, e.Reply = "3", reply{Attempt: attempt{"t", "a", 1}}
			})
		}},
		{"a close keeps a commit", "", func(h []event) []event { return after(h, secondCommit, firstBegin, closing(false)) }},
		{"a close cancels nothing", order, func(h []event) []event { return after(h, secondCommit, firstBegin, closing(true)) }},
		{"an attempt commits after a close", order, func(h []event) []event { return after(h, secondCall, firstBegin, closing(false)) }},
		{"a waiting cancel is judged three times", "", func(h []event) []event { return keptDuringACancel(h, 60_000) }},
		{"a cancel that does not wait is judged three times", order, func(h []event) []event { return keptDuringACancel(h, 0) }},
		{"a close commits a kept effect at once", "", func(h []event) []event { return keptBeforeAClose(h, true) }},
		{"a kept effect waits for a turn", order, func(h []event) []event { return keptBeforeAClose(h, false) }},
		{"a check calls for a tool that never read its token", "unwanted call", func(h []event) []event {
			return after(h, secondClaim, secondCall, func(e *event) { e.Method = toolNeverRead })
		}},
		{"a claim that was marked unread falls in doubt", order, func(h []event) []event {
			return after(h, firstClaim, firstClaim, func(e *event) {
				e.Method, e.Request, e.Reply = "Mark", request{Attempt: e.Request.Attempt, Token: e.Reply.Claim.Token}, reply{}
			})
		}},
		{"an unanswered finish of a reopened step", "", finishedAgainUnanswered},
		{"a step waits while its effect is cancelled", "", func(h []event) []event { return cancelledAfterFinish(h, "UNRESOLVED") }},
		{"a step is done while its effect is cancelled", order, func(h []event) []event { return cancelledAfterFinish(h, ok) }},
		{"a token is used again", "bad token", func(h []event) []event {
			h[secondClaim].Reply.Claim.Token = h[firstClaim].Reply.Claim.Token
			return h
		}},
		{"a task never ends", "never ended", func(h []event) []event {
			return after(h, lastList, firstBegin, func(e *event) { e.Method = taskNeverEnded })
		}},
	} {
		t.Run(c.name, func(t *testing.T) {
			got := check(c.doctor(retriedTrip()))
			caught := slices.ContainsFunc(got, func(err error) bool { return strings.Contains(err.Error(), c.want) })
			if caught != (c.want != "") {
				t.Errorf("want %q, got %v", c.want, got)
			}
		})
	}
}

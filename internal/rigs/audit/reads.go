package audit

import (
	"fmt"
	"slices"
	"time"
)

// window is when an entry may have joined the list.
type window struct{ earliest, latest time.Duration }

// checkReads decides whether the task's reads are linearizable, in O(n).
//
// The list only grows, so the longest read fixes the order of all the writes that it shows,
// and a read of length k falls between writes k and k+1. What remains is to give each write
// a moment. Write k must come after its request was sent, after the provider acted, and after
// the start of every read shorter than k; and before its acknowledgement and the end of every
// read of length k or more. Placing each as early as that allows succeeds if any placing
// does. A write that no read shows and nobody acknowledged is taken never to have happened.
func (j *judge) checkReads() {
	n := len(j.list)
	// lastStart[k] is the latest start of a read of length k, and firstEnd[k] the earliest
	// end of a read of length k or more.
	lastStart, firstEnd := make([]time.Duration, n+1), slices.Repeat([]time.Duration{never}, n+2)
	for _, r := range j.reads {
		if r.Outcome != OK {
			j.find(NonlinearizableReads, stepsOf(j.claim(r.Token), j.claim(j.list[r.Booking].Token)),
				"a read at %s has %s in place %d, where another read had %s", clock(r.At), r.Token, r.Booking+1, j.list[r.Booking].Token)
			continue
		}
		if r.Seq > 0 && j.list[r.Seq-1].GaveWay != NoState {
			c := j.claim(j.list[r.Seq-1].Token)
			j.find(NonlinearizableReads, stepsOf(c), "a read at %s shows %s giving way, and no successor", clock(r.At), c.token)
		}
		lastStart[r.Seq], firstEnd[r.Seq] = max(lastStart[r.Seq], r.Since), min(firstEnd[r.Seq], r.At)
	}
	for k := n; k > 0; k-- {
		firstEnd[k] = min(firstEnd[k], firstEnd[k+1])
	}

	var moment time.Duration // of the write before
	var cause *claim
	commits, compensations, gaveWay := map[*claim]bool{}, map[*claim]bool{}, map[*claim]bool{}
	for k, e := range j.list {
		c := j.claim(e.Token)
		var w window
		var wrong string
		switch stands := commits[c] && !compensations[c]; {
		case e.Compensation:
			w, wrong = compensationWindow(c, stands)
			compensations[c] = true
		case e.GaveWay != NoState:
			w, wrong = window{0, never}, j.whyNotGivenWay(k, stands && !gaveWay[c])
			gaveWay[c] = true
		case c.base() != nil && !compensations[c.base()] && !j.followsItsBase(k):
			wrong = "the effect that it follows did not give way just before"
		default:
			w, wrong = j.commitWindow(c, e, uint64(k+1), commits[c])
		}
		commits[c] = true
		if wrong != "" {
			j.find(NonlinearizableReads, stepsOf(c), "a read has %s in place %d, but %s", c.token, k+1, wrong)
			continue
		}
		if earliest := max(w.earliest, lastStart[k]); earliest >= moment {
			moment, cause = earliest, c
		}
		if latest := min(w.latest, firstEnd[k+1]); moment > latest {
			j.find(NonlinearizableReads, stepsOf(c, cause), "place %d (%s) was filled by %s, yet by the order of requests and reads not before %s",
				k+1, c.token, clock(latest), clock(moment))
			moment = latest
		}
	}

	moment = max(moment, lastStart[n])
	for _, c := range j.claims {
		acknowledged, what := never, ""
		if !commits[c] && c.committedAt != never {
			acknowledged, what = min(c.committedAt, c.compensatedAt), "commit"
		} else if commits[c] && !compensations[c] {
			acknowledged, what = c.compensatedAt, "compensation"
		}
		if acknowledged < moment {
			j.find(NonlinearizableReads, stepsOf(c), "the %s of %s was acknowledged at %s, but a read that shows the list as of %s or later lacks it",
				what, c.token, clock(acknowledged), clock(moment))
		}
	}
}

// commitWindow places a commit, or says why the entry cannot be right.
func (j *judge) commitWindow(c *claim, e Entry, seq uint64, repeated bool) (w window, wrong string) {
	w = window{never, min(c.committedAt, c.compensatedAt)}
	for _, r := range c.requests {
		if r.epoch == e.Epoch && r.mayHaveLanded() {
			w.earliest = min(w.earliest, r.since)
		}
	}
	made := slices.IndexFunc(c.bookings, func(b *booking) bool { return b.sum == e.Sum })
	switch {
	case repeated:
		return w, "it is in an earlier place too"
	case e.assumed() && c.granted && !j.opt.Providers[c.provider].Assumes:
		return w, "it is assumed, and its provider has no such order"
	case e.assumed():
		return window{0, w.latest}, ""
	case w.earliest == never:
		return w, fmt.Sprintf("no commit or adoption of it by epoch %d can have landed", e.Epoch)
	case made < 0:
		return w, "its provider, request, amount or result is not that of any effect made under the token"
	case slices.ContainsFunc(c.seqs, func(s uint64) bool { return s != seq }):
		return w, fmt.Sprintf("clients were told that its place is %v", c.seqs)
	}
	w.earliest = max(w.earliest, c.bookings[made].at)
	return w, ""
}

func compensationWindow(c *claim, followsCommit bool) (w window, wrong string) {
	switch {
	case !followsCommit:
		return w, "that compensation follows no standing commit"
	case c.assumed && len(c.bookings) == 0: // Its caller may have said late that it made no call.
		return window{0, c.compensatedAt}, ""
	case len(c.bookings) > 0 && c.bookings[0].failed:
		return window{c.bookings[0].undoneAt, c.compensatedAt}, ""
	case c.cancelSince == never:
		return w, "no client asked to cancel it"
	case len(c.bookings) == 0 || c.bookings[0].standing():
		return w, "its provider never cancelled it"
	}
	return window{max(c.cancelSince, c.bookings[0].undoneAt), c.compensatedAt}, ""
}

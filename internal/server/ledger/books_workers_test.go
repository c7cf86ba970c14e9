package ledger_test

import (
	"fmt"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

// The workers of books_test.go.

// A moneyJob is a step, and its calls as the ends of scenarios' lines. "cancel KIND" cancels what stands of a kind.
type moneyJob struct {
	step       string
	calls      []string
	deliveries int
}

// A moneyWorker is one delivery of a job.
type moneyWorker struct {
	*moneyJob
	attempt     string
	view        string
	next, tries int
	granted     *v1.Claim
	sent        bool
	cancels     string // The id of the effect that it is cancelling.
}

func (trip *moneyTrip) planJobs() {
	pay := func(price int) []string {
		charge, hold := fmt.Sprintf("payment for=charge amount=%d needs=@room priced", price), fmt.Sprintf("payment for=hold amount=%d needs=@room", price+200)
		differs := []string{" if=replace", " if=swap"}[trip.IntN(2)]
		return [][]string{
			{charge + differs},
			{hold + differs, fmt.Sprintf("payment for=capture needs=@room priced amount=%d rest", price)},
			{hold + differs, fmt.Sprintf("payment for=capture needs=@room priced amount=%d", price), "payment for=release"},
			{hold + differs, fmt.Sprintf("payment for=capture needs=@room priced amount=%d", price)},
		}[trip.IntN(4)]
	}
	stay := func(price int) []string {
		return append([]string{fmt.Sprintf("room for=book request=%d amount=%[1]d if=swap", price)}, pay(price)...)
	}
	trip.jobs = []*moneyJob{{step: "book", calls: stay(300)}}
	for i := range 1 + trip.IntN(5) {
		job, n := &moneyJob{step: fmt.Sprint("job", i)}, 1+trip.IntN(3)
		refund := fmt.Sprintf("payment for=refund key=return-%d amount=%d", n, 10*n)
		switch draw := trip.IntN(100); {
		case draw < 45:
			job.calls = []string{refund}
		case draw < 60:
			job.calls = []string{fmt.Sprintf("payment for=add key=%s amount=%d", job.step, []int{25, -15}[trip.IntN(2)])}
		case draw < 80:
			job.calls = stay(400 + 10*i)
		case draw < 90:
			job.calls = append([]string{refund}, stay(400+10*i)...)
		default:
			job.calls = []string{"cancel room", "cancel payment"}
		}
		trip.jobs = append(trip.jobs, job)
	}
}

// work takes one worker a little further, or delivers a job. Only in troubled times does a worker die.
func (trip *moneyTrip) work(troubled bool) {
	if len(trip.jobs) > 0 && (len(trip.workers) == 0 || troubled && trip.chance(4)) {
		trip.deliverJob(troubled)
		return
	}
	if len(trip.workers) == 0 {
		return
	}
	w := trip.workers[trip.IntN(len(trip.workers))]
	if troubled && trip.chance(4) {
		trip.do("expire %s", w.attempt)
		if trip.seen["crash"]++; w.granted == nil || trip.chance(50) {
			trip.stop(w, true)
			return
		}
		trip.seen["zombie"]++
	}
	switch {
	case w.granted != nil:
		trip.send(w, troubled)
	case w.next == len(w.calls):
		trip.heed(w, trip.do("finish %s seen=%s", w.attempt, w.view))
	case strings.HasPrefix(w.calls[w.next], "cancel"):
		trip.cancel(w)
	default:
		trip.claim(w)
	}
}

func (trip *moneyTrip) deliverJob(troubled bool) {
	job := trip.jobs[0]
	trip.jobs, job.deliveries = trip.jobs[1:], job.deliveries+1
	begun := trip.do("begin %s %s takeover", job.step, trip.newName("a"))
	if troubled && trip.chance(20) || begun.GetError().GetRefusal().GetMayPass() && job.deliveries < 20 {
		trip.jobs = append(trip.jobs, job)
	}
	if attempt := begun.GetBegin().GetAttempt(); attempt != nil {
		trip.workers = append(trip.workers, &moneyWorker{moneyJob: job, attempt: fmt.Sprintf("%s/%d", job.step, attempt.Epoch)})
		for _, c := range begun.GetBegin().Inherited {
			if c.State == v1.ClaimState_CLAIM_STATE_FOUND {
				trip.do("adopt %s/%d %s provisional", job.step, attempt.Epoch, trip.ids[c.Token])
			}
		}
	}
}

func (trip *moneyTrip) stop(w *moneyWorker, again bool) {
	trip.workers = slices.DeleteFunc(trip.workers, func(other *moneyWorker) bool { return other == w })
	if again && w.deliveries < 8 {
		trip.jobs = slices.Insert(trip.jobs, 0, w.moneyJob)
	}
}

// heed does what an SDK does with an answer, and reports whether the request has succeeded.
func (trip *moneyTrip) heed(w *moneyWorker, result *v1.Result) bool {
	refusal := result.GetError().GetRefusal()
	w.tries++
	switch reason := refusal.GetReason(); {
	case result.GetFinish() != nil:
		trip.stop(w, false)
	case result.GetError() == nil:
		w.tries = 0
		return true
	case reason == v1.Reason_REASON_FENCED:
		trip.stop(w, true)
	case reason == v1.Reason_REASON_STALE && w.tries < 30:
		w.view = trip.newName("v")
		trip.views[w.view] = refusal.View
	case refusal.GetMayPass() && w.tries < 30:
		if c := refusal.Claims[0]; c.State == v1.ClaimState_CLAIM_STATE_FOUND {
			trip.do("adopt %s %s provisional", w.attempt, trip.ids[c.Token])
		}
	default: // Its queue is not told why, so a person is.
		trip.do("expire %s", w.attempt)
		trip.stop(w, reason != v1.Reason_REASON_UNDONE)
	}
	return false
}

func (trip *moneyTrip) claim(w *moneyWorker) {
	call := w.calls[w.next]
	result := trip.do("claim %s %s %s budget=card seen=%s seq=%d", w.attempt, trip.newName("c"), call, w.view, trip.names)
	if !trip.heed(w, result) {
		return
	}
	if answer := result.GetClaim(); answer.Granted {
		w.granted, w.sent = answer.Claim.CloneVT(), false
		trip.seen["netted"] += count(answer.Claim.Refunded > 0 && answer.Claim.Part.Purpose == v1.Purpose_PURPOSE_CHARGE)
	} else {
		trip.seen["handed a key"] += count(answer.Claim.Part.Key != "" && answer.Claim.Step != w.step)
		w.next++
	}
}

func count(b bool) int { return len(when(b, "1")) }

// send makes a granted call, and on the worker's next turn tells the ledger how it went.
func (trip *moneyTrip) send(w *moneyWorker, troubled bool) {
	id := trip.ids[w.granted.Token]
	if !w.sent {
		if w.sent = true; !troubled || trip.chance(95) {
			trip.shop.take(w.granted)
		}
		return
	}
	w.granted = nil
	call := trip.shop.calls[id]
	switch {
	case troubled && trip.chance(8): // The answer is lost.
		trip.heed(w, trip.do("fail %s %s", w.attempt, id))
	case call == nil:
		if trip.shop.barred[id] = true; trip.heed(w, trip.do("fail %s %s declined", w.attempt, id)) && trip.chance(30) {
			trip.do("expire %s", w.attempt)
			trip.stop(w, true)
		}
	case trip.heed(w, trip.do("commit %s %s receipt=%[2]s", w.attempt, id)):
		w.next++
	}
}

func (trip *moneyTrip) cancel(w *moneyWorker) {
	if w.cancels == "" {
		for _, effect := range trip.must(&v1.GetStandingRequest{Task: key.Name}).GetGetStanding().Effects {
			if "cancel "+effect.Claim.Intent.Kind == w.calls[w.next] {
				w.cancels = trip.ids[effect.Claim.Token]
			}
		}
	}
	if w.cancels == "" || trip.heed(w, trip.do("cancel %s %s seen=%s seq=%d", w.attempt, w.cancels, w.view, trip.names)) {
		w.cancels, w.next = "", w.next+1
	}
}

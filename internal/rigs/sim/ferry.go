package sim

import (
	"time"

	v1 "intentledger/api/intentledger/v1"
)

// The ferry is a fencing provider that fails every request for a while, just as a crowd wants tickets. Its
// passengers' tasks share a partition, so that few of them make an outage there.

const (
	ferryName = "ferry"
	// Only these seeds have a ferry, since its crowd costs many times what the rest of a run does.
	firstFerrySeed, ferrySeeds = 4_000_000_000, 1_000_000_000
)

func hasFerry(seed uint64) bool { return seed >= firstFerrySeed && seed < firstFerrySeed+ferrySeeds }

type ferry struct {
	*world
	backAt      time.Duration
	failedCalls int
	berths      map[string]*berth // by token
	tickets     map[string]int    // by task
}

// A berth that is not sold is barred, for good.
type berth struct{ sold bool }

func (f *ferry) isDown() bool { return f.now < f.backAt }

// runFerry returns once it has sent its passengers.
func (a *actor) runFerry(passengers int, downFor time.Duration) *ferry {
	a.do(&v1.SetProviderRequest{Name: ferryName, NeedsToken: true, BatchSize: 50, ChoreTimeoutMs: 600})
	f := &ferry{world: a.world, backAt: a.now + downFor, berths: map[string]*berth{}, tickets: map[string]int{}}
	a.spawn("worker "+ferryName, f.work)
	for group := a.history.dir.Partition(ferryName); passengers > 0; {
		if task := a.unique("crossing"); a.history.dir.Partition(task) == group {
			a.employ("passenger", func(passenger *actor) { f.cross(passenger, task) })
			a.sleep(a.around(4 * ms))
			passengers--
		}
	}
	return f
}

func (f *ferry) work(a *actor) { f.check(a, ferryName, a.doInCrowd) }

// check answers the chores of a fencing provider whose calls are the berths.
func (f *ferry) check(a *actor, provider string, ask func(any) *v1.Result) {
	for !a.closed {
		settle := &v1.SettleRequest{}
		for _, chore := range ask(&v1.PollChoresRequest{Provider: provider, WaitMs: 1500}).GetPollChores().GetChores() {
			c := chore.Claim
			finding := &v1.Finding{Task: c.Task, Token: c.Token, ChoreId: chore.Id, Outcome: v1.Outcome_OUTCOME_UNKNOWN}
			if !f.isDown() {
				finding.Outcome = v1.Outcome_OUTCOME_BARRED
				if ensure(f.berths, c.Token, func() *berth { return &berth{} }).sold {
					finding.Outcome = v1.Outcome_OUTCOME_EXISTS
				}
			}
			settle.Findings = append(settle.Findings, finding)
		}
		if a.sleep(a.around(50 * ms)); len(settle.Findings) > 0 {
			ask(settle)
		}
	}
}

// cross retries its step until that has finished, and must then have one ticket. It renews nothing.
func (f *ferry) cross(a *actor, task string) {
	for {
		began := a.doInCrowd(&v1.BeginRequest{Task: task, Step: "cross", AttemptId: a.unique("a"), LeaseMs: 30_000, Takeover: true, Backlog: a.chance(0.2)}).GetBegin()
		if began.GetDone() {
			break
		}
		if began.GetAttempt() == nil {
			a.sleep(a.around(time.Second))
			continue
		}
		pause := f.buy(a, began.Attempt)
		if pause == 0 && a.doInCrowd(&v1.FinishRequest{Attempt: began.Attempt}).GetFinish() != nil {
			break
		}
		a.doInCrowd(&v1.ReleaseRequest{Attempt: began.Attempt})
		a.sleep(pause)
	}
	if f.tickets[task] != 1 {
		a.fail(checkOutage, "%s has finished with %d tickets", task, f.tickets[task])
	}
}

// buy returns 0 if the attempt has its ticket, or else how long to wait before a retry.
func (f *ferry) buy(a *actor, attempt *v1.Attempt) (pause time.Duration) {
	result := a.doInCrowd(&v1.ClaimRequest{
		Attempt: attempt, ClaimId: a.unique("c"), Seq: 1, RaisesSeq: true, WaitMs: pick[uint32](a.dice, 0, 2000, 2000),
		Intent: &v1.Intent{Kind: "ticket"}, Provider: ferryName, Request: []byte("one way"),
	})
	answer, refusal := result.GetClaim(), result.GetError().GetRefusal()
	switch {
	case refusal.GetReason() == v1.Reason_REASON_PROVIDER_DOWN:
		a.count("ferry: a claim is refused")
		if f.failedCalls == 0 || refusal.RetryAfterMs == 0 {
			a.fail(checkOutage, "after %d failed calls, %v is refused with %v", f.failedCalls, attempt, refusal)
		}
		return time.Duration(refusal.RetryAfterMs) * ms
	case answer == nil:
		for _, c := range refusal.GetClaims() {
			a.doInCrowd(&v1.ResolveRequest{Attempt: attempt, Token: c.Token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Seq: 2, WaitMs: 2000})
		}
		return a.around(time.Second)
	case !answer.Granted:
		return 0
	}
	token, fails := answer.Claim.Token, f.isDown()
	a.sleep(a.around(20 * ms))
	if fails {
		f.failedCalls++
	}
	actsAnyway := a.chance(0.1)
	sold := (!fails || actsAnyway) && ensure(f.berths, token, func() *berth {
		f.tickets[attempt.Task]++
		return &berth{sold: true}
	}).sold
	if sold && !fails && a.doInCrowd(&v1.CommitRequest{Attempt: attempt, Token: token}).GetCommit() != nil {
		return 0
	}
	a.doInCrowd(&v1.FailRequest{Attempt: attempt, Token: token})
	a.doInCrowd(&v1.ResolveRequest{Attempt: attempt, Token: token, Resolution: v1.Resolution_RESOLUTION_ADOPT, Seq: 2, WaitMs: 2000})
	return a.around(time.Second)
}

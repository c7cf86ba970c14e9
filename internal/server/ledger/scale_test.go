package ledger_test

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/wire"
)

// A node does nothing else while it applies a command or saves a task. So neither may cost more
// in a task that has more steps or claims. Each shape here once did.
type shape struct {
	name  string
	sizes []int // For the benchmark.
	// build makes a task of size n, and returns a round of requests, which is run for each i below n/2.
	build func(m *meter, n int) (round func(i int))
}

var shapes = append([]shape{
	{"claims at the task's gate", []int{5_000, 100_000}, func(m *meter, n int) func(int) {
		m.orphans(n)
		return func(i int) { m.expect(guestClaim(m.start("retry", i), "table", i), "UNRESOLVED") }
	}},
	{"claims at a step's gate", []int{5_000, 100_000}, func(m *meter, n int) func(int) {
		m.expect(&v1.SetTaskRequest{Task: key.Name, Gate: v1.Gate_GATE_STEP}, "ok")
		tokens := m.orphans(n)
		return func(i int) {
			retry := m.start("agent", i)
			m.expect(guestClaim(retry, "table", i), "UNRESOLVED")
			m.expect(&v1.FinishRequest{Attempt: retry}, "UNRESOLVED")
			m.expect(settlement(tokens[i], v1.Outcome_OUTCOME_BARRED), "ok")
			everyRoom := &v1.ClaimRequest{Attempt: retry, ClaimId: "all", Provider: "p", Intent: &v1.Intent{Kind: "room"}}
			m.expect(everyRoom, "UNRESOLVED")
		}
	}},
	{"settling a closed task", []int{50_000, 500_000}, func(m *meter, n int) func(int) {
		tokens := m.orphans(n)
		m.expect(&v1.CloseTaskRequest{Task: key.Name}, "ok")
		return func(i int) { m.expect(settlement(tokens[i], v1.Outcome_OUTCOME_EXISTS), "ok") }
	}},
	{"a close that adopts what was found", []int{50_000}, func(m *meter, n int) func(int) {
		for _, token := range m.orphans(n) {
			m.expect(settlement(token, v1.Outcome_OUTCOME_EXISTS), "ok")
		}
		return m.closeInRounds
	}},
	{"a cancelling close", []int{5_000, 100_000}, func(m *meter, n int) func(int) {
		tokens := m.orphans(n)
		for _, token := range tokens {
			m.expect(settlement(token, v1.Outcome_OUTCOME_EXISTS), "ok")
		}
		m.expect(&v1.CloseTaskRequest{Task: key.Name, Cancel: true}, "ok")
		return func(i int) {
			if got := m.expect(settlement(tokens[n-1-i], v1.Outcome_OUTCOME_CANCELLED), "ok").GetSettle().Claims[0]; !in(got, "COMPENSATED") {
				m.tb.Fatalf("the newest claim is %v", got.State)
			}
		}
	}},
	{"late claims on a finished step", []int{100_000, 1_000_000}, func(m *meter, n int) func(int) {
		long := m.longStep(n)
		m.expect(&v1.FinishRequest{Attempt: long}, "ok")
		return func(i int) { m.expect(guestClaim(long, "table", i), "FENCED") }
	}},
	{"the retry of a long step", []int{100_000, 1_000_000}, func(m *meter, n int) func(int) {
		m.longStep(n)
		retry := m.begin("long 0", "retry").Attempt
		return func(i int) {
			m.expect(guestClaim(retry, "room", i), "exists")
			m.expect(guestClaim(retry, "room", n+i), "DRIFT")
			m.book(guestClaim(retry, "table", i))
		}
	}},
	{"live sub-agents", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		m.expect(&v1.SetTaskRequest{Task: key.Name, Gate: v1.Gate_GATE_STEP}, "ok")
		attempts, tokens := m.subAgents(n)
		return func(i int) {
			m.start("late", i)
			m.expect(&wire.Expiry{Attempt: attempts[2*i]}, "ok")
			m.expect(&v1.CommitRequest{Attempt: attempts[2*i+1], Token: tokens[2*i+1], Finish: true}, "ok")
		}
	}},
	{"closing live sub-agents", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		m.subAgents(n)
		return m.closeInRounds
	}},
	{"unfounded dependents", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		base := m.book(guestClaim(m.start("base", 0), "hall", 0))
		for i := range n {
			dependent := guestClaim(m.start("agent", i), "room", i)
			dependent.Needs = []*v1.Need{{Token: base}}
			m.book(dependent)
			m.expect(&v1.FinishRequest{Attempt: dependent.Attempt}, "ok")
		}
		change := m.start("change", 0)
		m.expect(&v1.ResolveRequest{Attempt: change, Token: base, Resolution: v1.Resolution_RESOLUTION_CANCEL}, "UNRESOLVED")
		m.expect(settlement(base, v1.Outcome_OUTCOME_CANCELLED), "ok")
		for m.Stalled() {
			m.expect(upkeep, "ok")
		}
		return func(i int) {
			m.expect(&v1.FinishRequest{Attempt: change}, "UNFOUNDED")
			m.expect(&v1.FinishRequest{Attempt: m.start("other", i)}, "ok")
		}
	}},
	{"replacements under way", []int{10_000, 100_000}, func(m *meter, n int) func(int) {
		m.expect(&v1.SetTaskRequest{Task: key.Name, Gate: v1.Gate_GATE_STEP}, "ok")
		for i := range n {
			old := m.book(guestClaim(m.start("agent", i), "room", i))
			replacement := guestClaim(m.start("change", i), "room", i)
			replacement.Follows = &v1.Follows{Token: old, How: v1.Succession_SUCCESSION_REPLACE}
			m.expect(replacement, "UNRESOLVED")
			m.expect(settlement(old, v1.Outcome_OUTCOME_CANCELLED), "ok")
		}
		return func(i int) {
			other := m.start("other", i)
			m.expect(guestClaim(other, "room", i), "CONFLICT")
			m.book(guestClaim(other, "table", i))
			m.expect(&v1.FinishRequest{Attempt: other}, "ok")
		}
	}},
}, changeShapes...)

func guestClaim(a *v1.Attempt, kind string, guest int) *v1.ClaimRequest {
	intent := &v1.Intent{Kind: kind, Subject: fmt.Sprint("guest ", guest)}
	return &v1.ClaimRequest{Attempt: a, ClaimId: kind + intent.Subject, Provider: "p", Intent: intent}
}

// A meter runs requests as a node would, and keeps the most that a command or a save has cost.
type meter struct {
	*replica
	commands int
	worst    work
	longest  time.Duration
	saveTo   func(*ledger.Task) // Nil for the replica's own store.
}

// work is in steps and claims looked at, reads of the store, and bytes of facts and records.
type work struct{ visits, reads, bytes int }

func (m *meter) soFar() work {
	return work{m.env.Visits(), m.store.reads, m.store.putBytes + int(m.End())}
}

func (m *meter) measure(do func()) {
	before, began := m.soFar(), time.Now()
	do()
	after := m.soFar()
	m.longest = max(m.longest, time.Since(began))
	m.worst.visits = max(m.worst.visits, after.visits-before.visits)
	m.worst.reads = max(m.worst.reads, after.reads-before.reads)
	m.worst.bytes = max(m.worst.bytes, after.bytes-before.bytes)
}

func (m *meter) expect(request any, want string) (result *v1.Result) {
	cmd := command(m.tb, request)
	m.measure(func() {
		result = m.Apply(cmd, m.nowMs, true).Result
		m.Describe()
	})
	if got := verdict(result); got != want {
		m.tb.Fatalf("%v is answered %s, not %s", request, result, want)
	}
	m.commands++
	if m.commands%20 == 0 {
		m.save()
	}
	return result
}

func (m *meter) save() {
	if m.saveTo != nil {
		m.saveTo(m.Task)
		return
	}
	m.measure(func() { m.Save(m.store) })
	m.store.land()
	m.measure(m.Saved)
}

func (m *meter) start(role string, i int) *v1.Attempt {
	begin := &v1.BeginRequest{Task: key.Name, Step: fmt.Sprint(role, " ", i), AttemptId: fmt.Sprint(m.commands)}
	return m.expect(begin, "ok").GetBegin().Attempt
}

func (m *meter) book(claim *v1.ClaimRequest) (token string) {
	token = m.expect(claim, "granted").GetClaim().Claim.Token
	m.expect(&v1.CommitRequest{Attempt: claim.Attempt, Token: token}, "ok")
	return token
}

// subAgents begins attempts, each of which claims a room.
func (m *meter) subAgents(n int) (attempts []*v1.Attempt, tokens []string) {
	for i := range n {
		attempts = append(attempts, m.start("agent", i))
		tokens = append(tokens, m.expect(guestClaim(attempts[i], "room", i), "granted").GetClaim().Claim.Token)
	}
	return attempts, tokens
}

// orphans leaves claims in doubt, each of its own step.
func (m *meter) orphans(n int) []string {
	attempts, tokens := m.subAgents(n)
	for _, a := range attempts {
		m.expect(&wire.Expiry{Attempt: a}, "ok")
	}
	return tokens
}

func (m *meter) longStep(effects int) *v1.Attempt {
	a := m.start("long", 0)
	for i := range effects {
		m.book(guestClaim(a, "room", i))
	}
	return a
}

// closeInRounds saves after each command, since each does a whole batch of work.
func (m *meter) closeInRounds(i int) {
	if i == 0 {
		m.expect(&v1.CloseTaskRequest{Task: key.Name}, "ok")
	} else {
		m.expect(upkeep, "ok")
	}
	m.save()
}

// readyShape builds a shape, and loads it as after a restart. All its changes are in the archive by then.
func readyShape(tb testing.TB, s shape, n int) (*meter, func(int)) {
	tuning := ledger.DefaultTuning()
	tuning.FirstSummaryFacts = tuning.NextSummaryFacts // So that a small task has an archive too.
	m := &meter{replica: newReplica(tb, &tuning)}
	round := s.build(m, n)
	m.env.Tuning = &ledger.Tuning{ChunkBytes: tuning.ChunkBytes, UnindexedClaims: tuning.UnindexedClaims}
	m.flush()
	m.env.Tuning = &tuning
	m.Task = ledger.New(m.env, key)
	m.LoadFrom(m.store)
	m.worst, m.longest = work{}, 0
	return m, round
}

func TestNoCommandOrSaveCostsMoreInABiggerTask(t *testing.T) {
	t.Parallel()
	const small, big, rounds = 1_200, 6_000, 600
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			worst := func(n int) work {
				m, round := readyShape(t, s, n)
				for i := range rounds {
					round(i)
				}
				return m.worst
			}
			few, many := worst(small), worst(big)
			t.Logf("%+v, then %+v", few, many)
			// What is resident, and where a chunk or a page ends, differ a little.
			grew := many.visits > few.visits*3/2+10 || many.reads > few.reads*3/2+10 || many.bytes > few.bytes*3/2
			if grew {
				t.Errorf("the most work is %+v at size %d, and %+v at size %d", few, small, many, big)
			}
		})
	}
}

// BenchmarkShape times a round, and reports the longest command or save.
func BenchmarkShape(b *testing.B) {
	for _, s := range shapes {
		for _, n := range s.sizes {
			b.Run(fmt.Sprint(s.name, "/", n), func(b *testing.B) {
				var m *meter
				var round func(int)
				var longest time.Duration
				for i := 0; b.Loop(); i++ {
					if i%(n/2) == 0 {
						b.StopTimer()
						m, round = readyShape(b, s, n)
						b.StartTimer()
					}
					round(i % (n / 2))
					longest = max(longest, m.longest)
				}
				b.ReportMetric(longest.Seconds()*1000, "longest-ms")
			})
		}
	}
}

// A close is acknowledged at once, though the attempts of a wide task are ended over several commands.
func TestNoAttemptActsOnceAWideTaskIsClosed(t *testing.T) {
	t.Parallel()
	m := &meter{replica: newReplica(t, eager)}
	oldest := m.book(guestClaim(m.start("first", 0), "hall", 0))
	attempts, tokens := m.subAgents(1_000)
	idle := m.start("idle", 0)
	outcome := m.Apply(command(t, &v1.CloseTaskRequest{Task: key.Name, Cancel: true}), m.nowMs, true)
	m.reopen()
	if !outcome.NeedsUpkeep || len(m.due()) != 1 || m.Attempts() == 0 {
		t.Fatalf("the close leaves %d attempts, and asks for upkeep: %v", m.Attempts(), outcome.NeedsUpkeep)
	}
	m.expect(guestClaim(idle, "table", 0), "FENCED")
	m.expect(&v1.MarkRequest{Attempt: attempts[998], Token: tokens[998], Read: true}, "FENCED")
	m.expect(&v1.CommitRequest{Attempt: attempts[999], Token: tokens[999]}, "FENCED")
	m.expect(&v1.BeginRequest{Task: key.Name, Step: attempts[997].Step, AttemptId: "b", WaitMs: 1}, "CLOSED")
	if late := m.Claim(tokens[999]); !in(late, "FOUND") {
		t.Fatalf("a late commit leaves its claim %v", late.State)
	}
	if settled := m.expect(settlement(tokens[996], v1.Outcome_OUTCOME_BARRED), "ok").GetSettle().Claims[0]; !in(settled, "VOID") {
		t.Fatalf("a finding leaves its claim %v", settled.State)
	}
	if reported := m.expect(&v1.ReportRequest{Token: tokens[995], Outcome: v1.Report_REPORT_CONFIRMED}, "ok").GetReport().Claim; !in(reported, "FOUND") {
		t.Fatalf("a report leaves its claim %v", reported.State)
	}
	for outcome.NeedsUpkeep {
		outcome = m.Apply(command(t, upkeep), m.nowMs, true)
	}
	described := m.Describe()
	if described.LiveAttempts != 0 || described.Closure.Waiting != 999 || !in(m.Claim(tokens[999]), "CANCELLING") || !in(m.Claim(oldest), "COMMITTED") {
		t.Fatalf("the task is %v, its newest claim %v, and its oldest %v", described, m.Claim(tokens[999]).State, m.Claim(oldest).State)
	}
}

func TestReadsOfAScatteredTaskEndEarlyAndLeaveNothingOut(t *testing.T) {
	t.Parallel()
	const n = 3_000
	tuning := ledger.DefaultTuning()
	tuning.ChunkBytes, tuning.RecentBytes = 64, 0
	m := &meter{replica: newReplica(t, &tuning)}
	m.longStep(n)
	for i := range n {
		claim := guestClaim(m.start("agent", i), "table", i)
		claim.Request = []byte("for two")
		m.expect(claim, "granted")
	}
	for i := range n {
		m.expect(&wire.Expiry{Attempt: &v1.Attempt{Step: fmt.Sprint("agent ", i), Epoch: 1}}, "ok")
	}
	m.reopen()
	m.worst = work{}
	listed, standing := 0, 0
	for more := true; more; {
		m.measure(func() {
			page := m.list(uint64(listed), limits.MaxListLimit)
			listed, more = listed+len(page.Effects), page.More
		})
	}
	for seq := uint64(0); seq != 0 || standing == 0; {
		m.measure(func() {
			page := m.must(&v1.GetStandingRequest{Task: key.Name, AfterSeq: seq}).GetGetStanding()
			standing, seq = standing+len(page.Effects), page.NextSeq
		})
	}
	if listed != n || standing != n || m.worst.reads > tuning.PageReads+10 {
		t.Errorf("%d effects are listed and %d stand, for up to %d reads a page", listed, standing, m.worst.reads)
	}
	var open []*v1.Claim
	m.measure(func() { open = m.getTask().Open })
	if len(open) != n || open[0].Request == nil || m.worst.reads > tuning.OpenClaimReads+10 {
		t.Errorf("GetTask shows %d claims, the first with the request %q, for %d reads", len(open), open[0].Request, m.worst.reads)
	}
}

func TestATaskWithManyDependentsLoadsInFewReads(t *testing.T) {
	t.Parallel()
	r, _, _ := withDependents(t, false)
	before := r.store.reads
	r.reopen()
	if reads := r.store.reads - before; reads > maxReads {
		t.Errorf("it took %d reads", reads)
	}
}

func TestRefusalsOverTheSameClaimsReadThemOnce(t *testing.T) {
	t.Parallel()
	m := &meter{replica: newReplica(t, eager)}
	var attempts []*v1.Attempt
	for i := range 100 {
		claim := guestClaim(m.start("agent", i), "room", i)
		claim.Request = []byte(claim.ClaimId)
		m.expect(claim, "granted")
		attempts = append(attempts, claim.Attempt)
	}
	for _, a := range attempts {
		m.expect(&wire.Expiry{Attempt: a}, "ok")
	}
	retry := guestClaim(m.start("retry", 0), "table", 0)
	m.reopen()
	first, reads := m.run(retry), m.store.reads
	second := m.run(retry)
	if shown := second.GetError().GetRefusal().GetClaims(); m.store.reads != reads || !second.EqualVT(first) || string(shown[31].Request) != "roomguest 31" {
		t.Errorf("the second refusal takes %d reads, and is %v", m.store.reads-reads, second)
	}
}

func TestTheFirstSettingsOfABigTaskCanBeRepeated(t *testing.T) {
	t.Parallel()
	m := &meter{replica: newReplica(t, eager)}
	m.longStep(300)
	first := &v1.SetTaskRequest{Task: key.Name, Budgets: map[string]int64{"usd": 1}}
	m.expect(first, "ok")
	m.expect(&v1.SetTaskRequest{Task: key.Name, Budgets: map[string]int64{"usd": 2}, SettingsVersion: 1}, "ok")
	m.reopen()
	m.expect(first, "ok")
	if task := m.getTask(); task.SettingsVersion != 2 || task.Budgets[0].Limit != 2 {
		t.Errorf("the task is %v", task)
	}
}

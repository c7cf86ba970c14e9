package sim

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/storage"
)

var takes = flag.Uint64("takes", 4, "how many seeds each scenario runs with")

// scene is a directed scenario. Every check of a random run stays on, and it ends with the
// same healing and audit. The seed varies only timing and tuning.
type scene struct{ *actor }

// set is a quiet cluster on a good network. Each scenario changes what it needs.
func set(nodes, replicas, partitions int) shape {
	return shape{
		nodes: nodes, racks: 3, replicas: replicas, partitions: partitions, tiny: true,
		logOptions: storage.Options{Retention: 64 << 10, SegmentSize: 4 << 10},
		netTime:    500 * us, diskTime: 2 * ms, loopTime: 100 * us,
		desks: 2, thinkTime: 30 * ms, length: 6 * time.Second,
	}
}

func (s shape) withTinyLog() shape {
	s.logOptions = storage.Options{Retention: 1 << 10, SegmentSize: 512}
	return s
}

func play(t *testing.T, s shape, story func(scene)) {
	t.Helper()
	t.Parallel()
	for seed := range *takes {
		take(t, seed, s, story)
	}
}

func take(t *testing.T, seed uint64, s shape, story func(scene)) {
	t.Helper()
	if s.perform(seed, Options{}, story).Failure != nil {
		var trace strings.Builder
		s.perform(seed, Options{Trace: &trace}, story)
		t.Fatalf("take %d:\n%s", seed, tail(trace.String(), 60))
	}
}

func (s shape) perform(seed uint64, o Options, story func(scene)) Result {
	w := newWorld(seed, o)
	w.shape = s
	return w.play(func(a *actor) {
		a.createCluster()
		for _, p := range a.providers {
			a.do(p.settings)
		}
		scene{a}.settle()
		story(scene{a})
	})
}

func (s scene) expect(ok bool, format string, args ...any) {
	if !ok {
		s.fail("scenario", format+"\n"+s.describeReplicas(), args...)
	}
}

func (s scene) within(d time.Duration, what string, done func() bool) {
	s.demand(d, func() string {
		if done() {
			return ""
		}
		return "it is not so that " + what
	})
}

// settle waits until every replica is up to date, and every preferred leader leads.
func (s scene) settle() {
	s.demand(20*time.Second, func() string {
		for group := range s.history.dir.Groups() {
			if s.history.leader(group) != s.holders(group)[0] {
				return fmt.Sprintf("group %d lacks its preferred leader", group)
			}
		}
		return s.laggingReplica()
	})
}

// trio returns the leader of partition 1 and two of its followers.
func (s scene) trio() (leader, b, c *machine) {
	holders := s.holders(1)
	i := s.IntN(2)
	return holders[0], holders[1+i], holders[2-i]
}

// tripIn returns a new task of a partition.
func (s scene) tripIn(group uint32) *trip {
	for {
		if task := s.unique("t"); s.history.dir.Partition(task) == group {
			return s.newTrip(task)
		}
	}
}

// via asks one machine once, and returns nil unless it has a definite answer in time.
func (s scene) via(m *machine, timeout time.Duration, request any) (result *v1.Result) {
	s.post(m, s.command(request), timeout, func(r *v1.Result) {
		result = r
		s.wake()
	})
	s.wait()
	return result
}

// writes reports whether a machine gets a write to a partition acknowledged in time.
func (s scene) writes(m *machine, group uint32, timeout time.Duration) bool {
	return s.via(m, timeout, &v1.SetTaskRequest{Task: s.tripIn(group).task}).GetSetTask() != nil
}

// recovers demands that a client which tries each machine for 300 ms has a write done in time.
func (s scene) recovers(limit time.Duration, group uint32, through ...*machine) {
	began := s.now
	for i := 0; !s.writes(through[i%len(through)], group, 300*ms) && s.now-began <= limit; i++ {
		s.sleep(5 * ms)
	}
	s.expect(s.now-began <= limit, "no write to partition %d was acknowledged within %v", group, limit)
}

// refuses demands that the machines answer nothing about a task for a while.
func (s scene) refuses(d time.Duration, t *trip, machines ...*machine) {
	for until := s.now + d; s.now < until; s.sleep(100 * ms) {
		m := pick(s.dice, machines...)
		got := s.via(m, 4*time.Second, pick[any](s.dice,
			&v1.ListEffectsRequest{Task: t.task},
			&v1.BeginRequest{Task: t.task, Step: "probe", AttemptId: s.unique("a"), LeaseMs: 500}))
		s.expect(got == nil, "%v answers %v", m, got)
	}
}

// begin takes a step over. The attempt is renewed only if the office is open.
func (s scene) begin(t *trip, step string, lease time.Duration) *agent {
	g := &agent{actor: s.actor, stepRun: &stepRun{trip: t, step: step}}
	s.expect(g.begin(&v1.BeginRequest{LeaseMs: uint32(lease.Milliseconds()), Takeover: true}) != nil, "%s/%s does not begin", t.task, step)
	return g
}

// call is a granted claim.
type call struct {
	*order
	by    *agent
	token string
}

func (s scene) provider(name string) *provider {
	return s.providers[slices.IndexFunc(s.providers, func(p *provider) bool { return p.String() == name })]
}

func (s scene) tryClaim(g *agent, provider string, at slot) (*call, *v1.Result) {
	o := s.newOrder(g.trip, g.step, at, s.provider(provider))
	result := s.do(s.claimFor(g.attempt, o))
	return &call{o, g, result.GetClaim().GetClaim().GetToken()}, result
}

func (s scene) claim(g *agent, provider string, at slot) *call {
	c, result := s.tryClaim(g, provider, at)
	s.expect(result.GetClaim().GetGranted(), "the claim is answered %v", result)
	return c
}

// send makes the call, at a provider that declines nothing. It returns the commit that
// follows, or nil if the call had no effect.
func (c *call) send() *v1.CommitRequest {
	b := c.provider.book(c.token, c.order)
	if b == nil || !b.made {
		return nil
	}
	return &v1.CommitRequest{Attempt: c.by.attempt, Token: c.token, Receipt: b.receipt(), Amount: &b.price}
}

func night(n int64) slot { return slot{kind: "lodging", subject: "ann", from: n, to: n + 1} }

// book runs a step of one effect, and returns its token once it has been acknowledged.
func (s scene) book(t *trip) string {
	g := s.begin(t, s.unique("s"), time.Minute)
	commit := s.claim(g, "fencing", night(int64(s.serial))).send()
	commit.Finish = true
	s.expect(s.do(commit).GetCommit().GetFinished(), "the commit is refused")
	g.gone = true
	return commit.Token
}

func (s scene) bookSeveral(t *trip, n int) (tokens []string) {
	for range n {
		tokens = append(tokens, s.book(t))
	}
	return tokens
}

func tokensOf(r *v1.Result) (tokens []string) {
	for _, e := range r.GetListEffects().GetEffects() {
		tokens = append(tokens, e.Claim.Token)
	}
	return tokens
}

func (s scene) lists(t *trip, want ...string) {
	got := tokensOf(s.do(&v1.ListEffectsRequest{Task: t.task}))
	s.expect(slices.Equal(got, want), "%s lists %v, not %v", t.task, got, want)
}

func (s scene) counted(what string) int { return s.result.Counts[what] }

func (s scene) vouch(m *machine, accept bool) (risks []string) {
	reply := s.try(m, vouchCommand(m, accept), patience)
	s.expect(reply.GetVouch() != nil, "vouch is answered %v", reply)
	return reply.Vouch.Risks
}

// release waits for the hold that follows a vouch, and ends it.
func (s scene) release(through *machine) {
	s.within(3*time.Second, "the partition is held", s.model.anyHeld)
	s.expect(!s.begins(through, 1), "a held partition begins an attempt")
	reply := s.try(through, releaseCommand(), patience)
	s.expect(len(reply.GetReleaseHold().GetPartitions()) > 0, "the release is answered %v", reply)
}

func (s scene) begins(m *machine, group uint32) bool {
	return s.via(m, patience, &v1.BeginRequest{Task: s.tripIn(group).task, Step: "probe", AttemptId: s.unique("a"), LeaseMs: 500}) != nil
}

package sim

import (
	"slices"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// silences are the ways in which a node can be lost with no word to its peers.
var silences = map[string]func(s scene, m *machine) (mend func()){
	"frozen":  scene.freeze,
	"cut off": func(s scene, m *machine) func() { return s.part(m) },
	"without power": func(_ scene, m *machine) func() {
		m.cutPower()
		return m.start
	},
}

// The home holds no replica, so by itself it would need 300 ms to find that the leader is silent.
func TestAHomeHearsOfANewLeaderAndSendsItsCallsThere(t *testing.T) {
	for how, lose := range silences {
		t.Run(how, func(t *testing.T) {
			play(t, suspicious(set(9, 3, 1)), func(s scene) {
				leader, home := s.holders(1)[0], s.stranger()
				idle := pick(s.dice, s.others(append(s.holders(1), home)...)...)
				s.try(home, statusCommand(), patience) // A busy home has connections to all nodes.
				defer s.keepWriting(home)()
				s.sleep(s.between(2*time.Second, 2100*ms))
				defer lose(s, leader)()
				s.expect(s.writes(home, 1, 120*ms), "a forwarded write took more than 120 ms")
				s.sleep(100 * ms)
				s.expect(s.writes(idle, 1, 30*ms), "a node that had sent nothing has not heard of the new leader")
				told := slices.DeleteFunc(slices.Clone(s.announced), func(addr string) bool { return addr != leader.member.Addr })
				s.expect(len(told) >= 6, "only %d nodes have told their clients", len(told))
			})
		})
	}
}

func TestAWorkerOutlivesItsHomeAndADeadOnesAttemptEnds(t *testing.T) {
	const lease = time.Second
	for how, lose := range silences {
		t.Run(how, func(t *testing.T) {
			play(t, set(6, 3, 1), func(s scene) {
				home := s.stranger()
				standby := pick(s.dice, s.others(append(s.holders(1), home)...)...)
				living, dead := s.begin(s.tripIn(1), "s", lease), s.begin(s.tripIn(1), "s", lease)
				renewal := &v1.RenewRequest{Attempts: []*v1.Attempt{living.attempt, dead.attempt}}
				s.expect(s.via(home, patience, renewal).GetRenew() != nil, "the home renews nothing")
				lastRenewed := s.now
				mend := lose(s, home)
				renewal.Attempts = renewal.Attempts[:1]
				for s.now < lastRenewed+3*lease {
					got := s.via(standby, patience, renewal).GetRenew()
					s.expect(got != nil && len(got.Fenced)+len(got.Unreached) == 0, "a renewal is answered %v", got)
					overdue := s.now > lastRenewed+lease+100*ms
					s.expect(!overdue || s.model.leases[keyOf(dead.attempt)] == nil, "the dead worker's attempt has outlived its lease")
					s.sleep(lease / 4)
				}
				mend()
				living.gone, dead.gone = true, true
			})
		})
	}
}

// pollThrough parks a poll, and adds what it brings to chores.
func (s scene) pollThrough(home *machine, chores *[]*v1.Chore) {
	s.post(home, s.command(&v1.PollChoresRequest{Provider: "fencing", WaitMs: 20_000}), 21*time.Second, func(r *v1.Result) {
		*chores = append(*chores, r.GetPollChores().GetChores()...)
	})
}

// leaveInDoubt returns the token of a claim that must be checked.
func (s scene) leaveInDoubt(group uint32) string {
	g := s.begin(s.tripIn(group), "s", time.Minute)
	c := s.claim(g, "fencing", night(0))
	s.do(&v1.ReleaseRequest{Attempt: g.attempt})
	g.gone = true
	return c.token
}

func TestALostHomesPollIsGivenNoChore(t *testing.T) {
	for how, lose := range silences {
		t.Run(how, func(t *testing.T) {
			play(t, set(6, 3, 1), func(s scene) {
				s.wary = true
				home := s.stranger()
				var lost, chores []*v1.Chore
				s.pollThrough(home, &lost)
				s.sleep(time.Second)
				mend := lose(s, home)
				s.sleep(time.Second)
				token := s.leaveInDoubt(1)
				s.sleep(200 * ms)
				s.pollThrough(s.holders(1)[1], &chores)
				s.within(200*ms, "another worker has the check", func() bool { return len(chores) == 1 && chores[0].Claim.Token == token })
				mend()
				s.openOffice()
			})
		})
	}
}

func TestParkedPollsCostTheirOwnerFewEnvelopes(t *testing.T) {
	t.Parallel()
	take(t, 1, set(24, 3, 1), func(s scene) {
		owner, homes := s.holders(1)[0], s.others(slices.Concat(s.holders(0), s.holders(1))...)
		received := func() (envelopes int) {
			for _, home := range homes {
				envelopes += s.link(home, owner).carried.envelopes
			}
			return envelopes
		}
		for _, home := range homes {
			s.pollThrough(home, new([]*v1.Chore))
		}
		s.sleep(watchedFor)
		before := received()
		s.sleep(8 * time.Second)
		perHome := float64(received()-before) / 8 / float64(len(homes))
		t.Logf("%.1f envelopes a second from each home", perHome)
		s.expect(perHome < 3, "each home sends the owner %.1f envelopes a second", perHome)
	})
}

func TestRoutesAreSentOnlyToAClientThatLacksThem(t *testing.T) {
	t.Parallel()
	take(t, 1, set(3, 3, 2), func(s scene) {
		routes := func(cluster string, version uint64) *v1.GetRoutesResponse {
			request := &v1.GetRoutesRequest{KnownCluster: cluster, KnownVersion: version}
			return s.try(s.machines[0], &wire.Command{Kind: &wire.Command_Routes{Routes: request}}, patience).GetRoutes()
		}
		first := routes("", 0)
		s.expect(len(first.Routes) == 2 && len(first.Members) == 3 && first.Version > 0, "a new client gets %v", first)
		again := routes(first.Cluster, first.Version)
		s.expect(again.EqualVT(&v1.GetRoutesResponse{Cluster: first.Cluster, Version: first.Version}), "one that has them gets %v", again)
		s.expect(routes(first.Cluster, first.Version-1).EqualVT(first), "one that is behind does not get them")
		s.expect(routes("another", first.Version).EqualVT(first), "another cluster's client does not get them")
	})
}

package balance

import (
	"testing"
	"time"
	"unicode"

	"intentledger/internal/server/peers"
)

// court is a Judge with two neighbours.
type court struct {
	Judge
	table peers.Table
	now   time.Duration
}

func newCourt(second, third peers.Health) *court {
	c := &court{now: time.Hour}
	for i, health := range []peers.Health{second, third} {
		p := c.table.Of(other + uint64(i))
		p.Neighbour = true
		p.Heard(c.now, health, false)
	}
	return c
}

// suffer returns for how long the node was last told to stay away.
func (c *court) suffer(cause peers.Cause, sample Sample, d time.Duration) (away time.Duration) {
	var samples [peers.Causes]Sample
	samples[cause] = sample
	for until := c.now + d; c.now < until; c.now += JudgeEvery {
		away = max(away, c.Hear(c.now, samples, c.table.All()))
	}
	return away
}

var throttled, running = Sample{70, 100}, Sample{0, 100}

func TestNoSinglePauseOrBurstIsProof(t *testing.T) {
	c := newCourt(peers.Health{}, peers.Health{})
	for range 10 {
		away := c.suffer(peers.Processor, Sample{3000, 3010}, JudgeEvery) + c.suffer(peers.Processor, running, time.Second)
		away += c.suffer(peers.Loss, Sample{200, 500}, JudgeEvery) + c.suffer(peers.Loss, Sample{0, 500}, time.Second)
		if away > 0 {
			t.Fatal("the node was found sick")
		}
	}
	if c.suffer(peers.Loss, Sample{5, 500}, time.Second); !c.SickOf(peers.Loss) {
		t.Error("a loss of 1% goes unnoticed")
	}
}

func TestAVerdictLapsesWithNoPacketsToJudgeBy(t *testing.T) {
	c := newCourt(peers.Health{}, peers.Health{})
	c.suffer(peers.Loss, Sample{5, 500}, time.Second)
	if c.suffer(peers.Loss, Sample{}, 40*time.Second); c.Sick() {
		t.Error("an idle node, or one with a single peer left, stays sick")
	}
}

func TestANodeIsSickOnlyBesideNeighboursThatAreWell(t *testing.T) {
	noisy := peers.Health{HeldUp: [peers.Causes]peers.Share{peers.Processor: peers.ShareOf(0.3)}}
	for third, want := range map[peers.Health]bool{{}: true, {Strained: true}: true, noisy: false} {
		c := newCourt(peers.Health{}, third)
		c.suffer(peers.Processor, throttled, time.Second)
		if got := c.Verdict(c.table.All()).Healthier(other); got != want {
			t.Errorf("beside a node that says %+v, it hands over: %v", third, got)
		}
	}
	c := newCourt(peers.Health{}, peers.Health{})
	c.table.Of(other).Refused(c.now)
	if c.suffer(peers.Processor, throttled, time.Minute); c.Sick() {
		t.Error("one of two survivors is found sick")
	}
}

func TestAPeerThatIsOnlyBehindTakesLeadershipsAndASickOneDoesNot(t *testing.T) {
	behind := peers.Health{Load: peers.RestingLoad}
	lossy := behind
	lossy.HeldUp[peers.Loss] = peers.ShareOf(0.02)
	c := newCourt(behind, lossy)
	c.suffer(peers.Processor, throttled, time.Second)
	if verdict := c.Verdict(c.table.All()); !verdict.Healthier(other) || verdict.Healthier(other+1) {
		t.Errorf("it hands over to %v", verdict.healthier)
	}
}

func TestANodeThatFallsSickAgainStaysAwayLonger(t *testing.T) {
	c := newCourt(peers.Health{}, peers.Health{})
	first := c.suffer(peers.Processor, throttled, time.Second)
	if c.suffer(peers.Processor, running, first/2); !c.Resting(c.now) || c.Sick() {
		t.Fatal("it should be well, and still away")
	}
	if c.suffer(peers.Processor, running, first/2); c.Resting(c.now) {
		t.Fatalf("it rests for over %v", first)
	}
	second := c.suffer(peers.Processor, throttled, 2*JudgeEvery) // It is on trial.
	c.suffer(peers.Processor, running, second+2*mostAway)
	if later := c.suffer(peers.Processor, throttled, time.Second); second != 4*first || later != first {
		t.Errorf("it stays away for %v, %v, and much later %v", first, second, later)
	}
}

func TestAMachineThatStarvesInSpellsStaysAwayFromALargeCluster(t *testing.T) {
	c := newCourt(peers.Health{}, peers.Health{})
	c.Nodes = 30
	for spell := range 10 {
		c.suffer(peers.Processor, throttled, time.Second)
		if c.suffer(peers.Processor, running, 40*time.Second); !c.Resting(c.now) {
			t.Fatalf("it returns after spell %d", spell)
		}
	}
	if c.suffer(peers.Processor, running, 15*time.Second); c.Resting(c.now) {
		t.Error("it does not return once the spells have ended")
	}
}

func TestOnlyTroubleWithSeveralRacksIsANodesOwn(t *testing.T) {
	var links Links
	links.Note("a", Sample{0, 100})
	links.Note("b", Sample{9, 100})
	links.Note("b", Sample{8, 100})
	if got := links.Take(); got != (Sample{0, 100}) {
		t.Errorf("beside a lossy rack, its own sample is %v", got)
	}
	links.Note("a", Sample{7, 100})
	links.Note("b", Sample{7, 100})
	if got := links.Take(); got != (Sample{7, 100}) {
		t.Errorf("with all links lossy, its own sample is %v", got)
	}
}

func TestAHotTaskExcusesItsNode(t *testing.T) {
	c := newCourt(peers.Health{Load: 300}, peers.Health{Load: 5000})
	if !Busiest(30_000, c.table.All()) || Busiest(10_000, c.table.All()) {
		t.Error("only a load of over four times each neighbour's should")
	}
}

func TestLinksThatAllStandStillAreProofUnlessTheNeighboursLosePacketsToo(t *testing.T) {
	lossy := peers.Health{HeldUp: [peers.Causes]peers.Share{peers.Loss: peers.ShareOf(0.01)}}
	for neighbours, want := range map[peers.Health]bool{{}: true, lossy: false} {
		c := newCourt(neighbours, neighbours)
		c.suffer(peers.Loss, Sample{0, 500}, time.Second)
		c.HearOfStalls(c.table.All())
		if c.suffer(peers.Loss, Sample{}, JudgeEvery); c.SickOf(peers.Loss) != want {
			t.Errorf("beside %+v, sick is %v", neighbours, !want)
		}
		if said := (peers.Health{Load: peers.RestingLoad, HeldUp: c.HeldUp()}); new(Judge).CannotHandOver(said) != want {
			t.Errorf("beside %+v, its peers make the wrong thing of %+v", neighbours, said)
		}
	}
}

func TestStallsAreANodesOwnOnlyIfTheySpanMostOfItsLinksAndTwoRacks(t *testing.T) {
	// A capital letter is the rack of a stalled link.
	for links, want := range map[string]bool{"AB": true, "Ab": false, "AAAb": false, "ABab": false, "AABb": true, "A": false} {
		var stalls Stalls
		for _, rack := range links {
			stalls.Note(string(unicode.ToLower(rack)), unicode.IsUpper(rack))
		}
		if stalls.AreOwn() != want {
			t.Errorf("%s: %v", links, !want)
		}
	}
}

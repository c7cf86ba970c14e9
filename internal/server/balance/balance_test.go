package balance

import (
	"testing"
	"time"

	"intentledger/internal/server/peers"
)

const other = 2

func weigh(times int, own, peer peers.Health) (verdict Verdict) {
	var table peers.Table
	table.Of(other).Heard(time.Second, peer, false)
	var scales Scales
	for range times {
		verdict = scales.Weigh(own, table.All())
	}
	return verdict
}

func TestALighterPeerTakesAGroupOnlyIfThatEvensTheLoad(t *testing.T) {
	own, peer := peers.Health{Load: 50_000}, peers.Health{Load: 5_000}
	if weigh(patientWeighings-1, own, peer).Any() {
		t.Error("a short difference moves a leader")
	}
	verdict := weigh(patientWeighings, own, peer)
	if !verdict.Lighter(other, 10_000) || verdict.Lighter(other, 40_000) || verdict.Lighter(other, 0) {
		t.Error("of groups with some, most and none of the load, only the first should move")
	}
	own.Load, peer.Load = 40_000, 15_000
	if MayHandBack(peer, own, 10_000) {
		t.Error("the group would come straight back")
	}
}

func TestAHotTaskMovesNoLeaderOfAQuietCluster(t *testing.T) {
	own := peers.Health{Load: 30_000, WriteTime: 15 * time.Millisecond}
	peer := peers.Health{Load: 300, WriteTime: time.Millisecond}
	verdict := weigh(patientWeighings, own, peer)
	if verdict.Faster(other) || verdict.Lighter(other, 70) {
		t.Error("the node is taken for slow, or gives away a group that costs it nothing")
	}
	own.Load = peer.Load
	if !weigh(patientWeighings, own, peer).Faster(other) {
		t.Error("a node that is as slow with no hot task keeps its leaderships")
	}
}

func TestACostlyTaskDoesNotPassForASlowNode(t *testing.T) {
	const longestCall = 10 * time.Millisecond
	peer := peers.Health{Load: 300, WriteTime: time.Millisecond}
	for writeTime, isSlow := range map[time.Duration]bool{3 * longestCall: false, 10 * longestCall: true} {
		own := peers.Health{Load: 300, WriteTime: WriteTimeWithout(writeTime, longestCall)}
		if weigh(patientWeighings, own, peer).Faster(other) != isSlow {
			t.Errorf("with writes of %v, the node should count as slow: %v", writeTime, isSlow)
		}
	}
}

func TestAStrainedPeerIsOfferedNothing(t *testing.T) {
	own := peers.Health{Load: 50_000, WriteTime: time.Second}
	peer := peers.Health{WriteTime: time.Millisecond}
	if !weigh(patientWeighings, own, peer).Faster(other) {
		t.Error("a much faster peer takes nothing")
	}
	peer.Strained = true
	if weigh(patientWeighings, own, peer).Any() {
		t.Error("a strained peer takes something")
	}
}

func TestANodeThatProvesSlowAgainStaysAwayLonger(t *testing.T) {
	var rest Rest
	now := time.Hour
	first := rest.TooSlow(now)
	if !rest.Resting(now+first-1) || rest.Resting(now+first) {
		t.Fatalf("it does not rest for just %v", first)
	}
	now += first
	second := rest.TooSlow(now)
	afterRecovery := rest.TooSlow(now + second + 2*mostAway)
	if second != 4*first || afterRecovery != first {
		t.Fatalf("it stays away for %v, %v, and much later %v", first, second, afterRecovery)
	}
}

func TestAPeerThatWaitsForThisNodeStillCountsAsFaster(t *testing.T) {
	var table peers.Table
	var scales Scales
	var verdict Verdict
	for _, writeTime := range []time.Duration{time.Millisecond, 0, 0} {
		table.Of(other).Heard(0, peers.Health{WriteTime: writeTime}, false)
		verdict = scales.Weigh(peers.Health{WriteTime: time.Second}, table.All())
	}
	if !verdict.Faster(other) {
		t.Error("the node keeps its leaderships")
	}
}

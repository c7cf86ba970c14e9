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
		verdict = scales.Weigh(own.Load, table.All())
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

func TestAGroupThatCostsNothingStaysBesideAHotTask(t *testing.T) {
	if weigh(patientWeighings, peers.Health{Load: 30_000}, peers.Health{Load: 300}).Lighter(other, 70) {
		t.Error("it is given away")
	}
}

func TestAStrainedPeerIsOfferedNothing(t *testing.T) {
	if weigh(patientWeighings, peers.Health{Load: 50_000}, peers.Health{Strained: true}).Any() {
		t.Error("a strained peer takes something")
	}
}

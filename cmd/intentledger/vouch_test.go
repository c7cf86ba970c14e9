package main

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
)

func TestAVouchWaitsOnlyForPeersThatAreUp(t *testing.T) {
	for awaited, want := range map[string]bool{"gone": false, "gone and slow": true, "slow": true} {
		status := &v1.StatusResponse{
			Nodes: []*v1.NodeStatus{
				{Member: &v1.Member{Id: 1, Name: "rebooted"}, Up: true}, {Member: &v1.Member{Id: 2, Name: "slow"}, Up: true}, {Member: &v1.Member{Id: 3, Name: "gone"}},
			},
			Directory: &v1.PartitionStatus{Replicas: []*v1.ReplicaStatus{{Node: 1, WaitsFor: "word from " + awaited + ", in case its disk is old or empty"}}},
		}
		if awaitsRunningPeer(status, "rebooted") != want || awaitsRunningPeer(status, "slow") {
			t.Errorf("with word awaited from %s, it does not say %v of that node alone", awaited, want)
		}
	}
}

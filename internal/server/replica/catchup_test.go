package replica

import (
	"testing"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

type hostWithoutCredit struct{ Host }

func (hostWithoutCredit) MayCopy() bool { return false }

func TestAFormerLeaderCampaignsInTheMiddleOfABatchWithNoCreditForCopying(t *testing.T) {
	disk, err := storage.Open(t.TempDir(), t.Name())
	if err != nil {
		t.Fatal(err)
	}
	defer disk.Close()
	r := &Replica{host: hostWithoutCredit{}, log: disk.Log.Group(1)}
	r.config = &wire.Config{Voters: []uint64{1, 2, 3}}
	for i := range uint64(5) {
		r.log.Append([]*pb.Entry{{Index: new(i + 1), Term: new(uint64(1))}})
	}
	r.log.SetHardState(1, 1, 5)
	// The replica has applied three entries, and Raft has heard of one.
	r.applied.Index, r.appliedAtBeat = 3, 3
	r.raft, err = raft.NewRawNode(&raft.Config{
		ID: 1, ElectionTick: quorumCheckTicks, HeartbeatTick: 1, Storage: raftStorage{r.log, r},
		Applied: 1, MaxSizePerMsg: maxMessageBytes, MaxInflightMsgs: maxInflightMessages,
	})
	if err != nil {
		t.Fatal(err)
	}
	if err := r.raft.Campaign(); err != nil || r.raft.BasicStatus().RaftState != raft.StateCandidate {
		t.Errorf("it is %v, with the error %v", r.raft.BasicStatus().RaftState, err)
	}
	if entries, _ := (raftStorage{r.log, r}).Entries(1, 6, maxMessageBytes); entries != nil {
		t.Error("a follower that is behind would be sent entries without credit")
	}
}

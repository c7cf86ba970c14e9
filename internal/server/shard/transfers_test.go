package shard

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/peers"
	"intentledger/internal/server/transport"
	"intentledger/internal/server/wire"
)

// sentSizes is a Node that notes the size of each envelope.
type sentSizes struct {
	Node
	sizes []int
}

func (n *sentSizes) Condition() *Condition           { return &Condition{} }
func (n *sentSizes) Send(_ string, e *wire.Envelope) { n.sizes = append(n.sizes, e.SizeVT()) }

func TestTheLargeRepliesOfOnePassFitTheTransport(t *testing.T) {
	dir := directory.NewMap(directory.Create("ours", []*v1.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}, 1, 3))
	node := &sentSizes{}
	s := &Shard{Set: &Set{id: 1, Config: Config{Node: node, Peers: &peers.Table{}}}, dir: dir}
	s.Shards, s.linkByID = []*Shard{s}, map[uint64]*link{}
	reply := &wire.EntryReply{Found: []*wire.FoundEntry{{Entry: &wire.RaftEntry{Data: make([]byte, 7<<20)}}}}
	for group := range uint32(15) {
		replicaHost{s}.Send(2, &wire.GroupMessage{Group: group, Kind: &wire.GroupMessage_EntryReply{EntryReply: reply}})
	}
	s.sendEnvelopes()
	total := 0
	for _, size := range node.sizes {
		if total += size; size > transport.MaxEnvelopeSize {
			t.Errorf("an envelope has %d MiB", size>>20)
		}
	}
	if total < 15*7<<20 {
		t.Errorf("only %d MiB were sent", total>>20)
	}
}

package wire

import (
	"math/rand/v2"
	"testing"
)

func fullEnvelope() *Envelope {
	raft := func(m *RaftMessage) *GroupMessage {
		return &GroupMessage{Group: 3, Start: 9, OwedHolds: []uint64{4}, Kind: &GroupMessage_Raft{Raft: m}}
	}
	return &Envelope{
		Cluster: "ours", From: 1, WallMs: 77, Ping: true, Forwards: []*Forward{{Id: 5}}, Answers: []*Answer{{Id: 6}},
		Messages: []*GroupMessage{
			raft(&RaftMessage{Type: 3, Index: 8, Entries: []*RaftEntry{{Term: 2, Data: []byte("facts")}, {Type: 2}}}),
			{Group: 4, Kind: &GroupMessage_Ask{Ask: &Ask{}}},
			{Start: 2},
			raft(&RaftMessage{Type: 8, Context: []byte("read"), Applied: &Position{Index: 1}}),
		},
	}
}

func TestReusedEnvelopesDecodeAsNewOnesDo(t *testing.T) {
	dice := rand.New(rand.NewPCG(1, 2))
	for range 20_000 {
		data := Encode(fullEnvelope())
		for range dice.IntN(3) {
			data[dice.IntN(len(data))] = byte(dice.Uint32())
		}
		want := &Envelope{}
		wantErr := want.UnmarshalVTUnsafe(data)
		got, err := DecodeEnvelope(data)
		if (err == nil) != (wantErr == nil) || err == nil && !got.EqualVT(want) {
			t.Fatalf("%x: got %v, %v; want %v, %v", data, got, err, want, wantErr)
		}
		if err == nil {
			got.Free()
		}
	}
}

func TestOnlyTheLastReaderFreesAnEnvelopeAndItsCallsOutlastIt(t *testing.T) {
	shared := Deliver(fullEnvelope(), 2)
	forward, ask, appended := shared.Forwards[0], shared.Messages[1], shared.Messages[0].GetRaft()
	if shared.Done(); !shared.EqualVT(fullEnvelope()) {
		t.Fatalf("the second reader finds %v", shared.Envelope)
	}
	shared.Done()
	if left := shared.SizeVT() + appended.SizeVT() + appended.AddEntry().SizeVT(); left > 0 {
		t.Errorf("%d bytes would reach the next user", left)
	}
	if forward.Id != 5 || ask.Group != 4 {
		t.Errorf("what may be kept has become %v and %v", forward, ask)
	}
}

package shard

import (
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

func TestAnEnvelopeIsTakenOnlyFromAMemberAndForThisOne(t *testing.T) {
	var members []*v1.Member
	for _, name := range []string{"a", "b", "c"} {
		members = append(members, &v1.Member{Name: name, Rack: name, Addr: name, PeerAddr: name})
	}
	dir := directory.NewMap(directory.Create("ours", members, 1, 3))
	a, b, c := dir.Named("a").Id, dir.Named("b").Id, dir.Named("c").Id
	s := &Shard{Set: &Set{id: b}, dir: dir}
	for what, test := range map[string]struct {
		envelope *wire.Envelope
		taken    bool
	}{
		"for this member":           {&wire.Envelope{Cluster: "ours", From: a, To: b}, true},
		"for whoever is here":       {&wire.Envelope{Cluster: "ours", From: a}, true},
		"for another member":        {&wire.Envelope{Cluster: "ours", From: a, To: c}, false},
		"of another cluster":        {&wire.Envelope{Cluster: "theirs", From: a, To: b}, false},
		"from a member not at home": {&wire.Envelope{Cluster: "ours", From: c, To: b}, false},
	} {
		if got := s.FromMember("a", test.envelope); got != test.taken {
			t.Errorf("an envelope %s is taken: %v", what, got)
		}
	}
}

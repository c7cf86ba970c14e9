package raftdriver

import "testing"

// The library does not promise this, and a partition encodes all its entries in one buffer.
func TestAProposalIsCopiedAtOnce(t *testing.T) {
	c := newCluster(t)
	entry := []byte("first")
	must(t, c.members[1].Propose(entry))
	copy(entry, "later")
	c.run()
	for id, m := range c.members {
		last, _ := m.log.LastIndex()
		logged, err := m.log.Entries(last, last+1, 0)
		must(t, err)
		if string(logged[0].Data) != "first" {
			t.Errorf("member %d has logged %q", id, logged[0].Data)
		}
	}
}

package tasks

import (
	"testing"

	"intentledger/internal/server/ledger"
)

func TestAnEntryThatIsOutOfDateIsNeverUsedAgain(t *testing.T) {
	task, other := ledger.Key{Namespace: namespace, Name: "trip"}, ledger.Key{Namespace: "other", Name: "trip"}
	for name, outdate := range map[string]func(*storedCache){
		"packed":    func(c *storedCache) { c.checkpoint(func() {}) },
		"forgotten": (*storedCache).Forget,
		"loaded":    (*storedCache).load,
	} {
		c := newStoredCache(t)
		c.setBudget(task, 1)
		e := c.Get(task)
		if !c.StillHas(e, task) || c.GetAgain(e, other) == e {
			t.Fatal("an entry must stand for its own task, and no other")
		}
		outdate(c)
		if c.GetAgain(e, task) == e || c.GetAgain(e, task) != c.Get(task) { // By then a new entry has its slot's number.
			t.Errorf("the old entry is used after the task was %s", name)
		}
	}
}

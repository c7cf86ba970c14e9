package partition

import (
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

func finish(step func() (done bool)) {
	for done := false; !done; {
		done = step()
	}
}

type storedCache struct {
	cache
	t     *testing.T
	state *storage.GroupState
}

func newStoredCache(t *testing.T) *storedCache {
	disk, err := memdisk.New(1).Open(storage.Options{})
	must(t, err)
	c := &storedCache{t: t, state: disk.State.Group(1)}
	c.env = &ledger.Env{Store: c.state, Level: release.Level}
	c.load()
	finish(c.loadStep)
	return c
}

func (c *storedCache) setBudget(task ledger.Key, amount int64) {
	e := c.get(task)
	c.beforeChange(e)
	version := e.task.Read(wire.OpOf(&v1.GetTaskRequest{})).GetGetTask().SettingsVersion
	request := &v1.SetTaskRequest{Task: task.Name, Budgets: map[string]int64{"travel": amount}, SettingsVersion: version}
	if outcome := e.task.Apply(wire.ForOp(task.Namespace, wire.OpOf(request)), 1, true); !outcome.Changed {
		c.t.Fatal(outcome.Result)
	}
	c.changed(e)
}

func budgetOf(task *ledger.Task) int64 {
	for _, b := range task.Read(wire.OpOf(&v1.GetTaskRequest{})).GetGetTask().GetBudgets() {
		return b.Limit
	}
	return 0
}

// checkpoint calls meanwhile after the save's first step.
func (c *storedCache) checkpoint(meanwhile func()) {
	batch := c.state.NewBatch()
	c.beginSave(batch)
	c.saveStep()
	meanwhile()
	finish(c.saveStep)
	must(c.t, c.state.Write(batch, storage.Mark{}))
	c.saved()
}

func TestASaveShowsTheTasksAsTheyWereWhenItBegan(t *testing.T) {
	c := newStoredCache(t)
	var tasks []ledger.Key
	for i := range 5 {
		tasks = append(tasks, ledger.Key{Namespace: namespace, Name: fmt.Sprint(i)})
	}
	setAll := func(amount int64) {
		for _, task := range tasks {
			c.setBudget(task, amount)
		}
	}
	demandStored := func(want int64) {
		for _, task := range tasks {
			if got := budgetOf(ledger.Open(c.env, task)); got != want {
				t.Fatalf("task %s is stored with %d, not %d", task.Name, got, want)
			}
		}
	}
	setAll(1)
	c.checkpoint(func() { setAll(2) })
	demandStored(1)
	c.checkpoint(func() {})
	demandStored(2)
}

func TestTheRoomOfTasksThatWentIdleIsKeptForAWhile(t *testing.T) {
	c := cache{env: &ledger.Env{}, index: index{byHash: map[uint64]*entry{}}}
	for i := range 1000 {
		c.changed(c.fetch(ledger.Key{Name: fmt.Sprint(i)}, true))
	}
	if got := c.fewerBusy(0); got != 0 {
		t.Fatalf("all are busy, and there is room for %d", got)
	}
	c.beginSave(nil) // They are empty, so nothing is written.
	finish(c.saveStep)
	c.saved()
	if got := c.fewerBusy(0); got != 1000 {
		t.Fatalf("1000 went idle, and there is room for %d", got)
	}
	c.evict(0, func(ledger.Key) bool { return false })
	for second, last := 1, 1000; last > 0; second++ {
		last = c.fewerBusy(time.Duration(second) * time.Second)
		if second <= 10 && last < 800 || second > 300 {
			t.Fatalf("after %d s there is room for %d", second, last)
		}
	}
}

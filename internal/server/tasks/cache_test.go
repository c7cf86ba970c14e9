package tasks

import (
	"fmt"
	"log/slog"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/release"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
	"intentledger/internal/server/wire"
)

const namespace = "ns"

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func finish(step func() (done bool)) {
	for done := false; !done; {
		done = step()
	}
}

type storedCache struct {
	Cache
	t     testing.TB
	state *storage.GroupState
	now   time.Duration
	leads bool
	short bool
}

func (c *storedCache) Now() time.Duration { return c.now }
func (c *storedCache) Leads() bool        { return c.leads }
func (c *storedCache) MemoryShort() bool  { return c.short }

func (c *storedCache) NameBytes() int { return 1 << 20 }

func (c *storedCache) ReadStore(read func(*storage.GroupState), done func()) {
	read(c.state)
	done()
}

func newStoredCache(t testing.TB) *storedCache {
	disk, err := memdisk.New(1).Open(storage.Options{})
	must(t, err)
	c := &storedCache{t: t, state: disk.State.Group(1)}
	c.Cache = *New(&ledger.Env{Store: c.state, Level: release.Level}, c)
	c.load()
	return c
}

// load leaves all the reading to the loop.
func (c *storedCache) load() {
	c.Load()
	loader := c.NewLiveLoader(&slowReader{}, slog.Default())
	finish(func() bool { return c.LoadStep(loader) })
	loader.Close()
}

func (c *storedCache) setBudget(task ledger.Key, amount int64) {
	e := c.Get(task)
	c.BeforeChange(e)
	version := e.Task.Read(wire.OpOf(&v1.GetTaskRequest{})).GetGetTask().SettingsVersion
	request := &v1.SetTaskRequest{Task: task.Name, Budgets: map[string]int64{"travel": amount}, SettingsVersion: version}
	if outcome := e.Task.Apply(wire.ForOp(task.Namespace, wire.OpOf(request)), 1, true); !outcome.Changed {
		c.t.Fatal(outcome.Result)
	}
	c.Changed(e)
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
	c.BeginSave(batch, 0)
	c.SaveStep()
	meanwhile()
	finish(c.SaveStep)
	must(c.t, c.state.Write(batch, storage.Mark{}))
	c.Saved()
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
			if got := budgetOf(ledger.Open(c.Env, task)); got != want {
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
	c := newStoredCache(t)
	for i := range 1000 {
		c.Changed(c.Get(ledger.Key{Name: fmt.Sprint(i)}))
	}
	if got := c.FewerBusy(0); got != 0 {
		t.Fatalf("all are busy, and there is room for %d", got)
	}
	c.BeginSave(nil, 0) // They are empty, so nothing is written.
	finish(c.SaveStep)
	c.Saved()
	if got := c.FewerBusy(0); got != 1000 {
		t.Fatalf("1000 went idle, and there is room for %d", got)
	}
	c.Evict(0, func(ledger.Key) bool { return false })
	for second, last := 1, 1000; last > 0; second++ {
		last = c.FewerBusy(time.Duration(second) * time.Second)
		if second <= 10 && last < 800 || second > 300 {
			t.Fatalf("after %d s there is room for %d", second, last)
		}
	}
}

func TestAnIdleTaskIsSavedAtOnceOnlyWhileMemoryIsShort(t *testing.T) {
	for _, short := range []bool{false, true} {
		c := newStoredCache(t)
		c.short = short
		c.setBudget(ledger.Key{Namespace: namespace, Name: "trip"}, 100)
		if left := c.BeginSave(c.state.NewBatch(), 5); (left == 0) != short {
			t.Errorf("short of memory: %v, and the save leaves out %d", short, left)
		}
	}
}

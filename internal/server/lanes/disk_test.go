package lanes

import (
	"slices"
	"testing"
	"time"

	"intentledger/internal/server/loop"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// testLoop keeps its lanes' jobs until a test runs them.
type testLoop struct {
	*User
	t     *testing.T
	jobs  []func()
	woken bool
}

func (l *testLoop) Post(func())          { l.woken = true }
func (l *testLoop) Spent() time.Duration { return 0 }

func (l *testLoop) Busy() float64 { return 0 }

func (l *testLoop) Run(_ loop.Lane, work func() error, done func()) {
	l.jobs = append(l.jobs, func() {
		if err := work(); err != nil {
			l.t.Fatal(err)
		}
		done()
	})
}

func (l *testLoop) finishJob() {
	job := l.jobs[0]
	l.jobs = l.jobs[1:]
	job()
}

func (l *testLoop) stage(group uint32) {
	log := l.Log.Group(group)
	term, _, _ := log.HardState()
	log.SetHardState(term+1, 0, 0)
}

func twoLoops(t *testing.T) (a, b *testLoop) {
	opened, err := memdisk.New(1).Open(storage.Options{})
	if err != nil {
		t.Fatal(err)
	}
	disk := New(opened)
	a, b = &testLoop{t: t}, &testLoop{t: t}
	a.User, b.User = disk.NewUser(a, &loop.Clock{}), disk.NewUser(b, &loop.Clock{})
	return a, b
}

func TestAWriteThatAnotherLoopSealedIsNotDurableUntilItEnds(t *testing.T) {
	a, b := twoLoops(t)
	b.stage(2)
	a.WriteLog()
	synced := false
	b.AfterSync(func() { synced = true })
	b.RunSynced()
	if synced {
		t.Fatal("it is taken for durable while the write is out")
	}
	a.finishJob()
	if !b.woken {
		t.Fatal("the loop that waits is not woken")
	}
	b.RunSynced() // The first loop has had no pass since.
	if !synced {
		t.Fatal("it still waits")
	}
}

func TestWhatIsStagedDuringAWriteWaitsForTheNext(t *testing.T) {
	a, b := twoLoops(t)
	var order []string
	a.stage(1)
	a.AfterSync(func() { order = append(order, "first") })
	a.WriteLog()
	a.stage(1)
	a.AfterSync(func() { order = append(order, "second") })
	b.WriteLog()
	if len(b.jobs) != 0 {
		t.Fatal("two writes are out")
	}
	a.finishJob()
	a.RunSynced()
	if !slices.Equal(order, []string{"first"}) {
		t.Fatalf("after one write: %v", order)
	}
	b.WriteLog()
	b.finishJob()
	a.RunSynced()
	a.AfterSync(func() { order = append(order, "at once") })
	if !slices.Equal(order, []string{"first", "second", "at once"}) {
		t.Fatalf("after two: %v", order)
	}
}

func TestOnlyALaneThatFinishesNothingIsStalled(t *testing.T) {
	a, _ := twoLoops(t)
	var watch Watch
	now := time.Duration(0)
	stalledAfter := func(d time.Duration) bool {
		now += d
		return watch.Stalled(a.Disk, now)
	}
	for range 5 {
		a.stage(1)
		a.WriteLog()
		if stalledAfter(0) || stalledAfter(logStallsAfter) {
			t.Fatal("a slow log counts as stalled")
		}
		a.finishJob()
	}
	a.stage(1)
	a.WriteLog()
	if stalledAfter(0) || !stalledAfter(logStallsAfter+1) {
		t.Fatal("a hung log is not noticed on time")
	}
	a.finishJob()
	if stalledAfter(time.Hour) {
		t.Fatal("an idle disk counts as stalled")
	}
	a.Work(func() error { return nil }, func() {})
	if stalledAfter(0) || stalledAfter(stateStallsAfter) || !stalledAfter(1) {
		t.Fatal("a hung state is not noticed on time")
	}
}

// Package lanes lets a node's loops share its disk.
//
// One write to the log is out at a time, and all that any loop stages meanwhile shares the next.
// Whichever loop finds the log idle starts that write, so a busy loop holds up no other's.
package lanes

import (
	"slices"
	"sync"
	"sync/atomic"

	"intentledger/internal/server/loop"
	"intentledger/internal/server/storage"
)

// Disk is a storage.Disk, and the state of the work on it. Any goroutine may use it, except where
// a method says otherwise.
type Disk struct {
	*storage.Disk
	users []*User

	sealing sync.Mutex // Held while a write is started.
	writing atomic.Bool
	times   writeTimes

	stateJobs, stateJobsDone atomic.Uint64

	compacting  sync.Mutex // Held through a compaction.
	dispensable map[uint32]uint64
}

// New wraps a disk that has just been opened.
func New(disk *storage.Disk) *Disk { return &Disk{Disk: disk, dispensable: map[uint32]uint64{}} }

// Writing reports whether a write to the log is out.
func (d *Disk) Writing() bool { return d.writing.Load() }

// SetDispensable allows Compact to drop a group's entries up to index. It must be set back to 0
// before the group's replica is replaced, since the next one's state may be older.
func (d *Disk) SetDispensable(group uint32, index uint64) {
	d.compacting.Lock()
	defer d.compacting.Unlock()
	d.dispensable[group] = index
}

// Compact shortens the log.
func (d *Disk) Compact() {
	d.compacting.Lock()
	defer d.compacting.Unlock()
	d.Log.Compact(func(group uint32) uint64 { return d.dispensable[group] })
}

// write runs on the log's lane, or in its place.
func (d *Disk) write(w *storage.Write, starter *User) error {
	if err := w.Run(); err != nil {
		return err
	}
	d.Log.Done(w)
	d.writing.Store(false)
	for _, u := range d.users {
		if u != starter && u.waits.Load() { // The end of the job wakes the starter.
			u.env.Post(func() {})
		}
	}
	return nil
}

// User is one loop's access to the Disk.
type User struct {
	*Disk
	env   loop.Env
	clock *loop.Clock

	waiting []syncWaiter
	waits   atomic.Bool // The loop must be woken by the end of a write.
}

type syncWaiter struct {
	write uint64 // Its number, as in storage.Log.Progress.
	then  func()
}

// NewUser must be called before any loop runs.
func (d *Disk) NewUser(env loop.Env, clock *loop.Clock) *User {
	u := &User{Disk: d, env: env, clock: clock}
	d.users = append(d.users, u)
	return u
}

// AfterSync runs f on the loop once all that is staged in the log is durable. Calls keep their order.
func (u *User) AfterSync(f func()) {
	u.waits.Store(true) // Before the look at the log, or the end of a write could go unnoticed.
	done, needed := u.Log.Progress()
	if done >= needed && len(u.waiting) == 0 {
		f()
		return
	}
	u.waiting = append(u.waiting, syncWaiter{needed, f})
}

// waiterBytes is about what a function that AfterSync has kept holds in memory: a reply, and the message that led to it.
const waiterBytes = 1 << 10

// Backlog is the memory that waits for the log: all loops' staged entries, and this loop's calls of AfterSync.
func (u *User) Backlog() int { return u.Log.StagedBytes() + len(u.waiting)*waiterBytes }

// RunSynced runs what AfterSync has kept and is now due. The loop calls it in every pass.
func (u *User) RunSynced() {
	done, _ := u.Log.Progress()
	ran := 0
	for ; ran < len(u.waiting) && u.waiting[ran].write <= done; ran++ { // The list may grow meanwhile.
		u.waiting[ran].then()
	}
	u.waiting = slices.Delete(u.waiting, 0, ran)
	u.waits.Store(len(u.waiting) > 0)
}

// WriteLog starts a write of all that is staged, unless one is out.
func (u *User) WriteLog() {
	if u.Writing() {
		return
	}
	u.sealing.Lock()
	defer u.sealing.Unlock()
	if u.Writing() || !u.Log.Staged() {
		return
	}
	u.writing.Store(true)
	w, began := u.Log.Seal(), u.clock.Now
	work, done := func() error { return u.write(w, u) }, func() { u.times.add(u.clock.Now - began) }
	if env, ok := u.env.(QuickEnv); !ok || !env.RunQuickly(w, work, done) {
		u.env.Run(loop.LogLane, work, done)
	}
}

// A QuickEnv is a loop.Env that can do without the log's lane for some writes.
type QuickEnv interface {
	// RunQuickly is Run for work that runs w. It has done nothing if it is false.
	RunQuickly(w *storage.Write, work func() error, done func()) bool
}

// Work runs work on the state's lane, and then done on the loop.
func (u *User) Work(work func() error, done func()) {
	u.stateJobs.Add(1)
	u.env.Run(loop.StateLane, func() error {
		defer u.stateJobsDone.Add(1)
		return work()
	}, done)
}

// EndNode ends the node with an error, once the state's earlier work is done.
func (u *User) EndNode(err error) { u.Work(func() error { return err }, func() {}) }

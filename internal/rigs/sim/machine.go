package sim

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/loop"
	"intentledger/internal/server/node"
	diskroom "intentledger/internal/server/room"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

// firstUnixMs is the wall clock at the start of every run.
const firstUnixMs = 1_800_000_000_000

// machine is what outlives a process: the disk, the clocks and the faults that they have.
type machine struct {
	w      *world
	member *v1.Member
	join   []string
	disk   *memdisk.Disk
	tuning node.Tuning
	// A short one makes the node drop its log early, and 0 is the default.
	eraseWithin time.Duration
	release     build    // what its next process runs
	process     *process // nil while none runs
	lastProcess *process // the last that has ended
	dark        bool     // it has no power, so its port refuses nothing

	space          diskroom.Space // see fulldisks.go
	memoryShort    bool
	growthPerS     int           // 0 while memory is plentiful
	handshakeWait  time.Duration // of the first client in line
	misaddressedTo *machine      // gets what is sent to this one, as through a stale name in DNS

	ranNextRelease bool
	vouchedLast    *machine // this one or its double
	restored       bool     // its next process is told that the disk was put back

	pieceOfWork time.Duration // what its CPU takes for one
	throttledTo time.Duration // what a write to its log takes, if not 0
	rate        float64       // of its monotonic clock
	wallMs      int64         // how far its wall clock is off

	// Faults may overlap, so these count them.
	paused, shardsStalled, full int
	hung, slow                  [node.Lanes]int

	suspect  bool // it lost data, and has not been in good standing since
	spoiled  bool // its disk has had damage since it was last opened
	ruined   bool // it has had damage of any extent, which may be beyond repair
	backup   *backup
	storedID uint64 // the member that its disk belongs to, or 0

	isDouble     bool // see double.go
	retired      bool // it is a double that will never start again
	staysSuspect bool // it is a double, or a double of it has run

	lostRecordsAt time.Duration // when its log last opened with an end that it could not vouch for
}

func (m *machine) String() string {
	name := m.member.Name
	if len(m.w.predecessors) > 0 {
		name = "standby " + name
	}
	if m.isDouble {
		return "old " + name
	}
	return name
}

// addMachine starts a node on an empty disk.
func (w *world) addMachine(join ...string) {
	i := len(w.machines)
	m := &machine{
		w: w, join: join, disk: memdisk.New(w.Uint64()), tuning: w.drawTuning(), rate: 1, wallMs: w.Int64N(100),
		pieceOfWork: w.drawPieceOfWork(),
		eraseWithin: pick(w.dice, 0, time.Second),
		member:      &v1.Member{Name: nodeName(i), Site: w.siteOf(i), Rack: fmt.Sprint("r", i%w.racks), Addr: nodeName(i), PeerAddr: nodeName(i)},
	}
	m.tuning.Replica.BacklogBytes = w.backlogBytes
	if w.crowded {
		m.tuning.Sched.Backlog = pick(w.dice, 1, 4, 16)
	}
	w.machines = append(w.machines, m)
	w.byAddr[m.member.PeerAddr] = m
	m.start()
}

func nodeName(i int) string { return fmt.Sprint("n", i+1) }

// start runs a process, unless one runs already. It treats the disk as package host does.
func (m *machine) start() {
	if m.process != nil || m.retired {
		return
	}
	w := m.w
	if m.dark = false; m.full > 0 {
		m.disk.Fail(w.IntN(4))
	}
	w.tracef(m, "starts")
	m.attachWitness()
	p := &process{machine: m, runs: m.release, clockReadAt: w.now}
	var loops []loop.Env
	for i := range 1 + w.drawShards() {
		l := &simLoop{p: p, index: i, passedAt: w.now}
		p.loops, loops = append(p.loops, l), append(loops, l)
	}
	m.ranNextRelease = m.ranNextRelease || m.release == nextRelease
	m.process = p
	err := storage.CatchDamage(func() (err error) {
		if p.store, err = m.disk.Open(w.logOptions); err != nil {
			return err
		}
		if p.store.Log.LostRecords() {
			m.lostRecordsAt = w.now
		}
		m.spoiled = false                         // Opening isolates all damage, so no later read may meet any.
		w.history.synced(m, logEnds(p.store.Log)) // recovery syncs what it finds
		p.node, err = node.New(node.Config{
			Self: m.member.CloneVT(), Join: m.join, Disk: p.store, Env: p, Loops: loops, Tuning: m.tuning, RepairAfter: w.repairAfter,
			EraseWithin: m.eraseWithin, Level: m.release.level(), Probe: &probe{process: p}, Restored: m.restored,
			Rand: rand.New(rand.NewPCG(w.Uint64(), w.Uint64())), Log: slog.New(&logHandler{m: m}),
			MemoryShort: func() bool { return m.memoryShort }, GrowthPerS: func() int { return m.growthPerS },
			HandshakeWait: func() time.Duration { return m.handshakeWait }, Space: func() diskroom.Space { return m.space },
		}, 0, m.unixMs())
		return err
	})
	if err != nil {
		m.died(err)
		return
	}
	for i, l := range p.loops {
		l.Loop = p.node.Loops()[i]
		l.startTicking()
	}
	w.moment(momentStart, m)
}

func (m *machine) unixMs() int64 { return firstUnixMs + m.w.now.Milliseconds() + m.wallMs }

// died ends a process that met an error. Something like systemd starts the next.
func (m *machine) died(err error) {
	w := m.w
	w.tracef(m, "stops: %v", err)
	m.end(m.disk.Kill)
	switch {
	case errors.Is(err, node.ErrUnknownLevel):
		m.upgradeTooOld()
	case errors.Is(err, node.ErrFormerMember):
		if now := w.history.dir.Named(m.member.Name).GetId(); m.storedID == now {
			w.fail(checkDurable, "%v gives up the disk of member %d, which it still is", m, now)
		}
		w.count("node: a former member's disk discarded")
		m.wipe()
		m.start()
	case errors.Is(err, storage.ErrWitnessMoved) && m.isDouble:
		w.count("node: stopped by its witness")
		m.start()
	case errors.Is(err, storage.ErrHole):
		w.fail(checkPanic, "%v reads what it knows to be damaged: %v", m, err)
	case errors.Is(err, storage.ErrBeyondRepair):
		if !m.ruined {
			w.fail(checkDurable, "%v gives up a disk that could be mended: %v", m, err)
		}
		w.count("node: a disk beyond repair discarded")
		m.wipe()
		m.start()
	case errors.Is(err, storage.ErrDamaged):
		if !m.spoiled {
			w.fail(checkDurable, "%v finds damage on a disk that nobody damaged: %v", m, err)
		}
		w.count("node: damage found, disk opened again")
		m.start()
	case errors.Is(err, memdisk.ErrInjected), m.spoiled && errors.Is(err, fs.ErrNotExist):
		w.count("node: stopped by a disk error")
		w.after(w.between(50*ms, 500*ms), m.start)
	default:
		w.fail(checkPanic, "%v stops: %v", m, err)
	}
}

// end stops the process, if there is one. loss says what that does to the disk.
func (m *machine) end(loss func(*rand.Rand)) {
	if p := m.process; p != nil {
		m.process, m.lastProcess, p.ended = nil, p, true
		if !m.dark {
			m.w.hangUp(m)
		}
	}
	loss(m.w.Rand)
}

// strike ends the process without warning, often in the middle of its lanes' work.
func (m *machine) strike(loss func(*rand.Rand)) {
	if p := m.process; p != nil {
		p.interruptLanes()
		p.unsent = m.w.chance(0.5)
	}
	m.end(loss)
}

// terminate is SIGTERM. Some time after the process has exited, the next is started.
func (m *machine) terminate() {
	if p := m.process; p != nil {
		p.leaveBy = m.w.now + handOverWithin
	}
}

func (m *machine) kill() { m.strike(m.disk.Kill) }

// crash loses unsynced writes, but not the witness.
func (m *machine) crash() { m.strike(m.disk.Crash) }

func (m *machine) cutPower() {
	m.dark = true
	m.strike(m.disk.Reboot)
}

func (m *machine) pause() { m.paused++ }

func (m *machine) resume() {
	if m.paused--; m.process != nil {
		m.process.wake()
	}
}

// stallShards stops all loops but the control loop, as one endless request on each would.
func (m *machine) stallShards() (resume func()) {
	m.shardsStalled++
	return func() {
		m.shardsStalled--
		if m.process != nil {
			m.process.wake()
		}
	}
}

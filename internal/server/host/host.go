// Package host runs a node in the real world: it gives the core goroutines, a clock, a
// disk and sockets.
package host

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"log/slog"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/node"
	"intentledger/internal/server/room"
	"intentledger/internal/server/socket"
	"intentledger/internal/server/tally"
	"intentledger/internal/server/transport"
	"intentledger/internal/server/wire"
)

const (
	// A stopping node tries this long to hand its leaderships over.
	handOverWithin = 1200 * time.Millisecond
	// Sockets, the disk and the collector need about as much CPU as the shards do.
	coresPerShard = 2
	// More shards than a node has partitions would only tick.
	mostDefaultShards = 12
	// This much news of silent members may wait for the server. More is dropped, since it is only a hint.
	maxReplaced = 64
)

// Config describes a node's process.
type Config struct {
	Dir                     string
	Name, Site, Rack        string
	Addr                    string // advertised to clients
	PeerListen              string
	PeerAddr                string            // advertised to other nodes
	Join                    []string          // peer addresses
	RepairAfter             time.Duration     // 0 for the default
	ScrubEvery, EraseWithin time.Duration     // 0 for the defaults
	Restored                bool              // the data folder was put back from a copy
	WitnessDir              string            // as in storage.Options
	DiskReserve             int64             // bytes; 0 for the default
	StoreCacheBytes         int64             // 0 for the default
	CacheFilled             func(bytes int64) // as in storage.Options
	IdleBytes               int               // for tasks with no work under way; 0 for the default
	AfterSurgeBytes         int               // for more of those, just after many were busy; 0 for the default
	MemoryShort             func() bool       // called from any goroutine; nil means never
	GrowthPerS, SpareMemory func() int        // as in node.Config
	Shards                  int               // 0 for one to every two cores
	PeerTLS                 func() *tls.Config
	Log                     *slog.Logger
}

// Host is a running node. Its methods may be called from any goroutine.
type Host struct {
	config       Config
	transport    *transport.Transport
	room         *room.Keeper
	clients      []*socket.Set     // One for each shard.
	sleepers     []*socket.Sleeper // One for each loop.
	directory    atomic.Pointer[wire.Directory]
	forwardLimit atomic.Pointer[node.AdmitForward]
	distrust     atomic.Pointer[func() bool]
	lineWait     atomic.Pointer[func() time.Duration]

	// current is the run that takes calls and envelopes. While the folder is opened again, it has ended.
	current    atomic.Pointer[nodeRun]
	reopenings reopenings // for supervise alone
	// The holds of Config.Restored are not yet in the log. Once they are, a later run must not
	// hold again what an operator has released.
	restored atomic.Bool

	vitalsMu      sync.Mutex
	vitalsWaiters []func(*tally.Vitals)

	replaced chan string

	stopping   atomic.Bool
	closeOnce  sync.Once
	loopsEnded chan struct{}
	done       chan struct{}
	failed     chan error
}

// Start opens the data folder and the peer port, and starts the loops. The replicas are loaded by then.
func Start(c Config) (*Host, error) {
	c.Shards = cmp.Or(c.Shards, min(max(runtime.GOMAXPROCS(0)/coresPerShard, 1), mostDefaultShards))
	h := &Host{config: c, loopsEnded: make(chan struct{}), done: make(chan struct{}), failed: make(chan error, 1)}
	h.replaced = make(chan string, maxReplaced)
	h.room = room.NewKeeper(c.Dir, c.DiskReserve, c.Log)
	h.restored.Store(c.Restored)
	if err := h.openSockets(); err != nil {
		h.closeSockets()
		return nil, err
	}
	run, err := h.open()
	if err != nil {
		h.closeSockets()
		return nil, err
	}
	h.current.Store(run)
	h.transport, err = transport.Listen(transport.Config{
		Listen: c.PeerListen, Advertise: c.PeerAddr, TLS: c.PeerTLS, Log: c.Log,
		Receive: h.receive, Arriving: h.arriving, Sent: h.sent, Broken: h.broken,
	})
	if err != nil {
		defer h.closeSockets()
		return nil, errors.Join(err, run.close())
	}
	go h.room.Watch(h.done)
	go h.supervise(run)
	return h, nil
}

func (h *Host) openSockets() error {
	for range h.config.Shards {
		set, err := socket.NewSet(socket.Pace{Gather: clientsGatherFor})
		if err != nil {
			return err
		}
		h.clients = append(h.clients, set)
	}
	for range 1 + h.config.Shards {
		sleeper, err := socket.NewSleeper()
		if err != nil {
			return err
		}
		h.sleepers = append(h.sleepers, sleeper)
	}
	return nil
}

func (h *Host) closeSockets() {
	for _, set := range h.clients {
		set.Close()
	}
	for _, sleeper := range h.sleepers {
		sleeper.Close()
	}
}

// Sockets are the sets to which clients' connections may be added. A shard reads each, and calls their
// receivers, which must not block.
func (h *Host) Sockets() []*socket.Set { return h.clients }

// LimitForwards has admit judge every operation that another node forwards from now on.
func (h *Host) LimitForwards(admit node.AdmitForward) { h.forwardLimit.Store(&admit) }

func (h *Host) admitForward(c *wire.Command) (release func(), refused *v1.Error) {
	if admit := h.forwardLimit.Load(); admit != nil {
		return (*admit)(c)
	}
	return nil, nil
}

// WatchHandshakes has the node ask, in each tick, how long the first client in line has waited.
func (h *Host) WatchHandshakes(wait func() time.Duration) { h.lineWait.Store(&wait) }

func (h *Host) handshakeWait() time.Duration {
	if wait := h.lineWait.Load(); wait != nil {
		return (*wait)()
	}
	return 0
}

// WatchDistrust has the node ask, in each tick, whether it is about to refuse all keys, or does.
func (h *Host) WatchDistrust(distrusts func() bool) { h.distrust.Store(&distrusts) }

func (h *Host) distrustsKeys() bool {
	distrusts := h.distrust.Load()
	return distrusts != nil && (*distrusts)()
}

func (h *Host) supervise(run *nodeRun) {
	err := run.wait()
	for mayReopen(err) {
		_ = run.close() // it may well complain of the same damage
		run, err = h.reopen(err)
		if err != nil {
			break
		}
		h.current.Store(run)
		run.askVitals()
		err = run.wait()
	}
	if err == nil {
		close(h.loopsEnded)
		err = run.close()
	}
	if err != nil {
		h.failed <- err
	}
	close(h.done)
}

func refuse(c *node.Call) {
	c.Done(&wire.Reply{Result: wire.Errorf(connect.CodeUnavailable, "this node is stopping, or opening its data again")})
}

func (h *Host) self() *v1.Member {
	return &v1.Member{Name: h.config.Name, Site: h.config.Site, Rack: h.config.Rack, Addr: h.config.Addr, PeerAddr: h.config.PeerAddr}
}

func (h *Host) receive(from string, e *wire.Envelope) {
	run := h.current.Load()
	deliver(run.runners, run.node.Recipients(e), from, e, h.config.MemoryShort != nil && h.config.MemoryShort())
}

func (h *Host) arriving(from string) {
	run := h.current.Load()
	run.runners[node.Control].Post(func() { run.node.Arriving(from) })
}

func (h *Host) sent(near, far map[string]*wire.Packets) {
	run := h.current.Load()
	run.runners[node.Control].Post(func() { run.node.Sent(near, far) })
}

func (h *Host) broken(addr string, refused bool) {
	run := h.current.Load()
	run.runners[node.Control].Post(func() { run.node.Broken(addr, refused) })
}

// Submit starts calls, and never blocks: the server bounds how many are open. Their ops
// must have been through ledger.Prepare.
func (h *Host) Submit(calls ...*node.Call) {
	run := h.current.Load()
	var given uint64
	for _, c := range calls {
		i := run.node.Assign(c)
		given |= 1 << i
		if run.runners[i].turnsAway(c) {
			go refuseAsStuck(c)
		} else if !run.runners[i].add(event{call: c}) {
			go refuse(c)
		}
	}
	for i, each := range run.runners {
		if given&(1<<i) != 0 {
			each.wake()
		}
	}
}

// Abandon stops the waiting of a call whose Submit has returned. Its Done still runs.
func (h *Host) Abandon(c *node.Call) {
	run := h.current.Load()
	if i, ok := run.node.AssignedTo(c); ok {
		each := run.runners[i]
		each.Post(func() { each.loop.Abandon(c) })
	}
}

// Directory is the node's copy, which must not be changed. It is nil before Init.
func (h *Host) Directory() *wire.Directory { return h.directory.Load() }

// Vitals calls done on the control loop, so done must not block, nor change its argument. A host
// that has stopped never calls it.
func (h *Host) Vitals(done func(*tally.Vitals)) {
	h.vitalsMu.Lock()
	h.vitalsWaiters = append(h.vitalsWaiters, done)
	h.vitalsMu.Unlock()
	h.current.Load().askVitals()
}

// Replaced yields the client address of each member that fell silent, once another leads in its place.
func (h *Host) Replaced() <-chan string { return h.replaced }

func (h *Host) takeVitalsWaiters() []func(*tally.Vitals) {
	h.vitalsMu.Lock()
	defer h.vitalsMu.Unlock()
	waiters := h.vitalsWaiters
	h.vitalsWaiters = nil
	return waiters
}

// Failed delivers an error that the node cannot get over, such as a disk that fails. The process must then exit.
func (h *Host) Failed() <-chan error { return h.failed }

// Stop hands the node's leaderships over, answers its open calls and closes its disk. It is no
// error if ctx ends during that last step: all that was acknowledged is in the log.
func (h *Host) Stop(ctx context.Context) error {
	h.stopping.Store(true)
	giveUp := time.AfterFunc(handOverWithin, func() { h.current.Load().end(nil) })
	defer giveUp.Stop()
	select {
	case <-h.done:
	case <-ctx.Done():
		select {
		case <-h.loopsEnded:
		default:
			return context.Cause(ctx)
		}
	}
	h.closeOnce.Do(h.closeSockets)
	select {
	case err := <-h.failed:
		return errors.Join(err, h.transport.Close())
	default:
		return h.transport.Close()
	}
}

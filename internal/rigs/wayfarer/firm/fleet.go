package firm

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"intentledger/client"
	"intentledger/internal/rigs/wayfarer/cable"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/workload"
)

// replaceAfter is how long the firm takes to start a worker in the place of a dead one.
const replaceAfter = 5 * time.Second

// The first workers are rolled out, so many at a time.
const startAtOnce = 64

// handshakesAtOnce leaves the generator cores for the workers that are connected.
const handshakesAtOnce = 3

// fleet is the workers on which agents run. The first never dies: it also sets tasks up, and an
// attempt always has somewhere to run.
type fleet struct {
	options    client.Options
	relays     []string
	fail       func(error)
	places     []atomic.Pointer[worker]
	handshakes cable.Handshakes

	mu      sync.Mutex
	started []*worker // The dead too, since a silent one's sockets stay open.
	closed  bool
	onStart func(place int, w *worker) // nil until eachWorker
}

// A worker stands for one process: it shares no connection or batch with any other.
type worker struct {
	*client.Client
	cable cable.Cable

	mu       sync.Mutex
	dead     bool
	attempts map[*attempt]struct{} // Kept only if the workload kills workers.
}

// start returns once all workers have connected.
func (fl *fleet) start(ctx context.Context, workers int, o client.Options, fail func(error)) error {
	fl.options, fl.fail, fl.places = o, fail, make([]atomic.Pointer[worker], workers)
	fl.handshakes = cable.NewHandshakes(handshakesAtOnce)
	starting, ctx := errgroup.WithContext(ctx)
	starting.SetLimit(startAtOnce)
	for place := 0; place < workers && ctx.Err() == nil; place++ {
		starting.Go(func() error { return fl.fill(ctx, place) })
	}
	cutShort := context.Cause(ctx)
	return cmp.Or(starting.Wait(), cutShort)
}

// fill starts a worker, which takes work once it has connected, as the SDK's guide says.
func (fl *fleet) fill(ctx context.Context, place int) error {
	w, err := fl.startWorker()
	if err == nil {
		err = w.Connect(ctx)
	}
	if err == nil {
		fl.employ(place, w)
	}
	return err
}

func (fl *fleet) startWorker() (_ *worker, err error) {
	fl.mu.Lock()
	defer fl.mu.Unlock()
	if fl.closed {
		return nil, client.ErrClosed
	}
	w, o := &worker{attempts: map[*attempt]struct{}{}}, fl.options
	if len(fl.relays) > 0 {
		o.Addrs, o.CAFile = []string{fl.relays[len(fl.started)%len(fl.relays)]}, ""
	}
	o.Dial = func(ctx context.Context, network, addr string) (net.Conn, error) {
		conn, err := w.cable.Dial(ctx, network, addr)
		// The SDK would take this for a node's fault, and the report would blame the ledger.
		// A lone client that opens so many has only itself to blame.
		exhausted := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.EADDRNOTAVAIL)
		if exhausted && len(fl.places) > 1 {
			fl.fail(fmt.Errorf("%d workers need more connections than this generator can open; spread them over more with --processes: %w", len(fl.places), err))
		}
		if err != nil {
			return nil, err
		}
		return fl.handshakes.Limit(conn), nil
	}
	if w.Client, err = client.New(o); err != nil {
		return nil, err
	}
	fl.started = append(fl.started, w)
	return w, nil
}

func (fl *fleet) employ(place int, w *worker) {
	fl.mu.Lock()
	defer fl.mu.Unlock()
	fl.places[place].Store(w)
	if fl.onStart != nil && !fl.closed {
		fl.onStart(place, w)
	}
}

// eachWorker calls do for every worker, and from now on for each replacement.
func (fl *fleet) eachWorker(do func(place int, w *worker)) {
	fl.mu.Lock()
	defer fl.mu.Unlock()
	fl.onStart = do
	for place := range fl.places {
		do(place, fl.places[place].Load())
	}
}

func (fl *fleet) first() *worker { return fl.places[0].Load() }

func (fl *fleet) close() {
	fl.mu.Lock()
	defer fl.mu.Unlock()
	fl.closed = true
	for _, w := range fl.started {
		w.Close()
		w.cable.Reset()
	}
}

// assign draws a live worker for an attempt. One that is mortal must leave it when it ends.
func (fl *fleet) assign(a *attempt, d dice.Dice, mortal bool) *worker {
	for {
		w := fl.places[d.Between(0, len(fl.places)-1)].Load()
		if !mortal || w.join(a) {
			return w
		}
	}
}

func (w *worker) join(a *attempt) (alive bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if !w.dead {
		w.attempts[a] = struct{}{}
	}
	return !w.dead
}

func (w *worker) leave(a *attempt) {
	w.mu.Lock()
	defer w.mu.Unlock()
	delete(w.attempts, a)
}

// kill ends workers, with all their attempts, until those held so many claims. Since attempts pick
// their workers at random, the order does not matter.
func (fl *fleet) kill(claims int, how workload.Death, r *recovery) {
	for place := len(fl.places) - 1; place > 0 && r.claims < claims; place-- {
		if !fl.places[place].Load().die(how, r) {
			continue
		}
		r.event.Workers++
		time.AfterFunc(replaceAfter, func() {
			if err := fl.fill(context.Background(), place); err != nil && !errors.Is(err, client.ErrClosed) {
				fl.fail(err)
			}
		})
	}
}

// die is false if the worker was already dead.
func (w *worker) die(how workload.Death, r *recovery) bool {
	w.mu.Lock()
	wasDead := w.dead
	w.dead = true
	attempts := slices.Collect(maps.Keys(w.attempts))
	w.mu.Unlock()
	if wasDead {
		return false
	}
	if how == workload.Silent {
		w.cable.Silence()
	} else {
		w.cable.Reset()
	}
	for _, a := range attempts {
		a.dieWithWorker(r)
	}
	// Only now, or an attempt would take ErrClosed for the end of the run.
	go w.Close()
	return true
}

package sim

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"connectrpc.com/connect/v2"
	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/renewal"
	"intentledger/internal/server/wire"
	shipping "intentledger/internal/tools/relay"
)

// In these seeds, most clients reach the nodes through relays.
const firstSeedWithRelays = 37_000_000_000

func hasRelays(seed uint64) bool { return seed/1e9 == firstSeedWithRelays/1e9 }

// A workersRelay stands in for the streams of intentledger relay. What it holds, sheds, divides and joins, the shipping code decides.
type workersRelay struct {
	*world
	name    string
	life    *relayLife // nil while it is dead
	freezes int
	unread  []func() // what has arrived, or come due, while it was frozen
}

// relayLife is all that a relay's process knows.
type relayLife struct {
	door   *shipping.Door
	beats  map[string]*shipping.Beat // by client
	resets []func()                  // Each tells the sender of a request that its connection has ended.
}

func (w *world) shapeForRelays() {
	for i := range 2 {
		r := &workersRelay{world: w, name: fmt.Sprint("relay", i)}
		r.start()
		w.relays = append(w.relays, r)
	}
	faults := []fault{
		relayFault("a relay is killed", (*workersRelay).kill),
		relayFault("a relay is frozen", (*workersRelay).freeze),
		relayFault("a relay's other workers congest its way", (*workersRelay).congest),
	}
	w.faults = append(w.faults, slices.Repeat(faults, 1+len(w.faults)/(2*len(faults)))...)
}

func relayFault(name string, begin func(*workersRelay) (mend func())) fault {
	return fault{name, func(a *actor, _ *machine) { a.forAWhile(begin(pick(a.dice, a.relays...))) }}
}

// relayFor returns nil for a request that goes straight to a node. A client has one relay, both, or none.
func (w *world) relayFor(who string, command *wire.Command) *workersRelay {
	if len(w.relays) == 0 || command.GetOp() == nil || w.restoring {
		return nil
	}
	first, second := w.relays[0], w.relays[1]
	return []*workersRelay{first, second, pick(w.dice, first, second), nil}[(xxhash.Sum64String(who)+w.result.Seed)%4]
}

func (r *workersRelay) clock() time.Time { return time.Unix(0, 0).Add(r.now) }

func (r *workersRelay) start() {
	r.life = cmp.Or(r.life, &relayLife{door: shipping.NewDoor(0), beats: map[string]*shipping.Beat{}})
}

func (r *workersRelay) kill() (mend func()) {
	if life := r.life; life != nil {
		r.life = nil
		for _, reset := range life.resets {
			r.after(0, reset)
		}
	}
	return r.start
}

func (r *workersRelay) freeze() (mend func()) {
	r.freezes++
	return func() {
		if r.freezes--; r.freezes > 0 {
			return
		}
		for _, do := range r.unread {
			r.after(r.between(0, 5*ms), do)
		}
		r.unread = nil
	}
}

// congest shows the door thousands of slow answers a second, and has more new work ask than it lets in.
func (r *workersRelay) congest() (mend func()) {
	begin, commit := wire.OpOf(&v1.BeginRequest{}), wire.OpOf(&v1.CommitRequest{})
	return r.recur(0, 10*ms, func() {
		if r.life == nil || r.freezes > 0 {
			return
		}
		for range 20 {
			r.life.door.Answered(shipping.ArrivalOf(commit, r.clock().Add(-time.Second)), nil, r.clock())
		}
		for range 2 {
			r.life.door.Admit(shipping.ArrivalOf(begin, r.clock()))
		}
	}, func() {})
}

// in returns a function that runs do within one life of the relay, once that is awake.
func (r *workersRelay) in(life *relayLife, do func()) (run func()) {
	return func() {
		switch {
		case r.life != life:
		case r.freezes > 0:
			r.unread = append(r.unread, r.in(life, do))
		default:
			do()
		}
	}
}

// request goes on when its client gives up, as if the client's word of that had been too late. The relay's
// routes lead to guess at times, and to the leader otherwise.
func (r *workersRelay) request(who string, guess *machine, command *wire.Command, timeout time.Duration, done func(*wire.Reply)) {
	r.tracef(who, "asks %s: %v", r.name, command)
	life, op, over := r.life, command.GetOp(), false
	end := func(reply *wire.Reply) {
		if !over {
			over = true
			r.tracef(who, "hears from %s: %v", r.name, reply)
			done(reply)
		}
	}
	if life == nil {
		r.after(us, func() { end(nil) })
		return
	}
	life.resets = append(life.resets, func() { end(nil) })
	r.after(timeout, func() { end(nil) })
	command = decode[wire.Command](wire.Encode(command))
	send := r.pass
	if op.GetRenew() != nil {
		send = r.renewal(op.GetRenew())
	}
	r.after(us, r.in(life, func() {
		arrival := shipping.ArrivalOf(op, r.clock())
		if refusal := life.door.Admit(arrival); refusal != nil {
			r.count("relay: shed new work")
			end(&wire.Reply{Result: wire.Failed(refusal)})
			return
		}
		life.beats[who] = cmp.Or(life.beats[who], shipping.NewBeat(r.clock()))
		delay := life.beats[who].Delay(op, r.clock())
		if delay > 0 {
			r.count("relay: held a renewal")
		}
		r.after(delay, r.in(life, func() {
			if over {
				r.count("relay: sent what its worker had given up")
			}
			send(guess, command, func(reply *wire.Reply) {
				life.door.Answered(arrival, reply.Result, r.clock())
				end(reply)
			})
		}))
	}))
}

func (r *workersRelay) routeOf(task string, guess *machine) *machine {
	if r.history.dir == nil || r.chance(0.2) {
		return guess
	}
	return cmp.Or(r.history.leader(r.history.dir.Partition(task)), guess)
}

func (r *workersRelay) pass(guess *machine, command *wire.Command, answer func(*wire.Reply)) {
	r.sendOnce(r.routeOf(command.GetOp().Task(), guess), command, answer)
}

// sendOnce first waits out the gap between a stream's messages.
func (r *workersRelay) sendOnce(m *machine, command *wire.Command, answer func(*wire.Reply)) {
	life, timeout := r.life, time.Duration(command.GetOp().WaitMs())*ms+pick(r.dice, patience/2, 4*patience)
	r.after(r.between(0, pick(r.dice, 0, 3*ms, 30*ms)), r.in(life, func() {
		r.requestDirectly(r.name, m, command, timeout, func(reply *wire.Reply) {
			if reply == nil {
				reply = &wire.Reply{Result: wire.Failed(&v1.Error{Code: uint32(connect.CodeUnavailable)})}
			}
			r.in(life, func() { answer(reply) })()
		})
	}))
}

// renewal is called as the worker sends. The model then holds the joined answer to all that it demands of a node's.
func (r *workersRelay) renewal(request *v1.RenewRequest) (send func(*machine, *wire.Command, func(*wire.Reply))) {
	judge := r.model.expectRenewalIn(request)
	return func(guess *machine, _ *wire.Command, answer func(*wire.Reply)) {
		split := renewal.Divide(request.Attempts, guess, func(a *v1.Attempt) *machine { return r.routeOf(a.Task, guess) })
		give := func(whole *v1.Result, what string) {
			if whole != nil {
				r.count("relay: " + what)
				judge(r.world, r.name, whole.GetRenew())
				answer(&wire.Reply{Result: whole})
			}
		}
		for _, part := range split.Parts {
			r.sendOnce(part.To, r.command(part.Request), func(reply *wire.Reply) {
				give(split.Hear(part, reply.Result), fmt.Sprintf("joined a renewal's %d parts", len(split.Parts)))
				r.after(renewal.StragglerWait, r.in(r.life, func() { give(split.End(), "left a straggler out") }))
			})
		}
	}
}

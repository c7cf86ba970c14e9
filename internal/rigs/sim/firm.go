package sim

import (
	"fmt"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

const (
	budgetName = "total"
	renewEvery = 200 * ms
)

// firm is the orchestrator and its agents.
type firm struct {
	trips     []*trip
	orders    map[string]*order // by request
	loopItems []loopItem
	keeps     []*v1.ResolveRequest
	renewing  []*agent
	busy      int // desks and agents that have not ended
	serial    int
}

// trip is a task.
type trip struct {
	task     string
	stepGate bool
	limit    int64 // of its budget, or 0 if it has none
	bookings []*booking
	steps    []*stepRun // that a desk has seen done

	rolledBack []rollback
}

// stepRun is a step, which the orchestrator delivers until some agent reports it done, or its task closed.
type stepRun struct {
	*trip
	step       string
	deliveries uint64
	running    int
	done       bool

	tour     *tour // It is a step of this, and a traveller runs it.
	bill     *bill // Or of this, and a cashier makes these payments.
	payments []*payment
	wants    *booking // It claims exactly this one's slot.
	changes  *booking // It cancels this, and books another of its kind.
	reopens  bool     // It runs again, once, if it is UNDONE.
	reopen   uint64   // The finish that it overrides.
}

func (w *world) unique(prefix string) string {
	w.serial++
	return fmt.Sprint(prefix, w.serial)
}

func (w *world) newTrip(task string) *trip {
	t := &trip{task: task}
	w.trips = append(w.trips, t)
	return t
}

func (w *world) startClients() {
	w.openOffice()
	for range w.desks {
		w.employ("desk", (*actor).planTrips)
	}
	w.employ("sitter", (*actor).sit)
	if w.chance(0.5) {
		w.employ("abandoner", (*actor).abandonCalls)
	}
	if w.touring {
		w.employ("tour desk", (*actor).planTours)
	}
	if hasBills(w.result.Seed) {
		w.employ("cash desk", (*actor).planBills)
	}
	if hasKeys(w.result.Seed) {
		w.employ("intruder", (*actor).intrude)
		w.employ("bookkeeper", (*actor).keepBooks)
		w.employ("help desk", (*actor).switchIndex)
	}
	if hasRetention(w.result.Seed) {
		w.employ("archivist", (*actor).startRetention)
	}
	w.spawn("reader", (*actor).read)
	if w.closes {
		w.spawn("reviewer", (*actor).review)
	}
}

// employ starts an actor that must end once the world is healed.
func (w *world) employ(name string, life func(*actor)) {
	w.busy++
	w.spawn(name, func(a *actor) {
		life(a)
		w.busy--
	})
}

// planTrips runs one task after another. Some get more steps long after they went idle.
func (a *actor) planTrips() {
	for !a.healed {
		var t *trip
		if len(a.trips) > 0 && a.chance(0.3) {
			t = pick(a.dice, a.trips...)
		} else {
			if t = a.setUpTrip(); a.closes && a.chance(0.7) {
				a.employ("closer", func(a *actor) { a.closeLater(t) })
			}
		}
		var steps []*stepRun
		for range 1 + a.IntN(2) {
			steps = append(steps, &stepRun{trip: t, step: a.unique("s")})
		}
		a.deliverUntilDone(steps...)
		t.steps = append(t.steps, steps...)
		if !a.healed && a.chance(a.twice) {
			a.deliver(steps[0])
		}
		if !a.healed && len(t.bookings) > 0 && a.chance(0.3) {
			a.changeTwice(t)
		}
	}
}

func (a *actor) deliverUntilDone(steps ...*stepRun) {
	for slices.ContainsFunc(steps, func(s *stepRun) bool { return !s.done }) {
		for _, s := range steps {
			if !s.done && (s.running == 0 || s.running == 1 && !a.healed && a.chance(a.twice/8)) {
				a.deliver(s)
			}
		}
		a.sleep(a.around(100 * ms))
	}
}

// changeTwice has two steps change one booking, and then retries a step that may have counted on it.
func (a *actor) changeTwice(t *trip) {
	original := pick(a.dice, t.bookings...)
	retried := original.step
	if a.chance(0.4) {
		handed := &stepRun{trip: t, step: a.unique("s"), wants: original}
		a.deliverUntilDone(handed)
		t.steps, retried = append(t.steps, handed), handed.step
	}
	a.deliverUntilDone(&stepRun{trip: t, step: a.unique("s"), changes: original}, &stepRun{trip: t, step: a.unique("s"), changes: original})
	i := slices.IndexFunc(t.steps, func(s *stepRun) bool { return s.step == retried })
	if i < 0 || a.chance(0.2) {
		i = a.IntN(len(t.steps))
	}
	if old := t.steps[i]; old.done {
		// Its agents' names, which are their results, must differ from any that the old run has yet to use.
		t.steps[i] = &stepRun{trip: t, step: old.step, deliveries: old.deliveries + 100, reopens: a.chance(0.7)}
		a.deliverUntilDone(t.steps[i])
	}
}

func (a *actor) setUpTrip() *trip {
	task := a.unique("t")
	if a.chance(0.3) {
		return a.newTrip(task)
	}
	request := &v1.SetTaskRequest{Task: task, Gate: pick(a.dice, v1.Gate_GATE_TASK, v1.Gate_GATE_STEP)}
	if a.chance(0.7) {
		// Only one, because a map of several is encoded in a random order.
		request.Budgets = map[string]int64{budgetName: pick[int64](a.dice, 100, 200, 1000)}
	}
	if result := a.do(request); result.GetError() != nil && !refusedAsClosed(result) { // The promises judge that one.
		a.fail(checkLinearizable, "a new task's settings are refused: %v", result)
	}
	t := a.newTrip(task)
	t.stepGate, t.limit = request.Gate == v1.Gate_GATE_STEP, request.Budgets[budgetName]
	return t
}

func (w *world) deliver(s *stepRun) {
	if s.running > 0 || s.done {
		w.count("agent: delivered twice")
	}
	s.running++
	s.deliveries++
	rank := s.deliveries
	w.employ(fmt.Sprintf("%s/%s.%d", s.task, s.step, rank), func(a *actor) {
		if g := (&agent{actor: a, stepRun: s, clock: a.IntN(2)}); s.tour != nil {
			traveller{g}.run()
		} else if s.bill != nil {
			cashier{g}.run()
		} else {
			g.run(rank)
		}
		s.running--
	})
}

// sit holds an attempt open across the faults, and does nothing but renew it.
func (a *actor) sit() {
	s := &stepRun{trip: a.newTrip(a.unique("t")), step: "sit"}
	for !s.done {
		g := &agent{actor: a, stepRun: s}
		if g.begin(&v1.BeginRequest{LeaseMs: pick[uint32](a.dice, 600, 1000, 2000), Takeover: true}) == nil {
			continue
		}
		for !a.healed && !g.warned {
			a.sleep(100 * ms)
		}
		g.finish()
		g.gone = true
	}
}

// renew sends one request for all attempts, as an SDK does for those of its process.
func (a *actor) renew() {
	for ; !a.closed; a.sleep(renewEvery) {
		a.renewing = slices.DeleteFunc(a.renewing, func(g *agent) bool { return g.gone })
		agents := slices.DeleteFunc(slices.Clone(a.renewing), func(g *agent) bool { return g.frozen })
		request := &v1.RenewRequest{}
		for _, g := range agents {
			request.Attempts = append(request.Attempts, g.attempt)
		}
		if len(agents) > 0 {
			a.sendRenewal(agents, a.command(request), 3)
		}
	}
}

// read asks about the latest tasks, and does not wait: what piles up at a paused or deposed
// leader is the best test of it.
func (a *actor) read() {
	for ; !a.healed; a.sleep(a.around(150 * ms)) {
		if len(a.trips) == 0 {
			continue
		}
		task := pick(a.dice, a.trips[max(0, len(a.trips)-3):]...).task
		command := a.command(pick[any](a.dice,
			&v1.GetTaskRequest{Task: task},
			&v1.ListEffectsRequest{Task: task},
			&v1.ListEffectsRequest{Task: task, AfterSeq: a.Uint64N(3), Limit: a.Uint32N(3)}))
		m, group := pick(a.dice, a.machines...), a.history.dir.Partition(task)
		for _, holder := range a.holders(group) {
			if p := holder.process; p != nil && p.view(group) != nil && p.view(group).Serving() && holder != a.history.leader(group) {
				a.count("client: read at a deposed leader")
				m = holder
			}
		}
		a.post(m, command, 8*patience, func(*v1.Result) {})
	}
}

func (a *actor) sendRenewal(agents []*agent, command *wire.Command, tries int) {
	a.post(pick(a.dice, a.machines...), command, renewEvery/2, func(result *v1.Result) {
		if result == nil && tries > 1 {
			a.sendRenewal(agents, command, tries-1)
		}
		for _, g := range agents {
			g.warned = g.warned || slices.ContainsFunc(result.GetRenew().GetFenced(), g.attempt.EqualVT)
		}
	})
}

// A rollback is a step's cancel of its own claim, which stated that.
type rollback struct {
	token    string
	reopened uint64 // The last epoch before the step was reopened, or 0.
}

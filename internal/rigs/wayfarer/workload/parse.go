package workload

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"intentledger/internal/common/jsonfile"
)

const (
	maxPayload = 1 << 20 // the ledger's limit
	maxName    = 200     // leaves room for a run's id in the ledger's 256 bytes
	maxParts   = 1_000_000
	maxCount   = 1_000_000_000
)

// Load reads and checks a workload file.
func Load(path string) (*Workload, error) { return jsonfile.Load(path, Parse) }

// Parse checks a workload. Its error names the key and value of every mistake.
func Parse(data []byte) (*Workload, error) {
	raw, err := jsonfile.Value(data)
	if err != nil {
		return nil, err
	}
	if raw[0] != '{' {
		return nil, fmt.Errorf("the workload is %s: want an object", excerpt(raw))
	}
	var w Workload
	var mistakes []error
	readObject("", raw, &mistakes, w.read)
	if len(mistakes) > 0 {
		return nil, errors.Join(mistakes...)
	}
	return &w, nil
}

func (w *Workload) read(o *object) {
	w.About = field(o, "about", "", "text", nil)
	w.Seed = field(o, "seed", uint64(1), "a whole number from 0", nil)
	w.Duration, w.Warmup, w.Drain = o.seconds("duration_s", 10), o.seconds("warmup_s", 0), o.seconds("drain_s", 30)
	if w.Warmup >= w.Duration {
		o.reject("duration_s", "%v leaves nothing to measure after warmup_s (%v)", w.Duration, w.Warmup)
	}
	w.EffectsPerS = o.amount("effects_per_s", 100)
	o.children("bursts", nil, func(o *object) {
		o.need("at_s", "for_s", "times")
		w.Bursts = append(w.Bursts, Burst{o.seconds("at_s", 0), o.seconds("for_s", 0), o.amount("times", 1)})
	})
	w.ClosedTrips = o.count("closed_trips", 0, 0, maxCount)
	w.Workers = o.count("workers", 1, 1, maxParts)
	w.ChoreWorkers = o.count("chore_workers", 0, 0, w.Workers)
	w.Lease = time.Duration(o.count("lease_ms", 5000, 1, maxCount)) * time.Millisecond
	w.Retry = o.millis("retry_ms", 5000)
	w.Duplicate, w.DuplicateAfter = o.chance("duplicate", 0), o.millis("duplicate_ms", 0)

	one := []json.RawMessage{[]byte("{}")}
	o.children("trips", one, w.readShape)
	if !slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.Weight > 0 }) {
		o.reject("trips", "want a shape with a weight above 0")
	} else if w.ClosedTrips == 0 && w.meanEffects() == 0 {
		o.reject("trips", "no trip plans an effect, so effects_per_s gives no arrival rate; set closed_trips")
	}
	o.children("providers", one, w.readProvider)
	if !slices.ContainsFunc(w.Providers, func(p Provider) bool { return p.Weight > 0 }) {
		o.reject("providers", "want a provider with a weight above 0")
	}

	o.child("diverge", func(o *object) {
		w.Diverge = Diverge{
			Provider: o.chance("provider", 0), Amount: o.chance("amount", 0), Shift: o.chance("shift", 0),
			Split: o.chance("split", 0), Drop: o.chance("drop", 0), Rebook: o.chance("rebook", 0),
		}
	})
	o.child("accounts", func(o *object) {
		s := &w.Sharing
		s.Cards, s.TripsPerTraveller = o.count("cards", 0, 0, maxParts), o.count("trips_per_traveller", 0, 0, maxCount)
		if s.Cards > 0 {
			s.TripsPerCard, s.Limit = o.count("trips_per_card", 1, 1, maxCount), int64(o.count("limit", maxCount, 0, maxCount))
		}
	})
	hasPlainSteps := slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.Loop+s.Rollback > 0 })
	if hasPlainSteps && (w.HasWholeTrips() || w.Sharing.Cards+w.Sharing.TripsPerTraveller > 0) {
		o.reject("trips", "loop and rollback cannot go with pay, change, pending or accounts, which may take an item away")
	}
	changesEffects := w.HasWholeTrips() || w.Diverge != Diverge{} || w.Sharing.Cards+w.Sharing.TripsPerTraveller > 0 ||
		slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.Budget+s.Rollback > 0 })
	if changesEffects && slices.ContainsFunc(w.Providers, func(p Provider) bool { return p.AssumesDone }) {
		o.reject("providers", "assume_done cannot go with pay, change, pending, accounts, budget, rollback or diverge, which need an amount or a receipt")
	}
	o.child("crash", w.Crash.read)
	o.child("pause", func(o *object) {
		w.Pause.read(o)
		w.PauseFor = o.millis("ms", 10000)
		if w.Pause != (Points{}) && w.PauseFor.Low <= w.Lease {
			o.reject("ms", "a pause of %v must be above lease_ms (%v)", w.PauseFor.Low, w.Lease)
		}
	})
	o.children("events", nil, w.readEvent)
	slices.SortStableFunc(w.Events, func(a, b Event) int { return cmp.Compare(a.At, b.At) })
	if w.Gateways = o.count("gateways", 0, 0, 100); w.Gateways > 0 && w.needsSDK() {
		o.reject("gateways", "stubs behind a gateway only book, so leave out what FORMAT.md lists under this key")
	}
}

func (w *Workload) needsSDK() bool {
	changesIntents := w.Diverge != Diverge{Provider: w.Diverge.Provider, Amount: w.Diverge.Amount}
	return w.HasWholeTrips() || changesIntents || w.Workers > 1 || w.ChoreWorkers > 0 || w.Pause != (Points{}) || w.Sharing.Cards+w.Sharing.TripsPerTraveller > 0 ||
		slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.Budget+s.Loop+s.Rollback > 0 }) ||
		slices.ContainsFunc(w.Providers, func(p Provider) bool { return p.Kind == Opaque }) ||
		slices.ContainsFunc(w.Events, func(e Event) bool { return e.Do == Orphan || e.Do == Disconnect })
}

func (p *Points) read(o *object) {
	for i, name := range pointNames {
		p[i] = o.chance(name, 0)
	}
}

func readName(o *object, index int, taken func(string) bool) string {
	name := field(o, "name", strconv.Itoa(index), fmt.Sprintf("text of 1 to %d bytes", maxName),
		func(s string) bool { return strings.TrimSpace(s) != "" && len(s) <= maxName })
	if taken(name) {
		o.reject("name", "an earlier entry is named %q too", name)
	}
	return name
}

func (w *Workload) readShape(o *object) {
	s := Shape{
		Name: readName(o, len(w.Shapes), func(name string) bool {
			return slices.ContainsFunc(w.Shapes, func(s Shape) bool { return s.Name == name })
		}),
		Weight:        o.amount("weight", 1),
		Fanout:        o.counts("fanout", 1, 1, maxParts),
		Steps:         o.counts("steps", 3, 0, maxParts),
		Effects:       o.counts("effects", 1, 0, maxParts),
		Think:         o.millis("think_ms", 0),
		Gap:           o.millis("gap_ms", 0),
		Nights:        o.chance("nights", 0.3),
		Budget:        o.number("budget", 0, bounds{high: maxParts}),
		Contend:       o.chance("contend", 0),
		Pay:           o.chance("pay", 0),
		Hold:          o.chance("hold", 0),
		Refund:        o.chance("refund", 0),
		Change:        o.chance("change", 0),
		OneCall:       o.chance("one_call", 0),
		Loop:          o.chance("loop", 0),
		Rollback:      o.chance("rollback", 0),
		SharedTasks:   o.count("shared_tasks", 0, 0, maxParts),
		DecisionBytes: o.counts("decision_bytes", 256, 0, maxPayload),
		RequestBytes:  o.counts("request_bytes", 256, 0, maxPayload),
		ResultBytes:   o.counts("result_bytes", 256, 0, maxPayload),
		Reads:         o.number("reads", 0, bounds{high: maxParts}),
		OldReads:      o.number("old_reads", 0, bounds{high: maxParts}),
	}
	if s.Steps.High == 0 {
		o.reject("steps", "such a trip never does anything")
	}
	if s.MostEffects() > maxCount {
		o.reject("effects", "with fanout and steps, a trip may plan %d effects; the limit is %d", s.MostEffects(), maxCount)
	}
	if s.SharedTasks > 0 && s.Budget > 0 {
		o.reject("shared_tasks", "it cannot go with a budget (%v)", s.Budget)
	}
	if s.Pay == 0 && s.Hold+s.Refund > 0 {
		o.reject("pay", "it must be above 0 for hold (%v) or refund (%v) to have a payment", s.Hold, s.Refund)
	}
	if s.SharedTasks > 0 && s.Pay+s.Change > 0 {
		o.reject("shared_tasks", "it cannot go with pay (%v) or change (%v), which take a task to be one trip", s.Pay, s.Change)
	}
	if s.Loop+s.Rollback > 0 && s.Nights+s.Budget+s.Contend > 0 {
		o.reject("nights", "it must be 0 with loop or rollback, like budget (%v) and contend (%v), since each item is then a name that must stand", s.Budget, s.Contend)
	}
	w.Shapes = append(w.Shapes, s)
}

func (w *Workload) providerIndex(name string) int {
	return slices.IndexFunc(w.Providers, func(p Provider) bool { return p.Name == name })
}

func (w *Workload) readProvider(o *object) {
	p := Provider{
		Name:       readName(o, len(w.Providers), func(name string) bool { return w.providerIndex(name) >= 0 }),
		Weight:     o.amount("weight", 1),
		Kind:       choice(o, "kind", Fencing, Fencing, Idempotent, Lookup, Opaque),
		Call:       o.millis("call_ms", 0),
		Check:      o.millis("check_ms", 0),
		Batch:      o.count("batch", 1, 1, maxParts),
		Lag:        o.millis("lag_ms", 0),
		Capacity:   o.count("capacity", 0, 0, maxCount),
		Refuse:     choice(o, "when_full", "queue", "queue", "refuse") == "refuse",
		FailBefore: o.chance("fail_before", 0),
		FailAfter:  o.chance("fail_after", 0),
		Delay:      o.chance("delay", 0),
		DelayFor:   o.millis("delay_ms", 1000),

		AssumesDone:   choice(o, "if_unknown", "ask", "ask", "assume_done") == "assume_done",
		PendingChance: o.chance("pending", 0),
		PendingFor:    o.millis("pending_ms", 1000),
		PendingFails:  o.chance("pending_fails", 0),
	}
	if p.Lag.High > 0 && p.Kind != Lookup {
		o.reject("lag_ms", "only a %q provider lags, and this one is %q", Lookup, p.Kind)
	}
	if p.AssumesDone && p.Kind != Opaque {
		o.reject("if_unknown", "only an %q provider's calls are assumed, and this one is %q", Opaque, p.Kind)
	}
	if p.FailBefore+p.FailAfter+p.Delay > 1+1e-9 {
		o.reject("fail_before", "with fail_after (%v) and delay (%v) the chances add up to more than 1", p.FailAfter, p.Delay)
	}
	w.Providers = append(w.Providers, p)
}

func (w *Workload) readEvent(o *object) {
	o.need("at_s", "do")
	e := Event{At: o.seconds("at_s", 0), Do: choice(o, "do", "", Orphan, Kill, Restart, Wipe, RollBack, Pause, CutOff, Outage, Disconnect)}
	if e.At > w.Duration+w.Drain {
		o.reject("at_s", "the run is over by %v (duration_s and drain_s)", w.Duration+w.Drain)
	}
	switch e.Do {
	case "":
		clear(o.fields) // Which other keys belong here depends on the action.
		return
	case Orphan:
		o.need("count")
		e.Count = o.count("count", 0, 0, maxCount)
		e.How = choice(o, "how", Attempts, Attempts, Killed, Silent)
		if e.How.OfWorkers() && w.Workers == 1 {
			o.reject("how", "it needs workers above 1")
		}
	case RollBack:
		o.need("to_s")
		if e.To = o.seconds("to_s", 0); e.To > e.At {
			o.reject("to_s", "it is after at_s (%v)", e.At)
		}
	case Pause, CutOff, Outage:
		o.need("for_s")
		e.For = o.seconds("for_s", 0)
	}
	if e.Do == Outage {
		o.need("provider")
		e.Provider = w.providerIndex(field(o, "provider", "", "the name of one of the providers",
			func(name string) bool { return w.providerIndex(name) >= 0 }))
	}
	if e.Do.OnNodes() {
		if e.Nodes, e.Racks = o.indexes("nodes"), o.indexes("racks"); len(e.Nodes)+len(e.Racks) == 0 {
			o.reject("do", "it needs an index in nodes or racks")
		}
	}
	w.Events = append(w.Events, e)
}

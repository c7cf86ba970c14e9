package ledger

import (
	"maps"
	"math"
	"math/bits"
	"slices"
	"strings"

	v1 "intentledger/api/intentledger/v1"
)

type limit struct {
	name   string
	amount int64
}

type budget struct {
	limit
	// A dropped budget comes back, hidden, if a VOID claim that named it turns STRAY. The
	// amount then counts again should the budget be set again.
	hidden          bool
	holders         int
	reserved, spent sum
}

func (b *budget) inUse() bool { return b.holders > 0 || b.spent != sum{} }

func (b *budget) allows(amount int64, change sum) bool {
	total := b.reserved
	total.add(change)
	total.add(b.spent)
	total.add(sumOf(amount))
	return total.hi == 0 && total.lo <= uint64(b.amount)
}

// A sum has 128 bits, because actual amounts and fees are recorded whatever their size.
type sum struct{ hi, lo uint64 }

func sumOf(n int64) sum { return sum{uint64(n >> 63), uint64(n)} }

func (s *sum) add(o sum) {
	var carry uint64
	s.lo, carry = bits.Add64(s.lo, o.lo, 0)
	s.hi += o.hi + carry
}

// shown stops at the highest int64.
func (s sum) shown() int64 {
	if s.hi != 0 {
		return math.MaxInt64
	}
	return int64(min(s.lo, math.MaxInt64))
}

func (t *Task) searchBudgets(name string) (int, bool) {
	return slices.BinarySearchFunc(t.budgets, name, func(b budget, name string) int { return strings.Compare(b.name, name) })
}

// findBudget returns nil unless the settings have the budget.
func (t *Task) findBudget(name string) *budget {
	if i, ok := t.searchBudgets(name); ok && !t.budgets[i].hidden {
		return &t.budgets[i]
	}
	return nil
}

// account returns the budget, which it adds as hidden if need be.
func (t *Task) account(name string) *budget {
	i, ok := t.searchBudgets(name)
	if !ok {
		t.budgets = slices.Insert(t.budgets, i, budget{limit: limit{name: strings.Clone(name)}, hidden: true})
	}
	return &t.budgets[i]
}

// charge adds a claim to its budget as its status demands, or takes it out.
func (t *Task) charge(c *claim, sign int) {
	if c.budget == "" || !c.state.holds() {
		return
	}
	b := t.account(c.budget)
	b.holders += sign
	if c.commitSeq == 0 {
		increase := max(c.amount-t.graph.at(c.at).credit, 0) // An amendment's base has spent the rest.
		b.reserved.add(sumOf(int64(sign) * increase))
	} else {
		b.spent.add(sumOf(int64(sign) * c.amount))
	}
}

func (t *Task) chargeFee(c *claim, fee int64) {
	if c.budget != "" && fee != 0 {
		t.account(c.budget).spent.add(sumOf(fee))
	}
}

func (t *Task) setLimits(limits []limit) {
	for i := range t.budgets {
		t.budgets[i].hidden = true
	}
	for _, l := range limits {
		b := t.account(l.name)
		b.amount, b.hidden = l.amount, false
	}
	t.budgets = slices.DeleteFunc(t.budgets, func(b budget) bool { return b.hidden && !b.inUse() })
}

func (x *call) setTask(r *v1.SetTaskRequest) *v1.Result {
	if x.closure != nil {
		return x.refuseClosed()
	}
	f := fact{kind: factSet, number: x.settingsVersion + 1, stepGate: r.Gate == v1.Gate_GATE_STEP}
	for _, name := range slices.Sorted(maps.Keys(r.Budgets)) {
		f.limits = append(f.limits, limit{name, r.Budgets[name]})
	}
	var current []limit
	for _, b := range x.budgets {
		if b.hidden {
			continue
		}
		current = append(current, b.limit)
		if _, stays := r.Budgets[b.name]; !stays && b.inUse() && r.SettingsVersion == x.settingsVersion {
			return x.refuse(v1.Reason_REASON_CONFLICT, nil, "budget %s of %s is in use, and cannot be dropped", b.name, x.key.Name)
		}
	}
	switch {
	case r.SettingsVersion == x.settingsVersion:
		x.record(&f, nil, nil)
	case f.stepGate == x.stepGate && slices.Equal(f.limits, current):
	case r.SettingsVersion == 0 && x.beganWith(&f):
		// A retried job sets its task up as it always does, though a manager has changed that since.
	default:
		return x.refuse(v1.Reason_REASON_CONFLICT, nil, "the settings of %s are at version %d, not %d",
			x.key.Name, x.settingsVersion, r.SettingsVersion)
	}
	if !x.answer {
		return nil
	}
	return &v1.Result{Response: &v1.Result_SetTask{SetTask: &v1.SetTaskResponse{SettingsVersion: x.settingsVersion}}}
}

// beganWith reports whether the task's first settings were these.
func (t *Task) beganWith(settings *fact) bool {
	if t.firstSettings == 0 {
		return false
	}
	var first fact
	t.readKind(t.firstSettings, factSet, &first)
	return first.stepGate == settings.stepGate && slices.Equal(first.limits, settings.limits)
}

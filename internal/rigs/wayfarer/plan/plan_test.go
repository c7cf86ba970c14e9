package plan_test

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"intentledger/internal/rigs/audit"
	"intentledger/internal/rigs/wayfarer/dice"
	"intentledger/internal/rigs/wayfarer/plan"
	"intentledger/internal/rigs/wayfarer/workload"
)

func planner(t *testing.T, text string) *plan.Planner {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return plan.New(w)
}

func near(t *testing.T, what string, got, want float64) {
	t.Helper()
	if math.Abs(got-want) > 0.05*want {
		t.Errorf("%s: %v, want about %v", what, got, want)
	}
}

func TestArrivalsFollowRateAndBursts(t *testing.T) {
	p := planner(t, `{"effects_per_s": 9000, "bursts": [{"at_s": 2, "for_s": 2, "times": 3}, {"at_s": 3, "for_s": 2, "times": 0}]}`)
	var perSecond [10]float64
	for at := range p.Arrivals() {
		perSecond[at/time.Second]++
	}
	for i, want := range []float64{3000, 3000, 9000, 0, 0, 3000} {
		near(t, "trips in a second", perSecond[i], want)
	}
	closed := slices.Collect(planner(t, `{"closed_trips": 2, "warmup_s": 4}`).Arrivals())
	if !slices.Equal(closed, []time.Duration{0, 2 * time.Second}) {
		t.Errorf("a closed loop starts at %v", closed)
	}
}

func TestTheSeedAloneFixesATrip(t *testing.T) {
	a, b, other := planner(t, `{}`), planner(t, `{}`), planner(t, `{"seed": 2}`)
	b.Trip(3)
	if !reflect.DeepEqual(a.Trip(7), b.Trip(7)) || reflect.DeepEqual(a.Trip(7), other.Trip(7)) {
		t.Error("a trip's plan does not follow from its seed and number")
	}
}

func TestSharedTasksAreSkewedAndKeepStaysApart(t *testing.T) {
	p := planner(t, `{"trips": [{"shared_tasks": 3, "steps": [1, 3], "nights": 1}]}`)
	var picks [3]float64
	var free int64
	for n := range uint32(22000) {
		trip := p.Trip(n)
		picks[trip.Shared]++
		for _, step := range trip.Agents[0] {
			stay := step[0].Intent
			if stay.First < free || stay.Nights < 3 || stay.Nights > 5 {
				t.Fatalf("%v, with nights free from %d", stay, free)
			}
			free = stay.First + stay.Nights + 3
		}
	}
	for k, want := range []float64{12000, 6000, 4000} {
		near(t, "trips on a shared task", picks[k], want)
	}
}

func TestContentionAndBudget(t *testing.T) {
	trip := planner(t, `{"trips": [{"fanout": 10000, "steps": 1, "contend": 0.5, "budget": 0.8}]}`).Trip(0)
	var same float64
	for _, agent := range trip.Agents {
		if agent[0][0].Intent == trip.Agents[0][0][0].Intent {
			same++
		}
	}
	near(t, "contending agents", same, 5000)
	if trip.Budget != 800_000 {
		t.Errorf("budget %d", trip.Budget)
	}
}

func TestDivergence(t *testing.T) {
	first := []plan.Want{{Intent: audit.Intent{First: 8, Nights: 3}, Amount: 100}}
	p := planner(t, `{"providers": [{}, {"weight": 0}, {}], "diverge": {"provider": 1, "shift": 1, "split": 1}}`)
	for seed := range dice.Dice(50) {
		wants := p.Diverge(first, seed)
		head, tail := wants[0].Intent, wants[1].Intent
		if head.First != 7 && head.First != 9 || head.Nights*tail.Nights != 2 || tail.First != head.First+head.Nights || wants[1].Provider != 2 {
			t.Fatalf("%+v", wants)
		}
		if !plan.Keeps(wants, first[0].Intent) || plan.Keeps(wants, audit.Intent{First: 9}) {
			t.Fatalf("%+v keeps the wrong effects", wants)
		}
	}
	for _, change := range []string{"drop", "rebook"} {
		if plan.Keeps(planner(t, `{"diverge": {"`+change+`": 1}}`).Diverge(first, 1), first[0].Intent) {
			t.Errorf("an effect is kept after %s", change)
		}
	}
}

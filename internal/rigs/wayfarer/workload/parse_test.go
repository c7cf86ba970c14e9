package workload_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/google/go-cmp/cmp"

	"intentledger/internal/rigs/wayfarer/workload"
)

func parse(t *testing.T, text string) *workload.Workload {
	t.Helper()
	w, err := workload.Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestShippedWorkloadsLoad(t *testing.T) {
	paths, _ := filepath.Glob("../../../../workloads/*.json")
	if len(paths) == 0 {
		t.Fatal("no workloads found")
	}
	for _, path := range paths {
		if _, err := workload.Load(path); err != nil {
			t.Error(err)
		}
	}
}

func TestDefaults(t *testing.T) {
	times := func(d time.Duration) workload.Times { return workload.Times{Low: d, High: d} }
	counts := func(n int) workload.Counts { return workload.Counts{Low: n, High: n} }
	want := &workload.Workload{
		Seed: 1, Duration: 10 * time.Second, Drain: 30 * time.Second, EffectsPerS: 100, Workers: 1,
		Lease: 5 * time.Second, Retry: times(5 * time.Second), PauseFor: times(10 * time.Second),
		Shapes: []workload.Shape{{
			Name: "0", Weight: 1, Fanout: counts(1), Steps: counts(3), Effects: counts(1), Nights: 0.3,
			DecisionBytes: counts(256), RequestBytes: counts(256), ResultBytes: counts(256),
		}},
		Providers: []workload.Provider{{Name: "0", Weight: 1, Kind: workload.Fencing, Batch: 1, DelayFor: times(time.Second), PendingFor: times(time.Second)}},
	}
	if diff := cmp.Diff(want, parse(t, "\ufeff{\r\n}\r\n")); diff != "" {
		t.Error(diff)
	}
}

func TestRateScaleAndEventOrder(t *testing.T) {
	w := parse(t, `{"effects_per_s": 90, "closed_trips": 1,
		"trips": [{"weight": 3, "steps": [1, 3]}, {"fanout": 10, "effects": [0, 2]}],
		"providers": [{"capacity": 100}, {}],
		"events": [{"at_s": 2, "do": "kill", "racks": [1]}, {"at_s": 2, "do": "orphan", "count": 50},
		           {"at_s": 1, "do": "outage", "provider": "1", "for_s": 1}]}`)
	if got := w.TripsPerS(); got != 10 {
		t.Errorf("trips a second = %v, want 10", got)
	}
	s := w.Scaled(0.1)
	got := []any{s.EffectsPerS, s.ClosedTrips, s.Providers[0].Capacity, s.Providers[1].Capacity,
		s.Events[0].Provider, s.Events[1].Do, s.Events[2].Count, w.Events[2].Count}
	if diff := cmp.Diff([]any{9.0, 1, 10, 0, 1, workload.Kill, 5, 50}, got); diff != "" {
		t.Error(diff)
	}
}

func TestMistakesNameTheKeyAndValue(t *testing.T) {
	for text, want := range map[string]string{
		`{"trips": [{"loop": 1}]}`:                              "it must be 0 with loop or rollback",
		`{"trips": [{"rollback": 1, "nights": 0}, {"pay": 1}]}`: "loop and rollback cannot go with pay",
		`{"workers": 2, "chore_workers": 3}`:                    "chore_workers is 3: want a whole number from 0 to 2",
		``:                                                      `line 1`,
		"{\n\"seed\": 1,\n}":                                    `line 3`,
		`{} {}`:                                                 `line 1`,
		`[1]`:                                                   `the workload is [1]`,
		`{"Seed": 2}`:                                           `unknown key "Seed" (set to 2)`,
		`{"seed": 1, "seed": 2}`:                                `seed is 1: the key appears again, as 2`,
		`{"duration_s": "ten"}`:                                 `duration_s is "ten"`,
		`{"duration_s": null}`:                                  `duration_s is null`,
		`{"duration_s": 5, "warmup_s": 5}`:                      `duration_s is 5`,
		`{"duplicate": 1.5}`:                                    `duplicate is 1.5: want a number from 0 to 1`,
		`{"retry_ms": [9, 3]}`:                                  `retry_ms is [9, 3]`,
		`{"retry_ms": [1, 2, 3]}`:                               `retry_ms is [1, 2, 3]`,
		`{"retry_ms": [null, 2]}`:                               `retry_ms is [null, 2]`,
		`{"bursts": [{"at_s": 1}]}`:                             `bursts[0].for_s is not set`,
		`{"trips": []}`:                                         `trips is []`,
		`{"trips": [3]}`:                                        `trips[0] is 3: want an object`,
		`{"trips": [{}, {"steps": 2.5}]}`:                       `trips[1].steps is 2.5`,
		`{"trips": [{"effects": 0}]}`:                           `no trip plans an effect`,
		`{"trips": [{"name": "1"}, {}]}`:                        `trips[1].name is not set: an earlier entry is named "1"`,
		`{"workers": 0}`:                                        `workers is 0`,
		`{"trips": [{"pay": 1, "shared_tasks": 2}]}`:            `trips[0].shared_tasks is 2: it cannot go with pay`,
		`{"providers": [{"pending": 2}]}`:                       `providers[0].pending is 2`,
		`{"providers": [{"kind": "magic"}]}`:                    `providers[0].kind is "magic"`,
		`{"providers": [{"lag_ms": 5}]}`:                        `providers[0].lag_ms is 5`,
		`{"crash": {"ms": 5}}`:                                  `unknown key "crash.ms"`,
		`{"events": [{"at_s": 1, "do": "x"}]}`:                  `events[0].do is "x"`,

		`{"trips": [{"budget": 1, "shared_tasks": 2}]}`:                          `trips[0].shared_tasks is 2`,
		`{"providers": [{"fail_before": 0.6, "delay": 0.6}]}`:                    `providers[0].fail_before is 0.6`,
		`{"pause": {"ms": 100, "after_call": 0.1}}`:                              `pause.ms is 100`,
		`{"events": [{"at_s": 1, "do": "orphan", "count": 1, "how": "silent"}]}`: `events[0].how is "silent": it needs workers above 1`,
		`{"events": [{"at_s": 1, "do": "kill"}]}`:                                `needs an index in nodes or racks`,
		`{"events": [{"at_s": 99, "do": "kill", "nodes": [0]}]}`:                 `events[0].at_s is 99`,
		`{"events": [{"at_s": 1, "do": "kill", "nodes": [-1]}]}`:                 `events[0].nodes is [-1]`,
		`{"events": [{"at_s": 1, "do": "kill", "nodes": [0], "for_s": 1}]}`:      `unknown key "events[0].for_s"`,
		`{"events": [{"at_s": 1, "do": "roll_back", "nodes": [0], "to_s": 2}]}`:  `events[0].to_s is 2`,
		`{"events": [{"at_s": 1, "do": "outage", "provider": "x", "for_s": 1}]}`: `events[0].provider is "x"`,
	} {
		if _, err := workload.Parse([]byte(text)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s\n got: %v\nwant: %s", text, err, want)
		}
	}
}

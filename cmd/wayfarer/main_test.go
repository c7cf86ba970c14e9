package main

import (
	"bytes"
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"intentledger/internal/rigs/wayfarer/report"
	"intentledger/internal/tools/localcluster/clustertest"
)

const smoke = "../../workloads/smoke.json"

// command runs the built program, with intentledger beside it.
func command(t *testing.T, args ...string) (output string, exit int) {
	t.Helper()
	clustertest.Binary(t, "intentledger")
	cmd := exec.CommandContext(t.Context(), clustertest.Binary(t, "wayfarer"), args...)
	out, err := cmd.CombinedOutput()
	if cmd.ProcessState == nil || bytes.Contains(out, []byte("DATA RACE")) {
		t.Fatalf("%v\n%s", err, out)
	}
	return string(out), cmd.ProcessState.ExitCode()
}

type outcome struct {
	report.Report
	file, output string
}

func run(t *testing.T, workload string, args ...string) *outcome {
	t.Helper()
	o := &outcome{file: filepath.Join(t.TempDir(), "report.json")}
	if !slices.Contains(args, "--addr") {
		args = append(args, "--node-cpus", "0")
	}
	output, exit := command(t, append([]string{"run", workload, "--report", o.file}, args...)...)
	text, _ := os.ReadFile(o.file)
	if err := json.Unmarshal(text, &o.Report); err != nil || o.Passed != (exit == 0) {
		t.Fatalf("exit %d, report: %v\n%s", exit, err, output)
	}
	o.output = output
	return o
}

// mustBeClean forgives only a busy machine's late arrivals.
func (o *outcome) mustBeClean(t *testing.T) {
	t.Helper()
	if n := len(o.Failures); n > 1 || n == 1 && o.Generator.KeptUp || len(o.Audit) != 13 || o.EffectsBooked == 0 {
		t.Fatal(o.output)
	}
}

func TestEveryEvent(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/events.json")
	o.mustBeClean(t)
	if len(o.Events) != 8 || o.ParkedSteps == 0 || o.Drawn.OverBudget == 0 || o.ProviderWait.Max == 0 || o.Events[1].Orphans == 0 {
		t.Fatal(o.output)
	}
	for _, e := range o.Events {
		// A node that is frozen or cut off cannot hand over what it leads in under a heartbeat.
		if (e.Service == nil) != (e.Nodes == nil) || e.ForS > 0 && e.Nodes != nil && e.LongestProbeMs < 100 {
			t.Errorf("the probes of %s saw %+v", e.Label(), e.Service)
		}
	}
	if svg, exit := command(t, "plot", o.file); exit != 0 || !strings.Contains(svg, "cut_off [2]") {
		t.Errorf("plot: %s", svg)
	}
}

func TestWholeWorkersDie(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/fleet.json")
	o.mustBeClean(t)
	// On a slow machine the first event may leave the second no worker. Most attempts are thinking,
	// so a worker takes more with it than those that hold a claim.
	killed, silent := o.Events[0], o.Events[1]
	if killed.Workers == 0 || killed.Orphans+silent.Orphans <= killed.Claims+silent.Claims {
		t.Error(o.output)
	}
}

func TestAToolThatIsKilledBeforeItsReadParksItsStep(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/unread.json")
	if o.mustBeClean(t); o.ParkedSteps == 0 {
		t.Error(o.output)
	}
}

func TestWorkersThatDieAlsoServeChores(t *testing.T) {
	t.Parallel()
	text, err := os.ReadFile("testdata/fleet.json")
	if err != nil {
		t.Fatal(err)
	}
	path := filepath.Join(t.TempDir(), "chores.json")
	if err := os.WriteFile(path, bytes.Replace(text, []byte("{"), []byte(`{"chore_workers": 5,`), 1), 0o644); err != nil {
		t.Fatal(err)
	}
	o := run(t, path, "--tls")
	o.mustBeClean(t)
	if killed := o.Events[0]; killed.Workers == 0 || killed.ChecksPerClaim == 0 {
		t.Error(o.output)
	}
}

func TestDemo(t *testing.T) {
	t.Parallel()
	output, exit := command(t, "demo")
	if exit != 0 || !regexp.MustCompile(`(?s)duplicates +[1-9]\d* +0\n.*wrong total +[1-9]\d* +0\n.*booked.*charged.*crashed.*adopted.*the right total`).MatchString(output) {
		t.Error(output)
	}
}

func TestSmoke(t *testing.T) {
	t.Parallel()
	history := filepath.Join(t.TempDir(), "history")
	o := run(t, smoke, "--history", history)
	o.mustBeClean(t)
	if d := o.Drawn; min(d.Crashes, d.Pauses, d.Adopted, d.Compensated, d.Voided, d.FencedCommits, o.ReadWait.Count) == 0 {
		t.Error(o.output)
	}
	if text, _ := os.ReadFile(history); int64(bytes.Count(text, []byte(`"what":"booked"`))) != o.EffectsBooked {
		t.Errorf("the history does not have the %d bookings", o.EffectsBooked)
	}
}

func TestUnprotectedAgentsBookTwice(t *testing.T) {
	t.Parallel()
	if o := run(t, smoke, "--unprotected"); o.Passed || o.Audit["duplicates"] == 0 || o.MoneyLost == 0 || !strings.Contains(o.output, " books ") {
		t.Error(o.output)
	}
}

func TestWholeTrips(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/trips.json", "--random-faults", "2s")
	o.mustBeClean(t)
	if d := o.Drawn; min(d.Swapped, d.Amended, d.Unfounded, d.Ended, d.OverBudget, o.PaidTrips) == 0 {
		t.Error(o.output)
	}
}

func TestHoldsCapturesAndRefunds(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/stated.json", "--random-faults", "2s")
	o.mustBeClean(t)
	if d := o.Drawn; min(d.Holds, d.Captures, d.Refunds, d.Unfounded, d.Ended) == 0 {
		t.Error(o.output)
	}
}

func TestLoopsAndRollbacksLoseNoItem(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/loops.json", "--random-faults", "2s")
	if o.mustBeClean(t); min(o.Drawn.Compensated, o.Drawn.Voided, o.Drawn.Crashes) == 0 {
		t.Error(o.output)
	}
}

func TestOnlyAssumedMailsAreLost(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/mails.json", "--random-faults", "2s")
	if o.mustBeClean(t); o.Drawn.Assumed == 0 || o.ParkedSteps > 0 {
		t.Error(o.output)
	}
}

func TestTripsThatShareCardsAndTravellers(t *testing.T) {
	t.Parallel()
	o := run(t, "testdata/accounts.json", "--random-faults", "2s")
	if o.mustBeClean(t); min(o.Drawn.OverBudget, o.Drawn.HeldByOthers, o.Drawn.Swapped+o.Drawn.Amended) == 0 {
		t.Error(o.output)
	}
	if o := run(t, "testdata/accounts.json", "--unprotected"); min(o.Audit["over_limit"], o.Audit["shared_overlaps"]) == 0 {
		t.Error(o.output)
	}
}

// It is crashes that cost unprotected trips their money, and not the way in which the stub is written.
func TestUnprotectedTripsPayWronglyOnlyAfterFaults(t *testing.T) {
	t.Parallel()
	if o := run(t, "testdata/trips.json", "--unprotected"); o.Audit["wrong_money"] == 0 {
		t.Error(o.output)
	}
	calm := write(t, `{"duration_s": 2, "trips": [{"pay": 1, "change": 1}], "providers": [{}, {"kind": "idempotent"}]}`)
	o := run(t, calm, "--unprotected")
	o.mustBeClean(t)
	if min(o.PaidTrips, o.Drawn.Swapped, o.Drawn.Amended) == 0 {
		t.Error(o.output)
	}
}

func TestRealLossIsFound(t *testing.T) {
	t.Parallel()
	if o := run(t, "testdata/amnesia.json"); o.Passed || o.Audit["lost"] == 0 || o.Audit["nonlinearizable_reads"] == 0 {
		t.Error(o.output)
	}
}

func write(t *testing.T, workload string) string {
	path := filepath.Join(t.TempDir(), "workload.json")
	if err := os.WriteFile(path, []byte(workload), 0o644); err != nil {
		t.Fatal(err)
	}
	return path
}

func TestRunsOnOneClusterDoNotCollide(t *testing.T) {
	t.Parallel()
	addrs := strings.Join(clustertest.Start(t, 1).Addrs(), ",")
	workload := write(t, `{"duration_s": 1, "closed_trips": 3, "trips": [{}, {"shared_tasks": 1}]}`)
	for _, transport := range []string{"stream", "json"} {
		run(t, workload, "--addr", addrs, "--transport", transport).mustBeClean(t)
	}
}

func TestMistakesAreNamed(t *testing.T) {
	for want, args := range map[string][]string{
		`unknown command "fly"`:              {"fly"},
		"want one workload file":             {"run"},
		"--scale is -1":                      {"run", smoke, "--scale", "-1"},
		`invalid value "wide" for flag`:      {"run", smoke, "--gate", "wide"},
		"--nodes is for nodes that the run":  {"run", smoke, "--addr", "127.0.0.1:1", "--nodes", "5"},
		`lease_ms is "long"`:                 {"run", write(t, `{"lease_ms": "long"}`)},
		"there is no node 3 in a cluster of": {"run", write(t, `{"events": [{"at_s": 1, "do": "kill", "nodes": [3]}]}`)},
		"is not a report":                    {"plot", smoke},
	} {
		if output, exit := command(t, args...); exit == 0 || !strings.Contains(output, want) {
			t.Errorf("%q: exit %d, %s", args, exit, output)
		}
	}
}

func TestStepsOfOneCallPassTheAudit(t *testing.T) {
	t.Parallel()
	run(t, "../../workloads/one-call.json").mustBeClean(t)
}

func TestARetentionPeriodErasesTheTripsAtRestAndKeepsTheirAccounts(t *testing.T) {
	t.Parallel()
	run(t, "testdata/accounts.json", "--erase").mustBeClean(t)
}

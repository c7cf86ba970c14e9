package ledger_test

import (
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/ledger"
	"intentledger/internal/wire"
)

var (
	recordTo   = flag.String("to", "", "the file to write")
	recordRuns = flag.Int("runs", 4, "runs of random traffic, on three tasks each")
)

type recordedChange struct {
	Namespace, Task string
	Offset          uint64
	Facts           []byte
}

type recordedEntry struct {
	Term    uint64
	Data    []byte
	Changes []recordedChange
}

// A recording gathers commands into entries, and writes each with what the ledger made of it.
type recording struct {
	*testing.T
	out     *gob.Encoder
	rng     *rand.Rand
	batch   wire.Batch
	changes []recordedChange
	term    uint64
}

func TestRecord(t *testing.T) {
	file, err := os.Create(*recordTo)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	packed, _ := gzip.NewWriterLevel(file, gzip.BestCompression)
	defer packed.Close()
	r := &recording{T: t, out: gob.NewEncoder(packed), rng: rand.New(rand.NewPCG(1, 1)), term: 1}
	r.batch.UnixMs = 1_800_000_000_000
	for run := range *recordRuns {
		r.randomTraffic(run)
	}
	r.decisionLimits()
	r.longCancellation()
	r.upkeepTooEarly()
	r.endEntry()
}

func (r *recording) endEntry() {
	if err := r.out.Encode(recordedEntry{r.term, wire.Encode(&r.batch), r.changes}); err != nil {
		r.Fatal(err)
	}
	r.batch.Commands, r.changes = nil, nil
	r.batch.UnixMs += r.rng.Int64N(30) - 5 // Leaders' clocks differ.
	if r.rng.IntN(100) == 0 {
		r.term++
	}
}

// apply does what a partition does with a logged command.
func (r *recording) apply(task *replica, cmd *wire.Command) *v1.Result {
	if r.rng.IntN(8) == 0 {
		r.endEntry()
	}
	cmd = cmd.CloneVT()
	cmd.Namespace = task.Key().Namespace
	r.batch.Commands = append(r.batch.Commands, cmd)
	if expiry := cmd.GetExpiry(); expiry != nil {
		expiry.Term = r.term - r.rng.Uint64N(2)
		if expiry.Term != r.term {
			return nil
		}
	}
	task.nowMs = r.batch.UnixMs
	before := task.HistoryEnd()
	outcome := task.applyFromLog(cmd, true)
	if outcome.Changed {
		change := recordedChange{cmd.Namespace, task.Key().Name, before, task.Tombstone()}
		if change.Facts == nil {
			change.Facts = task.HistoryFrom(before)
		}
		r.changes = append(r.changes, change)
	}
	return outcome.Result
}

func (r *recording) randomTraffic(run int) {
	keys := []ledger.Key{
		{Namespace: "ns", Name: fmt.Sprint("trip-", run)},
		{Namespace: "other", Name: fmt.Sprint("trip-", run)},
		{Namespace: "ns", Name: fmt.Sprint("voyage à Zürich/", run)},
	}
	var sources []*traffic
	for i := range keys {
		key = keys[i]
		g := newTraffic(r.T, uint64(3*run+i))
		g.ends = newReplica(r.T, oneOf(g, nil, eager))
		g.closeFrom, g.retentionMs = g.rng.IntN(1500), oneOf[uint64](g, 0, 1, 1, 50)
		sources = append(sources, g)
	}
	for range 4000 {
		i := r.rng.IntN(len(keys))
		g := sources[i]
		key, upkeep = keys[i], &wire.Review_Upkeep{Upkeep: keys[i].Name}
		cmd := g.next()
		if commit := cmd.GetOp().GetCommit(); commit != nil && g.chance(1) {
			commit.Amount = new(int64(math.MaxInt64))
		}
		g.hear(r.apply(g.ends, cmd))
		if g.chance(5) {
			g.ends.reopen()
		}
	}
}

func (r *recording) newTask(name string) (task *replica, do func(request any) *v1.Result) {
	key = ledger.Key{Namespace: "ns", Name: name}
	task = newReplica(r.T, nil)
	return task, func(request any) *v1.Result { return r.apply(task, command(r.T, request)) }
}

// decisionLimits goes past a step's limits on the number and the size of its decisions.
func (r *recording) decisionLimits() {
	_, do := r.newTask("decisions")
	for _, c := range []struct{ claims, each, size int }{{11, 1000, 0}, {17, 1, 1<<20 - 100}} {
		a := do(&v1.BeginRequest{Task: key.Name, Step: fmt.Sprint(c), AttemptId: "a"}).GetBegin().Attempt
		for i := range c.claims {
			claim := &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(i), Provider: "p", Intent: &v1.Intent{Kind: fmt.Sprint(c, i)}}
			for j := range c.each {
				claim.Decisions = append(claim.Decisions, &v1.Decision{Key: fmt.Sprint(i*c.each + j), Value: make([]byte, c.size)})
			}
			do(claim)
		}
		do(&v1.DecideRequest{Attempt: a, Decision: &v1.Decision{Key: "last", Value: make([]byte, c.size)}})
	}
}

// longCancellation closes a task with more kept and undone effects than one command looks at.
func (r *recording) longCancellation() {
	task, do := r.newTask("long")
	a := do(&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "a"}).GetBegin().Attempt
	for i := range 300 {
		claim := &v1.ClaimRequest{Attempt: a, ClaimId: fmt.Sprint(i), Provider: "p", Intent: &v1.Intent{Kind: fmt.Sprint(i)}}
		token := do(claim).GetClaim().Claim.Token
		do(&v1.CommitRequest{Attempt: a, Token: token})
		if i >= 5 {
			do(&v1.ResolveRequest{Attempt: a, Token: token, Resolution: v1.Resolution_RESOLUTION_CANCEL})
			do(settlement(token, []v1.Outcome{v1.Outcome_OUTCOME_KEPT, v1.Outcome_OUTCOME_CANCELLED}[i%2]))
		}
	}
	do(&v1.CloseTaskRequest{Task: key.Name, Cancel: true, RetentionMs: 1})
	for task.Tombstone() == nil {
		for _, e := range task.replay() {
			do(settlement(e.claim.Token, v1.Outcome_OUTCOME_CANCELLED))
		}
		do(&wire.Review_Upkeep{Upkeep: key.Name})
	}
}

// upkeepTooEarly asks a task to shrink while its claim is in doubt, watched, stray and a duplicate.
func (r *recording) upkeepTooEarly() {
	_, do := r.newTask("early")
	a := do(&v1.BeginRequest{Task: key.Name, Step: "s", AttemptId: "a"}).GetBegin().Attempt
	token := do(&v1.ClaimRequest{Attempt: a, ClaimId: "c", Provider: "p", Intent: &v1.Intent{Kind: "k"}}).GetClaim().Claim.Token
	do(&v1.CloseTaskRequest{Task: key.Name, RetentionMs: 1})
	for _, outcome := range []v1.Outcome{v1.Outcome_OUTCOME_ABSENT, v1.Outcome_OUTCOME_EXISTS, v1.Outcome_OUTCOME_KEPT, v1.Outcome_OUTCOME_CANCELLED} {
		r.endEntry()
		r.batch.UnixMs += 100
		do(&wire.Review_Upkeep{Upkeep: key.Name})
		finding := settlement(token, outcome)
		finding.PastBound, finding.Finding.Manual = true, outcome == v1.Outcome_OUTCOME_CANCELLED
		do(finding)
	}
}

package backup

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

var timeSeeds = flag.Uint64("time-seeds", 2, "how many chains of outages and moves are generated")

const (
	// Each event keeps the ledger from serving for at least this long.
	standstill = 8 * time.Second
	// After each, it serves for this long by its own count. The next may cost it the last second of that.
	service, mayLose = 3 * time.Second, time.Second
	// The manual allows a period to end a few seconds early.
	mayBeEarly = 2 * time.Second
)

// A journey takes one ledger through outages and moves, and keeps bounds on the time for which it has served.
type journey struct {
	*site
	dice    *rand.Rand
	began   time.Time
	stood   time.Duration // It surely did not serve for so long,
	served  time.Duration // and surely did for so long.
	periods []period
}

// A period ends with the erasure of a closed task, or with the cancellation of an unpaid one.
type period struct {
	task        string
	length      time.Duration
	least, most time.Duration // The journey's bounds when it began.
}

func (j *journey) mostServed() time.Duration { return time.Since(j.began) - j.stood }

func (j *journey) beginPeriod(length time.Duration, isDeadline bool) period {
	p := period{fmt.Sprint("trip-", len(j.periods)), length, j.served, j.mostServed()}
	if j.periods = append(j.periods, p); !isDeadline {
		read(j.t, j.api.Review.CloseTask, &v1.CloseTaskRequest{Task: p.task, RetentionMs: uint64(length.Milliseconds())})
		return p
	}
	j.mustBook(p.task, 10)
	deadline := &v1.Deadline{Requires: []*v1.Intent{{Kind: "payment"}}, WithinMs: uint64(length.Milliseconds()), Otherwise: v1.Overdue_OVERDUE_CANCEL}
	read(j.t, j.api.Ledger.SetTask, &v1.SetTaskRequest{Task: p.task, Deadline: deadline})
	return p
}

func (j *journey) hasEnded(p period) bool {
	closure := read(j.t, j.api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: p.task}).Closure
	return closure.GetCancel() || closure.GetShrunkAtMs() != 0
}

// serve begins periods of many lengths, waits for some short ones in every partition, and then judges all so far.
func (j *journey) serve(after string) {
	must(j.t, j.WaitServing(j.t.Context()))
	for i := range 30 {
		j.beginPeriod(time.Duration(2+2*i)*time.Second, j.dice.IntN(2) == 0)
	}
	routes, short := read(j.t, j.api.Stream.GetRoutes, &v1.GetRoutesRequest{}).Routes, map[int]period{}
	for len(short) < len(routes) {
		p := j.beginPeriod(service, false)
		short[v1.FindRoute(routes, p.task)] = p
	}
	for _, p := range short {
		until(j.t, "a new period ends", func() bool { return j.hasEnded(p) })
	}
	for _, p := range j.periods {
		switch ended, least, most := j.hasEnded(p), j.served-p.least, j.mostServed()-p.most; {
		case ended && most+mayBeEarly < p.length:
			j.t.Fatalf("after %s, the %v of %s are over, though it was served for at most %v", after, p.length, p.task, most)
		case !ended && least >= p.length:
			j.t.Fatalf("after %s, the %v of %s are not over, though it was served for at least %v", after, p.length, p.task, least)
		}
	}
	j.served += service - mayLose
}

// standStill is called once the ledger cannot serve. It cannot during meanwhile either.
func (j *journey) standStill(meanwhile func()) {
	began := time.Now()
	time.Sleep(standstill)
	meanwhile()
	j.stood += time.Since(began)
}

func (j *journey) shape() []string { return []string{"--partitions", fmt.Sprint(1 + j.dice.IntN(4))} }

func (j *journey) loseNodes(count int) {
	for _, node := range j.Nodes[:count] {
		must(j.t, node.Kill())
	}
	j.standStill(func() {})
	for _, node := range j.Nodes[:count] {
		must(j.t, node.Start())
	}
}

// loseCluster goes on with a held successor.
func (j *journey) loseCluster(successor func() *site) {
	j.onAll((*localcluster.Node).Kill)
	j.standStill(func() { j.site = successor() })
	j.standStill(func() {})
	j.releaseHold()
}

func (j *journey) restoreBackup() {
	dir := j.t.TempDir()
	j.backUp(dir)
	j.loseCluster(func() *site { return restore(j.t, dir, localcluster.Options{}, j.shape()...) })
}

func (j *journey) salvageCopies() {
	j.loseCluster(func() *site {
		var copies []string
		for _, folder := range j.folders() {
			copies = append(copies, copyOf(j.t, folder))
		}
		dir, done := salvage(j.t, copies...)
		done.want(0)
		if ago := time.Since(timeOf(j.t, dir)); ago < standstill {
			j.t.Fatalf("the salvage is dated %v ago, when the nodes were down", ago)
		}
		return restore(j.t, dir, localcluster.Options{}, j.shape()...)
	})
}

func (j *journey) promoteStandby() {
	second := standbyOf(j.site, localcluster.Options{}, j.shape()...)
	follow := second.standby("follow", j.site)
	second.awaitCopy()
	follow.kill()
	j.loseCluster(func() *site {
		second.start("standby promote", "--accept-data-loss").want(0)
		return second
	})
}

func (j *journey) switchAfterOutage() {
	first, second := j.site, standbyOf(j.site, localcluster.Options{}, j.shape()...)
	j.loseNodes(len(j.Nodes))
	must(j.t, j.WaitServing(j.t.Context()))
	second.standby("switch", first).want(0)
	first.onAll((*localcluster.Node).Kill)
	j.site = second
}

func TestPeriodsCountTheTimeServedThroughOutagesAndMoves(t *testing.T) {
	t.Parallel()
	events := []struct {
		name string
		do   func(*journey)
	}{
		{"an outage", func(j *journey) { j.loseNodes(3) }},
		{"a lost majority", func(j *journey) { j.loseNodes(2) }},
		{"a restore", (*journey).restoreBackup},
		{"a salvage", (*journey).salvageCopies},
		{"a promotion", (*journey).promoteStandby},
		{"a switch", (*journey).switchAfterOutage},
	}
	for seed := range *timeSeeds {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			j := &journey{site: newSite(t, localcluster.Options{Partitions: 3}), dice: rand.New(rand.NewPCG(seed, 0)), began: time.Now()}
			story := "the start"
			j.serve(story)
			for _, i := range j.dice.Perm(len(events)) {
				story += ", " + events[i].name
				events[i].do(j)
				j.serve(story)
			}
		})
	}
}

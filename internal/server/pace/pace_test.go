package pace

import (
	"math/rand/v2"
	"testing"
	"time"
)

// shareOfTime runs a job of some partitions for a minute, beside writes that take as long as wait says.
// wait is told which part of the time the job is taking. It returns the job's share of the last half minute.
func shareOfTime(partitions int, wait func(p *Pacer, busy float64) time.Duration) float64 {
	const piece, span = 4 * time.Millisecond, time.Minute
	var p Pacer
	var worked time.Duration
	var busy float64
	endsAt := make([]time.Duration, partitions)
	for now := time.Duration(0); now < span; now += 100 * time.Microsecond {
		p.Tick(now, now.Milliseconds())
		if p.pausing {
			busy = 0
		}
		for i := range endsAt {
			if now >= endsAt[i] {
				endsAt[i], busy = now+p.Book(Backup, piece)+piece, p.Share()
				if now >= span/2 {
					worked += piece
				}
			}
		}
		if took := wait(&p, busy); took > 0 {
			p.Observe(1, took, false)
		}
	}
	return float64(worked) / float64(span/2)
}

// stallsNowAndThen does so in about every other window, for 20 ms.
func stallsNowAndThen(seed uint64, usual time.Duration) func(*Pacer, float64) time.Duration {
	dice, stalls := rand.New(rand.NewPCG(seed, 2)), 0
	return func(*Pacer, float64) time.Duration {
		if stalls--; dice.IntN(5000) == 0 {
			stalls = 200
		}
		return usual + time.Duration(max(stalls, 0))*100*time.Microsecond
	}
}

func TestStallsThatFewPausesHaveShownAreNotBlamedOnAJob(t *testing.T) {
	for seed := range uint64(70) {
		if share := shareOfTime(1, stallsNowAndThen(seed, 4*time.Millisecond)); share < 0.75 {
			t.Errorf("with seed %d the job takes %.2f of the time", seed, share)
		}
	}
}

func TestAJobTakesTheTimeThatDelaysNoWrites(t *testing.T) {
	const usual = 4 * time.Millisecond
	for name, c := range map[string]struct {
		wait        func(*Pacer, float64) time.Duration
		least, most float64
	}{
		"no writes":                       {func(*Pacer, float64) time.Duration { return 0 }, 0.97, 3.01},
		"writes that are slow anyway":     {func(*Pacer, float64) time.Duration { return 20 * usual }, 0.8, 0.9},
		"writes that stall by themselves": {stallsNowAndThen(1, usual), 0.75, 0.9},
		"writes that it delays":           {func(_ *Pacer, busy float64) time.Duration { return usual + time.Duration(2*busy*float64(usual)) }, 0.15, 0.4},
		"writes that any work delays":     {func(_ *Pacer, busy float64) time.Duration { return usual * time.Duration(1+min(1000*busy, 9)) }, 0.08, 0.11},
		"writes that are shed":            {func(p *Pacer, _ float64) time.Duration { p.Observe(1, usual, true); return usual }, 0.08, 0.11},
	} {
		for _, partitions := range []int{1, 3} {
			if share := shareOfTime(partitions, c.wait); share < c.least || share > c.most {
				t.Errorf("beside %s, %d partitions take %.2f of the time", name, partitions, share)
			}
		}
	}
}

func TestANodeDoesNotTakeItsPeersJobsForCalm(t *testing.T) {
	const usual = 4 * time.Millisecond
	var nodes [3]Pacer
	var worst time.Duration
	for wall := time.Duration(0); wall < 2*time.Minute; wall += time.Millisecond {
		wait := usual
		for i := range nodes {
			p := &nodes[i]
			p.Tick(wall+time.Duration(i)*1300*time.Millisecond, wall.Milliseconds())
			if began := wall > time.Duration(10+i)*1100*time.Millisecond; began && p.RestAfter(0) == 0 {
				wait += time.Duration(2 * p.Share() * float64(usual))
			}
		}
		for i := range nodes {
			nodes[i].Observe(1, wait, false)
		}
		if wall > 90*time.Second {
			worst = max(worst, wait)
		}
	}
	if worst > 2*usual {
		t.Errorf("writes take up to %v beside the jobs, and %v without", worst, usual)
	}
}

func TestABacklogSaysWhenItShouldEnd(t *testing.T) {
	var p Pacer
	rebuild := func() Backlog { return p.Backlogs()[4] }
	now, left := time.Duration(0), int64(5000)
	p.Report(Rebuild, 1, 0, left)
	for ; now < 20*time.Second; now += 10 * time.Millisecond { // 100 bytes a second
		p.Tick(now, now.Milliseconds())
		left--
		p.Report(Rebuild, 1, 1, left)
		p.Report(Rebuild, 2, 0, Waiting)
	}
	if b := rebuild(); b.Job != "rebuild" || b.Left != 3000+5000 || b.Done != 2000 || b.EndsIn.Round(10*time.Second) != 80*time.Second {
		t.Errorf("under way: %+v", b)
	}
	p.Tick(now+silentFor+window, 0)
	if b := rebuild(); b.Left != 0 || b.EndsIn != 0 {
		t.Errorf("once its parts have fallen silent: %+v", b)
	}
}

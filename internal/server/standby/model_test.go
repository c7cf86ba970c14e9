package standby_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
)

// This is an exhaustive search of the planned switch. It shares no code with the nodes.
//
// Each Raft group is its committed log, with a letter for each entry:
//
//	the first directory     1, 2: that switch begins    c: it is called off    m: the ledger has moved
//	a first partition       w: a write                  1, 2: sealed for it    l: the seal is lifted
//	a standby partition     o: it opens                 w: a write             h: it opens, but held
//	any group               r: it came back from old disks                     u: an operator released that hold
//
// A leader may act on any version of its directory that there has ever been. A command may act on anything that
// any command has ever heard. So commands die, pause and run twice, and messages come late, at every point.
type world struct {
	directory string
	sources   [2]string
	pages     [2]string    // The last that was read of each source. It may be loaded at any later time.
	copies    [2][2]string // By target and source.
	targets   [2]string

	// Sets of switches, of which some version of a directory has said so.
	begun, calledOff, moved, takenOver switches
	acked                              [2][2]switches // A command has heard that the copy is whole.
	writes, restores                   uint8
}

type switches uint8

func (s switches) has(n byte) bool      { return s&(1<<(n-'0')) != 0 }
func (s switches) with(n byte) switches { return s | 1<<(n-'0') }

type search struct {
	sources, targets int
	writes, restores uint8
	mistake          string
}

// last is the latest of some letters in a log, or '0'.
func last(log, letters string) byte {
	if i := strings.LastIndexAny(log, letters); i >= 0 {
		return log[i]
	}
	return '0'
}

func sealOf(log string) byte {
	if n := last(log, "12l"); n != 'l' {
		return n
	}
	return '0'
}

func held(log string) bool         { return last(log, "ru") == 'r' }
func sourceGrants(log string) bool { return sealOf(log) == '0' && !held(log) }
func targetGrants(log string) bool { return last(log, "ohr") == 'o' }

// wholeFor is the switch for which a copy has all that its source has done.
func (s search) wholeFor(copied string) byte {
	if held(copied) && s.mistake != "a held partition counts as sealed" {
		return '0'
	}
	return sealOf(copied)
}

type step func(what string, change func(*world))

func (s search) directorySteps(w world, do step) {
	n, state := last(w.directory, "12"), last(w.directory, "12cm")
	if next := "12"[min(w.begun/2, 1)]; !w.begun.has(next) && (state == '0' || state == 'c') {
		do("begin", func(w *world) { w.directory, w.begun = w.directory+string(next), w.begun.with(next) })
	}
	inDoubt := last(w.directory, "12r") == 'r' && s.mistake != "a directory from old disks decides"
	undecided := state == n || state == 'm' && s.mistake == "a switch is decided twice"
	if n == '0' || !undecided || inDoubt {
		return
	}
	do("call off", func(w *world) { w.directory, w.calledOff = w.directory+"c", w.calledOff.with(n) })
	for t := range s.targets {
		for _, acked := range w.acked[t][:s.sources] {
			if !acked.has(n) && (acked == 0 || s.mistake != "an earlier switch's seal counts") {
				return
			}
		}
	}
	do("move", func(w *world) { w.directory, w.moved = w.directory+"m", w.moved.with(n) })
}

func (s search) sourceSteps(w world, i int, do step) {
	log := w.sources[i]
	add := func(what string, entry byte) { do(what, func(w *world) { w.sources[i] += string(entry) }) }
	if sourceGrants(log) && w.writes < s.writes {
		do("write", func(w *world) { w.sources[i], w.writes = log+"w", w.writes+1 })
	}
	for _, n := range []byte("12") {
		if w.begun.has(n) && sealOf(log) == '0' && n > last(log, "12") {
			add("seal", n)
		}
		if w.calledOff.has(n) && (sealOf(log) == n || sealOf(log) == n-1 && n == '2' && s.mistake == "a later call-off lifts a seal") {
			add("lift", 'l')
		}
	}
	// An operator who puts back the directory's disks too, and releases the hold, has two ledgers. Nothing can stop that.
	stays := strings.Contains("0c", string(last(w.directory, "12cm"))) || s.mistake == "a hold is released after the move"
	if held(log) && stays && !strings.Contains(w.directory, "r") {
		add("release", 'u')
	}
	do("read", func(w *world) { w.pages[i] = log })
}

func (s search) targetSteps(w world, t int, do step) {
	log := w.targets[t]
	if targetGrants(log) && w.writes < s.writes {
		do("write at the standby", func(w *world) { w.targets[t], w.writes = log+"w", w.writes+1 })
	}
	if strings.ContainsAny(log, "oh") {
		return
	}
	spoiled := log != "" && s.mistake != "a standby from old disks opens"
	for i, page := range w.pages[:s.sources] {
		if !spoiled && strings.HasPrefix(page, w.copies[t][i]) {
			do("load", func(w *world) { w.copies[t][i], w.acked[t][i] = page, w.acked[t][i].with(s.wholeFor(page))&^1 })
		}
	}
	for _, n := range []byte("12") {
		lacks := func(copied string) bool {
			return s.wholeFor(copied) != n && s.mistake != "an earlier switch's seal counts"
		}
		switch {
		case !w.takenOver.has(n):
		case spoiled || slices.ContainsFunc(w.copies[t][:s.sources], lacks):
			do("open held", func(w *world) { w.targets[t] += "h" })
		default:
			do("open", func(w *world) { w.targets[t] += "o" })
		}
	}
}

// restoreSteps puts most of one group's disks back to any earlier time. One old disk is Raft's to mend.
func (s search) restoreSteps(w world, do step) {
	logs := func(w *world) []*string {
		return []*string{&w.directory, &w.sources[0], &w.sources[s.sources-1], &w.targets[0], &w.targets[s.targets-1]}
	}
	for group, log := range logs(&w) {
		for length := 0; length <= len(*log) && w.restores < s.restores; length++ {
			do("old disks", func(w *world) { *logs(w)[group], w.restores = (*log)[:length]+"r", w.restores+1 })
		}
	}
}

func (s search) steps(w world, do step) {
	s.directorySteps(w, do)
	do("take over", func(w *world) { w.takenOver = w.moved })
	for i := range s.sources {
		s.sourceSteps(w, i, do)
	}
	for t := range s.targets {
		s.targetSteps(w, t, do)
	}
	s.restoreSteps(w, do)
}

// flaw judges the step from one world to the next.
func (s search) flaw(before, w world) string {
	for t, log := range w.targets {
		opens := targetGrants(log) && !targetGrants(before.targets[t])
		for i, source := range w.sources[:s.sources] {
			switch copied := w.copies[t][i]; {
			case strings.Contains(log, "o") && sourceGrants(source):
				return "both clusters grant"
			case opens && strings.Count(copied, "w") < strings.Count(source, "w"):
				return "the standby lacks a write"
			case opens && (held(copied) || strings.Contains(log, "r")):
				return "writes may have been forgotten, and nothing is held"
			}
		}
	}
	return ""
}

func (s search) serves(w world) bool {
	all := func(logs []string, grants func(string) bool) bool {
		return !slices.ContainsFunc(logs, func(log string) bool { return !grants(log) })
	}
	return all(w.sources[:s.sources], sourceGrants) || all(w.targets[:s.targets], targetGrants)
}

// run returns the shortest way to a flaw. Logs only grow unless disks are put back, so with whole
// disks every path ends, and must end with a cluster that serves.
func (s search) run() (states int, flaw string) {
	type visit struct {
		world
		from int
		by   string
	}
	queue, seen := []visit{{}}, map[world]bool{{}: true}
	for at := 0; at < len(queue); at++ {
		w, stuck := queue[at].world, true
		s.steps(w, func(what string, change func(*world)) {
			next := w
			change(&next)
			stuck = stuck && (next == w || next.restores > 0)
			if found := s.flaw(w, next); found != "" {
				flaw = what + ": " + found
			}
			if !seen[next] {
				seen[next], queue = true, append(queue, visit{next, at, what})
			}
		})
		if stuck && w.restores == 0 && !s.serves(w) {
			flaw = "neither cluster serves"
		}
		if flaw != "" {
			for ; at > 0; at = queue[at].from {
				flaw = queue[at].by + ", " + flaw
			}
			break
		}
	}
	return len(queue), flaw
}

func TestNoOrderOfEventsBreaksASwitch(t *testing.T) {
	for _, s := range []search{
		{sources: 1, targets: 1, writes: 2, restores: 1},
		{sources: 2, targets: 1, writes: 1},
		{sources: 1, targets: 2, writes: 2},
	} {
		t.Run(fmt.Sprint(s), func(t *testing.T) {
			states, flaw := s.run()
			if t.Log(states, "states"); flaw != "" {
				t.Error(flaw)
			}
		})
	}
}

func TestTheSearchFindsMistakes(t *testing.T) {
	for _, mistake := range []string{
		"a switch is decided twice", "an earlier switch's seal counts", "a later call-off lifts a seal", "a held partition counts as sealed",
		"a directory from old disks decides", "a standby from old disks opens", "a hold is released after the move",
	} {
		_, flaw := search{sources: 1, targets: 1, writes: 1, restores: 1, mistake: mistake}.run()
		if t.Logf("%s: %s", mistake, flaw); flaw == "" {
			t.Errorf("it is not noticed if %s", mistake)
		}
	}
}

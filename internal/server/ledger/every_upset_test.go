package ledger_test

import (
	"iter"
	"slices"
	"strings"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/wire"
)

// In these parts of the exhaustive check, the world changes between a failed attempt and its retry.

// standings are the runs with whose books another may end. They are made only until one has those books.
type standings iter.Seq[*world]

func (all standings) has(w *world) bool {
	now := w.standing()
	for calm := range all {
		if slices.Equal(calm.standing(), now) {
			return true
		}
	}
	return false
}

// remembered keeps the runs that have been made, since most failures of a program end alike.
func (all standings) remembered() standings {
	var made []*world
	return func(yield func(*world) bool) {
		if slices.ContainsFunc(made, func(w *world) bool { return !yield(w) }) {
			return
		}
		for w := range all {
			if !yield(w) {
				made = append(made, w)
				return
			}
		}
	}
}

// judgeAmong holds a run that may be refused to the truth, and to some books. Others are safe only if a person is told.
func judgeAmong(last *worker, allowed standings) outcome {
	switch o := refusedOrTrue(last); {
	case o.class != right || !last.finished() || allowed.has(last.world):
		return o
	case last.listed():
		return outcome{safe, "other sales or sums stand, and it is listed"}
	}
	return last.wrong("no run without a failure leaves these sales and sums")
}

// withLate returns a program, and those in which some of its calls have moved to a later place. A retry that makes
// a call anew does so after the calls that came after it.
func withLate(program []*move, mayMove func(*move) bool) [][]*move {
	programs := [][]*move{program}
	for from, m := range slices.Backward(program) {
		for _, program := range programs {
			for to := from + 1; to < len(program) && mayMove(m); to++ {
				programs = append(programs, slices.Insert(slices.Delete(slices.Clone(program), from, from+1), to, m))
			}
		}
	}
	return programs
}

// withSplitBatches returns a program, and those in which some of its batches are single calls. A provider may relent for one item.
func withSplitBatches(program []*move) [][]*move {
	programs := [][]*move{program}
	for at, m := range slices.Backward(program) {
		for _, program := range programs {
			if len(m.members) > 1 {
				programs = append(programs, slices.Concat(program[:at], m.members, program[at+1:]))
			}
		}
	}
	return programs
}

// relentedStandings are the books of the runs with no failure, in which the providers relent for any of the calls.
func (s story) relentedStandings(yield func(*world) bool) {
	// A batch may add a room beside one that was paid for and then changed. The charge is then priced on all that stands.
	hasBatch := slices.ContainsFunc(s.program, func(m *move) bool { return m.members != nil })
	for _, split := range withSplitBatches(s.program) {
		for _, program := range withLate(split, func(m *move) bool { return m.mayRelent() || m.priced && hasBatch }) {
			var declined int
			for at, m := range program {
				declined |= count(m.mayRelent()) << at
			}
			for relenting := declined; relenting >= 0; relenting-- {
				if relenting&^declined == 0 {
					a := &worker{world: s.begin()}
					if a.relents = func() bool { return relenting>>a.at&1 != 0 }; !yield(a.run("s", program).world) {
						return
					}
				}
			}
		}
	}
}

// The providers now carry out what they declined. The step must end as a run could have in which they relented for some of its calls.
func TestExhaustiveRetryAfterAProviderRelentsEndsAsSomeCalmRun(t *testing.T) {
	eachStory(t, *everyCalls, story.judgeRelenting)
}

func (s story) judgeRelenting(calm *worker, found *tally) {
	if !slices.ContainsFunc(s.program, (*move).mayRelent) {
		return
	}
	allowed := standings(s.relentedStandings).remembered()
	branches := slices.Contains(calm.told, nothingToCancel) // Its retry may make a call that no run of the same calls has.
	for _, f := range calm.ways {
		w := s.begin()
		s.failAt(w, f)
		w.relents = func() bool { return true }
		_, last := s.retry(w)
		if o := judgeTruth(last); o.class != right || branches {
			found.add(o, w)
		} else {
			found.add(judgeAmong(last, allowed), w)
		}
	}
}

// standingsBeside are the runs with no failure in which another step makes a call.
func (s story) standingsBeside(rival []*move, calm *world) standings {
	return func(yield func(*world) bool) {
		if !yield(calm) || !yield(s.failAt(s.begin(), failure{}).attempt("rival", rival, failure{}).world) { // The rival may be refused.
			return
		}
		names := slices.ContainsFunc(s.program, func(m *move) bool { return m.names != nil })
		for at := range len(s.program) + 1 {
			comes := func(a *worker) {
				if a.at == at {
					a.attempt("rival", rival, failure{})
				}
			}
			workers := []*worker{{world: s.begin(), heeds: true, between: comes}}
			if names { // A replacement's own slot is not kept for it.
				workers = append(workers, &worker{world: s.begin(), heeds: true, halfway: comes})
			}
			if slices.ContainsFunc(s.program, onCard) { // A charge that has a refund taken off may fit where its full price would not.
				workers = append(workers, &worker{world: s.begin(), heeds: true, between: comes})
				workers[len(workers)-1].relents = func() bool { return true }
			}
			if slices.ContainsFunc(workers, func(a *worker) bool { return !yield(a.run("s", s.program).world) }) {
				return
			}
		}
		if names && !s.standingsAround(rival, yield) {
			return
		}
		var replacing []*move // A half-done replacement may have freed the slot for it.
		for i, m := range rival[0].calls() {
			replacing = append(replacing, new(*m))
			if replacing[i].ifDiffers = v1.IfDiffers_IF_DIFFERS_REPLACE; m.looksUp {
				replacing[i].names = nil
			}
		}
		for _, first := range [][]*move{rival, replacing} {
			for _, program := range withLate(s.program, func(m *move) bool { return m.priced }) { // It may have changed their needs.
				if !yield(s.begin().attempt("rival", first, failure{}).attempt("s", program, failure{}).world) {
					return
				}
			}
		}
	}
}

// standingsAround are the runs in which a rival comes between two steps that share the program. A replacement that names
// its base leaves a slot which is kept for it only while its attempt lives.
func (s story) standingsAround(rival []*move, yield func(*world) bool) bool {
	for _, program := range withLate(s.program, func(m *move) bool { return m.priced }) {
		for at := range program {
			w := s.begin()
			w.attempt("s", program[:at], failure{})
			if !yield(w.attempt("rival", rival, failure{}).attempt("rest", program[at:], failure{}).world) {
				return false
			}
		}
	}
	return true
}

// Another step makes any one call, and finishes. The step must end as a run could have in which that call came before, between or after its own.
// The programs have one call fewer than in the other tests.
func TestExhaustiveRetryAfterARivalEndsAsSomeCalmRun(t *testing.T) {
	eachStory(t, *everyCalls-1, func(s story, calm *worker, found *tally) {
		for _, rival := range s.menu.programs(1) {
			allowed := s.standingsBeside(rival, calm.world).remembered()
			for _, f := range calm.ways {
				w := s.begin()
				s.failAt(w, f)
				w.attempt("rival", rival, failure{})
				_, last := s.retry(w)
				found.add(judgeAmong(last, allowed), w)
			}
		}
	})
}

// The providers' webhooks confirm every call before a check is answered, and again before each of the retry's calls. That changes nothing.
func TestExhaustiveRetryAmongLateConfirmationsEndsAsIfNothingHadFailed(t *testing.T) {
	eachStory(t, *everyCalls, func(s story, calm *worker, found *tally) {
		confirmAll := func(a *worker) {
			for _, sale := range a.sales {
				a.report(sale.token, v1.Report_REPORT_CONFIRMED)
			}
		}
		for _, f := range calm.ways {
			w := s.begin()
			confirmAll(w.attempt("s", s.program, f))
			w.answerChecks()
			last := (&worker{world: w, between: confirmAll}).run("s", s.program)
			o := judgeTruth(last)
			if o.class == right && !slices.Equal(w.sortedCalls(), calm.sortedCalls()) {
				o = w.wrong("the providers get other calls")
			}
			found.add(o, w)
		}
	})
}

// A provider ends one sale of its own accord, and reports that before any one of the retry's calls, or its Finish.
func TestExhaustiveRetryThatLosesASaleIsToldTheTruth(t *testing.T) {
	eachStory(t, *everyCalls, func(s story, calm *worker, found *tally) {
		for lost := range calm.sales {
			for at := range len(s.program) + 1 {
				w := s.begin()
				s.failAt(w, failure{len(s.program), dies})
				sale := w.sales[lost]
				if !sale.stands || len(sale.followUps) > 0 { // A report about a sale of several calls may mean only one of them.
					break
				}
				last := (&worker{world: w, between: func(a *worker) {
					if a.at == at {
						sale.stands, sale.paid = false, 0
						w.note(sale.what + " ends")
						w.report(sale.token, v1.Report_REPORT_ENDED)
					}
				}}).run("s", s.program)
				found.add(refusedOrTrue(last), w)
			}
		}
	})
}

// An attempt gives up after any call, and undoes what it has made, newest first. It may die half way. The providers then relent.
// If it has stated its rollback, its retry must finish at once. If not, the retry may also be refused, with advice that names the option.
func TestExhaustiveRetryAfterARollbackStartsAnewOrIsToldToStateIt(t *testing.T) {
	eachStory(t, *everyCalls, func(s story, _ *worker, found *tally) {
		for calls := 1; calls <= len(s.program); calls++ {
			for _, stated := range []bool{true, false} {
				undoing := s.undoing(calls, stated)
				for n := range undoing {
					w := s.begin()
					program := slices.Concat(s.program[:calls], undoing[:n+1])
					if n+1 < len(undoing) {
						w.attempt("s", program, failure{len(program), dies})
					} else {
						w.attempt("s", program, failure{len(program), raises})
					}
					w.relents = func() bool { return true }
					found.add(s.judgeAfterRollback(w, stated, n+1 == len(undoing)), w)
				}
			}
		}
	})
}

// undoing returns the calls that undo the sales which a program's first calls have opened.
func (s story) undoing(calls int, stated bool) (moves []*move) {
	a := s.begin().attempt("s", s.program[:calls], failure{})
	for _, sale := range slices.Backward(a.sales) {
		if sale.step != "s" || !sale.stands || a.believes[sale.slot()] == "" {
			continue
		}
		m := parseMove(sale.kind + ":" + sale.subject + " cancel")
		if sale.purpose == v1.Purpose_PURPOSE_HOLD && len(sale.followUps) == 0 {
			m = parseMove("payment release release 0 refuse")
		}
		m.name, m.rollback = m.name+when(stated, "/rollback"), stated
		moves = append(moves, m)
	}
	return moves
}

func (s story) judgeAfterRollback(w *world, stated, isWhole bool) outcome {
	retries, last := s.retry(w)
	o := judgeTruth(last)
	namesOption := func(e *v1.Error) bool { return strings.Contains(e.Message, "rollback") }
	switch {
	case o.class != right && o.class != safe:
		return o
	case o.class == right && len(retries) == 1 && stated && isWhole && s.past == nil && !s.looksUp() && !standings(s.relentedStandings).has(w):
		return w.wrong("no run without a failure leaves these sales and sums")
	case o.class == right && len(retries) == 1:
		return o
	case stated:
		return outcome{safe, "a stated rollback's retry is refused"}
	case !slices.ContainsFunc(retries[0].refusals, namesOption):
		return outcome{safe, "an unstated rollback's retry is refused, and the option is not named"}
	}
	return outcome{right, "it is told to state its rollback"}
}

// A step's book may lack a refusal: the attempt ran before the level rose, or its book was full. Its retry may be refused
// and listed for that, but must not make a call that no run without a failure makes. If the book hides its gap, such a call must be listed.
func TestExhaustiveRetryWithAnIncompleteBookMakesNoOtherCall(t *testing.T) {
	for name, limit := range map[string]func(*world){
		"level 6":   func(w *world) { w.env.Level = wire.StatedLevel - 1 },
		"full book": fillBookSoon,
	} {
		t.Run(name, func(t *testing.T) {
			eachStory(t, *everyCalls, func(s story, _ *worker, found *tally) { s.judgeIncompleteBook(limit, found) })
		})
	}
}

func fillBookSoon(w *world) { w.env.Tuning.BookedCalls = 1 }

func (s story) judgeIncompleteBook(limit func(*world), found *tally) {
	calm := (&worker{world: newWorld(s.t, s.past, limit)}).run("s", s.program)
	if !calm.finished() {
		return
	}
	w := newWorld(s.t, s.past, limit)
	s.failAt(w, failure{len(s.program), dies})
	w.env.Level = wire.StatedLevel
	_, last := s.retry(w)
	o := judgeTruth(last)
	if (o.class == right || o.class == safe) && !slices.Equal(w.sortedCalls(), calm.sortedCalls()) {
		o = w.wrong("the providers get other calls")
		if o.class == wrongButListed && hidesItsGap(calm) {
			o = outcome{safe, "no ledger could tell its call from a new one, and it is listed"}
		}
	}
	found.add(o, w)
}

// hidesItsGap reports whether a run has a failed call of which an incomplete book leaves the ledger no sign: a refusal that was
// never noted, a call that is made later after all, or one that would keep its second choice. It is also true if the step
// then took an effect away, since its retry may owe nothing.
func hidesItsGap(calm *worker) bool {
	var failed []*move
	for _, line := range calm.log {
		told, _ := line.text.([]answer)
		for i, answer := range told {
			m := line.move.calls()[i]
			granted := answer.word == "got" || answer.word == "declined"
			if granted && slices.ContainsFunc(failed, func(earlier *move) bool { return earlier.what == m.what }) {
				return true
			}
			replaces := m.ifDiffers == v1.IfDiffers_IF_DIFFERS_REPLACE || m.how == v1.Succession_SUCCESSION_REPLACE
			switch {
			case len(failed) > 0 && (answer.word == "cancelled" || answer.word == "declined" && replaces || granted && m.purpose == v1.Purpose_PURPOSE_RELEASE):
				return true
			case answer.word == "got" || answer.word == "kept" || m.cancels:
			case m.ifDiffers == v1.IfDiffers_IF_DIFFERS_KEEP, m.priced && answer.word == "UNMET", m.exclusive:
				return true
			case !granted:
				failed = append(failed, m)
			}
		}
	}
	return false
}

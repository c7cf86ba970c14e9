package ledger_test

import (
	"slices"
	"strings"
	"testing"
)

// A loopStory is a step that mails a list, logs each failure and goes on. Its providers relent after the first attempt.
type loopStory struct {
	style        loopStyle
	first, later []*move // The programs of the first attempt, and of the retries.
}

// loopStories has every style of loop and later list, alone and beside a fallback of its own kind or another.
func loopStories(items int) (all []loopStory) {
	for _, style := range loopStyles {
		for _, list := range style.lists(items) {
			for _, later := range style.laterLists(list) {
				all = append(all, loopStory{style, list, later})
				for _, kind := range []string{"seat", "mail"} {
					seat := []*move{seatFallback(kind)}
					all = append(all,
						loopStory{style, slices.Concat(seat, list), slices.Concat(seat, later)},
						loopStory{style, slices.Concat(list, seat), slices.Concat(later, seat)})
				}
			}
		}
	}
	return all
}

// Stated or not, a loop finishes only with each of its items made once, and a fallback's two choices never both stand.
// A stated loop over subjects makes all of its items.
func TestExhaustiveLoopMakesEachItemOnce(t *testing.T) {
	sweep(t, loopStories(*everyCalls+1), func(s loopStory, found *tally) {
		calm := (&worker{world: newWorld(t, nil), strict: true}).run("s", s.first)
		for _, f := range append(calm.ways, failure{}) {
			w := newWorld(t, nil)
			last := (&worker{world: w, strict: true, failure: f}).run("s", s.first)
			if last.finished() {
				continue
			}
			w.relents = func() bool { return true }
			for try := 0; try < triesAfterFailures && !last.finished(); try++ {
				w.answerChecks()
				last = (&worker{world: w, strict: true}).run("s", s.later)
			}
			found.add(s.judge(last), w)
		}
	})
}

func (s loopStory) judge(last *worker) outcome {
	w := last.world
	times := func(m *move) (n int) {
		for _, sale := range w.sales {
			n += count(sale.slot() == m.slot() || m.orElse != nil && sale.slot() == m.orElse.slot())
		}
		return n
	}
	lacks := slices.ContainsFunc(s.later, func(m *move) bool { return m.orElse == nil && times(m) == 0 })
	isLeftOut := func(m *move) bool {
		return times(m) > 0 && !slices.ContainsFunc(s.later, func(later *move) bool { return later.slot() == m.slot() })
	}
	sentAnother := slices.ContainsFunc(s.later, func(m *move) bool { return times(m) > 0 && !slices.Contains(s.first, m) })
	switch o := judgeTruth(last); {
	case last.finished() && slices.ContainsFunc(s.first, isLeftOut) && (!s.style.plain || sentAnother && !w.listed()):
		return w.wrong("it finishes without an effect, which it may have sent again under another name")
	case slices.ContainsFunc(slices.Concat(s.first, s.later), func(m *move) bool { return times(m) > 1 }):
		return w.wrong("an item is made twice, or both choices stand")
	case o.class != right && o.class != safe:
		return o
	case last.finished() && lacks:
		return w.wrong("it finishes without an item")
	case last.finished():
		return o
	case s.style.plain && !slices.ContainsFunc(s.first, func(m *move) bool { return m.orElse != nil }):
		return w.wrong("a loop of plain effects does not finish")
	case len(s.later) < len(s.first) && !lacks:
		return outcome{right, "it is refused over an item that has left its list"}
	case !w.listed():
		return w.wrong("it never finishes")
	case lacks && s.style.stated && !s.style.byDate:
		return w.wrong("a stated loop cannot make an item")
	case !s.style.stated && !s.style.byDate && !strings.Contains(last.refusals[0].Message, "in_loop"):
		return w.wrong("its refusal does not name the option")
	}
	return outcome{right, "it is refused, and listed"}
}

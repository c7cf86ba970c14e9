package model

import (
	"fmt"
	"slices"
)

// A call with keep_or_swap chooses as it chose before.

// A choice is the effect that such a call has kept, or swapped another for.
type choice struct {
	by     *attempt
	call   string
	effect *claim
}

func (p *plea) call() string {
	if p.PricedOn != nil {
		return fmt.Sprint(len(p.Needs))
	}
	return fmt.Sprint(len(p.Needs), p.Amount, p.Request)
}

func (p *plea) choose(c *claim) { p.by.choices = append(p.by.choices, choice{p.by, p.call(), c}) }

func (p *plea) choices() (choices []choice) {
	for _, a := range p.by.step.attempts {
		for _, ch := range a.choices {
			if a.beganAt >= a.step.rank && ch.call == p.call() && ch.effect.intent().EqualVT(p.Intent) {
				choices = append(choices, ch)
			}
		}
	}
	return choices
}

func (p *plea) noteKeeping(first *claim, differs bool) {
	isOwn := first.by.step == p.by.step && !first.leftBehind
	if p.IfDiffers == keepOrSwap && isOwn && (differs || p.choices() != nil) {
		p.choose(first)
	}
}

func (m *record) keepsOwn(p *plea, c *claim, otherNeeds bool) bool {
	first, choices := c.original(), p.choices()
	choseItsLike := slices.ContainsFunc(choices, func(ch choice) bool { return ch.effect.asked.Amount == first.asked.Amount })
	if otherNeeds {
		later, met := m.meetNeeds(p.Needs, nil)
		isStillToCome := func(o *claim) bool { return o != first && p.by.mayRepeat(o) }
		return choseItsLike && (isStillToCome(c) || met && slices.ContainsFunc(later, isStillToCome)) && m.unfoundedBy(c) != p.by
	}
	if choseItsLike || p.by.mayRepeat(first) || slices.ContainsFunc(choices, func(ch choice) bool { return ch.by == p.by }) {
		return true
	}
	for old := first.base; old != nil; old = old.base {
		if old.by != first.by && slices.ContainsFunc(choices, func(ch choice) bool { return ch.effect == old }) {
			return false
		}
	}
	return true
}

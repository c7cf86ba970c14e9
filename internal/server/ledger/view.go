package ledger

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/limits"
	"intentledger/internal/server/ledger/requests"
	"intentledger/internal/server/wire"
)

// Rule 2: nobody acts on an old view. A request says what its caller has seen of the task, and is
// refused if something that it counts on or needs has changed since.

// A view is what a caller has seen: the history before a position, and a few things after it.
type view struct {
	position offset
	// known are attempts, all of whose work the caller knows, and changes and grants that a refusal has shown it.
	known []offset
}

// viewOfFirstBegin stands for the oldest view that any attempt at a step can have had. It is for a caller whose own is lost.
const viewOfFirstBegin = "0"

// A view's text is its numbers in hex, joined by dots. The position comes first, and has the floor
// added, so that one from before a restore is never taken for a position after it.
func (t rulebook) viewText(v view) string { return string(t.appendView(make([]byte, 0, 32), v)) }

func (t rulebook) appendView(text []byte, v view) []byte {
	text = strconv.AppendUint(text, t.floor()+uint64(v.position), 16)
	for _, at := range v.known {
		text = strconv.AppendUint(append(text, '.'), uint64(at), 16)
	}
	return text
}

// viewOf reads the view that a step's live attempt has sent. With none, it has seen the task as of its Begin.
// A caller who sends several has seen the task as of the oldest, and knows the work of all their attempts.
// An attempt that runs on an approval has that approval's view, whatever it sends.
func (t rulebook) viewOf(s *step, text string) view {
	text = cmp.Or(s.turns.ApprovedView(), text)
	if text == "" {
		return view{position: s.began}
	}
	if text == viewOfFirstBegin {
		return view{position: s.order()}
	}
	if strings.Contains(text, ",") {
		return t.joinViews(text)
	}
	return t.readView(text)
}

func (t rulebook) readView(text string) view {
	numbers, _ := requests.ParseView(text, nil) // Prepare has checked it.
	position := numbers[0] - offset(t.floor())
	if numbers[0] <= offset(t.floor()) || position > t.history.End() {
		return view{position: 1} // It is not of this history, so it shows nothing of it.
	}
	return view{position, numbers[1:]}
}

// with returns the view of a caller who has also seen some attempts, changes or grants.
func (t rulebook) with(v view, seen ...offset) view {
	return t.shortened(v.with(seen...))
}

func (v view) with(seen ...offset) view {
	known := slices.Clone(v.known)
	for _, at := range seen {
		if at != v.position && !slices.Contains(known, at) { // A grant from before the position may be committed after it.
			known = append(known, at)
		}
	}
	return view{v.position, known}
}

// has reports whether the caller has seen the fact at an offset. The attempt that began at the position is its own.
func (v view) has(at offset) bool { return at <= v.position || slices.Contains(v.known, at) }

// knowsWorkOf reports whether a step's caller knows all that an attempt did. It knows its own attempt, and
// those of its step that it inherited from. Another step's may have gone on since it was seen to begin.
func (v view) knowsWorkOf(attempt offset, s *step, sameStep bool) bool {
	return attempt == s.began || attempt == v.position || slices.Contains(v.known, attempt) || sameStep && attempt < v.position
}

func (v view) knows(ch *change, s *step) bool {
	before := ch.at < v.position || slices.Contains(v.known, ch.at)
	return before || ch.attempt != 0 && v.knowsWorkOf(ch.attempt, s, ch.order == s.order())
}

// outdated returns why a step's live attempt may not act on a view, or nil. It applies rules 1 and 2 to
// the effects that the step counts on.
func (t rulebook) outdated(s *step, seen string) *objection { return t.outdatedFor(nil, s, seen) }

// outdatedFor is outdated for a claim of a slot, which may be nil.
func (t rulebook) outdatedFor(wanted *slot, s *step, seen string) *objection {
	if t.changeLog == nil {
		return nil
	}
	if o := t.undoneBy(s); o != nil {
		return o
	}
	changes := t.notice(s).changes
	if len(changes) == 0 {
		return nil
	}
	o := objection{kind: viewStale, view: t.viewOf(s, seen)}
	for _, ch := range since(changes, o.view.position) {
		t.env.visits++
		if !o.view.knows(ch, s) && !s.doesWithout(ch.claim) && !t.isMadeAgain(ch, s, wanted) && !t.cancelledPast(ch, s) {
			o.addIfUnseen(t, s, ch, nil)
		}
	}
	return o.ifAny()
}

// resultOutdated is outdated for a Finish. That is also refused if someone else has, since the view, changed
// what an effect that the step counts on needs.
func (t rulebook) resultOutdated(s *step, seen string) *objection {
	if o := cmp.Or(t.outdated(s, seen), t.misled(s, seen, nil)); o != nil || t.graph == nil {
		return o
	}
	if t.countActive(1<<committed) == 0 { // An unfounded effect would be among them.
		return nil
	}
	o := objection{kind: viewStale, view: t.viewOf(s, seen)}
	add := func(c *claim) {
		t.env.visits++
		if c != nil && len(o.claims) < limits.MaxRefusalClaims && t.unfoundedUnseen(c, s, o.view) {
			o.claims, o.shown = append(o.claims, c), append(o.shown, t.graph.at(c.at).unfoundedAt)
		}
	}
	for _, e := range s.claims {
		add(e.resident) // An unfounded claim always is.
	}
	for _, at := range s.linked(linkRelies) {
		if s.entry(at) == nil {
			add(t.activeAt(at))
		}
	}
	return o.ifAny()
}

func (t rulebook) unfoundedUnseen(c *claim, s *step, v view) bool {
	switch {
	case c.state != committed || !c.unfounded() || v.has(t.graph.at(c.at).unfoundedAt):
		return false
	case c.blamed != 0:
		return !v.knowsWorkOf(c.blamed, s, t.stepNameOf(c.blamed) == s.name) && !t.inheritedSeenLoss(c, s, v)
	case c.ends.has(endBaseLost):
		return t.lostUnseenBase(c, s, v)
	case requests.IsFollowUp(c.purpose()) && c.stated.key != "": // It is one of several, and another is to pay for a new booking.
		return false
	}
	for effect := range t.namedByNeeds(c) {
		if effect.commitSeq != 0 && !t.hasBase(c.at, effect) && !t.hasSeen(v, s, effect) {
			return true
		}
	}
	return false
}

// inheritedSeenLoss reports whether an amendment is unfounded only because an earlier part was, as the view shows.
func (t rulebook) inheritedSeenLoss(c *claim, s *step, v view) bool {
	seen := func(part *claim) bool { at := t.graph.at(part.at).unfoundedAt; return at != 0 && v.has(at) }
	mayBeCause := func(ch *change) bool { return ch.at < t.graph.at(c.at).unfoundedAt && !v.knows(ch, s) }
	return t.changeLog != nil && slices.ContainsFunc(t.partsOf(c), seen) && !slices.ContainsFunc(since(t.changeLog.all, v.position), mayBeCause)
}

// lostUnseenBase is for an unfounded claim that blames no step. Its bases are forgotten by then, so any
// change that the view lacks may be the cause.
func (t rulebook) lostUnseenBase(c *claim, s *step, v view) bool {
	if t.changeLog == nil {
		return false
	}
	for _, ch := range since(t.changeLog.all, max(v.position, c.at)) {
		if ch.at > t.graph.at(c.at).unfoundedAt {
			break
		}
		if !v.knows(ch, s) {
			return true
		}
	}
	return false
}

// isMadeAgain reports whether a step has claimed the slot of an effect that ended, or is claiming it now. Its
// caller then gets what it asks for, whether or not it knows that the first one has gone.
func (t rulebook) isMadeAgain(ch *change, s *step, wanted *slot) bool {
	c := t.claimAt(ch.claim)
	if ch.by != wire.Change_CHANGE_BY_PROVIDER || c.state != compensated {
		return false
	}
	held := c.heldSlot()
	claimedAgain := func(other *claim) bool {
		return other.at > ch.at && other.stepName == s.name && other.heldSlot() == held
	}
	return wanted != nil && *wanted == held || slices.ContainsFunc(t.holders(&held), claimedAgain)
}

// addIfUnseen adds a change that the view lacks. With a slot, it must be to an effect that overlaps that.
func (o *objection) addIfUnseen(t rulebook, s *step, ch *change, within *slot) {
	t.env.visits++
	if len(o.claims) == limits.MaxRefusalClaims || o.view.knows(ch, s) || slices.Contains(o.shown, ch.at) {
		return
	}
	if c := t.changedEffect(ch); c != nil && (within == nil || c.overlaps(within)) {
		o.claims, o.shown = append(o.claims, c), append(o.shown, ch.at)
	}
}

func (o *objection) ifAny() *objection {
	if len(o.claims) == 0 {
		return nil
	}
	return o
}

// needsOutdated is nil unless what a claim or a rebase needs has been changed, or added to, since its caller's view.
// A need by token is met only while that very effect stands, so only its amount can be out of date.
func (t rulebook) needsOutdated(s *step, seen string, needs []*v1.Need, bases []*claim) *objection {
	if len(needs) == 0 {
		return nil
	}
	o := objection{kind: viewStale, view: t.viewOf(s, seen)}
	for _, need := range needs {
		if need.Intent == nil {
			continue
		}
		wanted := slotOf(need.Intent)
		if t.changeLog != nil {
			for _, changes := range t.changesAround(&wanted, o.view.position) {
				for _, ch := range changes {
					o.addIfUnseen(t, s, ch, &wanted)
				}
			}
		}
		o.addAdditions(t, s, bases, &wanted)
	}
	o.addCorrections(t, s, bases)
	return o.ifAny()
}

// addAdditions adds the unseen effects that meet a need, if it was met without them. A caller who
// waited for a need to be met at all has been told nothing that is untrue. But a person who was asked before it was met has not seen its price.
func (o *objection) addAdditions(t rulebook, s *step, bases []*claim, need *slot) {
	var added []*claim
	wasMet, handed := false, 0
	for _, c := range bases {
		switch {
		case !c.overlaps(need):
		case t.hasSeen(o.view, s, c):
			wasMet = true
		case !slices.Contains(o.shown, c.at):
			added = append(added, c)
			handed += count(s.hasLink(linkRelies, c.at))
		}
	}
	// A saved view does not say what its attempt was handed, so one of those may be all that the caller knows of.
	wasMet = wasMet || handed > 0 && handed < len(added)
	if len(o.claims) == 0 && s.turns.State().GetResumed() != nil {
		wasMet = true
	}
	for i := 0; wasMet && i < len(added) && len(o.claims) < limits.MaxRefusalClaims; i++ {
		o.claims, o.shown = append(o.claims, added[i]), append(o.shown, added[i].at)
	}
}

// hasSeen reports whether a view includes an effect, or one that it amends without a change.
func (t rulebook) hasSeen(v view, s *step, c *claim) bool {
	if c.last < v.position || slices.Contains(v.known, c.at) || s.hasLink(linkRelies, c.at) && v.position >= s.began {
		return true
	}
	if v.knowsWorkOf(t.attemptOf(c.at), s, c.stepName == s.name) || t.effectsAfter(c.commitSeq-1, 1)[0] < v.position {
		return true
	}
	at := t.graph.amendedBy(c.at)
	return at != 0 && !t.claimAt(at).flags.has(flagChanged) && t.hasSeen(v, s, t.claimAt(at))
}

// repriced is nil unless a claim was priced on other needs than it has now.
func repriced(r *v1.ClaimRequest, needs []*claim) *objection {
	same := func(p *v1.Priced, c *claim) bool { return p.Token == c.tokenText() && p.Amount == c.amount }
	if len(r.PricedOn) == 0 || slices.EqualFunc(r.PricedOn, needs, same) {
		return nil
	}
	return &objection{kind: priceStale, claims: needs}
}

// news returns the first effects that a briefing must say have gone: those that the step counts on and that
// have ended, since a retry's model may remember them, and any that were changed since a view.
func (t rulebook) news(s *step, v view) []*claim {
	if t.changeLog == nil {
		return nil
	}
	var o objection // Its view shows nothing.
	noticed := t.notice(s).changes
	for _, ch := range noticed {
		if ch.by == wire.Change_CHANGE_BY_PROVIDER {
			o.addIfUnseen(t, s, ch, nil)
		}
	}
	o.view = v
	for _, changes := range [...][]*change{since(noticed, v.position), since(t.changeLog.all, v.position)} {
		for i := 0; i < len(changes) && len(o.claims) < limits.MaxRefusalClaims; i++ {
			o.addIfUnseen(t, s, changes[i], nil)
		}
	}
	return o.claims
}

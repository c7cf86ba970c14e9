package ledger

import (
	"cmp"
	"slices"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/ledger/history"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/wire"
)

// A changeLog lists each time that an effect was cancelled, replaced, swapped, amended or ended.
// The rules of order.go and view.go ask it what has happened since a position in the history, so
// they need not look at the task's claims. Most tasks have none.
type changeLog struct {
	all     []*change // In the order of the history, as are all the lists.
	byTopic byTopic
	byStep  map[offset][]*change // The cancellations, by the order of the step that made them.
	bySlot  slotIndex            // Its entries name changes, not claims.
	latest  map[offset]*change   // By claim.
	// The latest change to any part of an effect, by its original part.
	latestOfEffect map[offset]*change
	// Those that one step made to another's effect and that may still hold, by the order of their steps. See overtaken.
	overtaking []*change
	stored     int // How many of all have records of their own.
}

// byTopic has each change under its own topic, and under that of its whole kind.
type byTopic map[topic][]*change

// A change is what a noted fact says of an effect.
type change struct {
	at       offset // The fact.
	claim    offset
	topic    topic
	from, to int64 // The span of the claim's slot.
	by       wire.Change
	amends   bool
	attempt  offset // This and the next two are set only if a step made the change.
	order    offset // That step's, at the time.
	ownWork  bool   // The effect was that step's own.

	previous *change // To any part of the same effect. It is not stored.
}

func (ch *change) code(c *codec) {
	history.Number(c, &ch.claim)
	c.Word64(&ch.topic.kind)
	c.Word64(&ch.topic.subject)
	by := uint8(ch.by)
	c.Byte(&by)
	ch.by = wire.Change(by)
	history.Number(c, &ch.attempt)
	history.Number(c, &ch.order)
	c.Bool(&ch.ownWork)
	c.Bool(&ch.amends)
	c.Int(&ch.from)
	c.Int(&ch.to)
}

// The second release's SDKs keep the calls of observe-only mode at this provider, and report each declined
// one as ended. Those are no effects, and the attempt must be able to go on.
const shadowProvider = "observe-only"

// noteChange follows each moved fact, and notes the move if it has changed an effect.
func (x *call) noteChange(c *claim, was *status, f *fact) {
	stood := was.state == committed || was.state == found
	by, attempt := wire.Change_CHANGE_BY_STEP, c.cancelledBy
	switch {
	case x.closure != nil || c.provider == shadowProvider:
		return
	case c.state == compensated && was.state == compensated && was.cancelledBy == 0 && c.cancelledBy != 0:
		// A step has taken over an effect that had ended.
	case !stood:
		return
	case c.state == amended && c.flags.has(flagChanged):
		attempt = f.attempt
	case c.state == cancelling && c.cancelledBy != 0:
	case c.state == compensated && f.manual && f.cause == causeFinding+cause(v1.Outcome_OUTCOME_CANCELLED):
		by, attempt = wire.Change_CHANGE_BY_PERSON, 0
	case c.state == cancelling, c.state == compensated, (c.flags &^ was.flags).has(flagDisputed), (c.flags &^ was.flags).has(flagPartFailed) && was.commitSeq != 0:
		by, attempt = wire.Change_CHANGE_BY_PROVIDER, 0
	default:
		return
	}
	x.note(attempt, c.at, &wire.Note{Change: by})
}

func (t folder) foldChange(f *fact, by wire.Change) {
	c := t.claimAt(f.claim)
	ch := &change{at: f.at, claim: c.at, topic: topicOf(new(c.heldSlot())), by: by, attempt: f.attempt}
	ch.from, ch.to, ch.amends = c.from, c.to, c.state == amended
	if f.attempt != 0 {
		s := t.stepOf(f.attempt)
		ch.order, ch.ownWork = s.order(), s.name == c.stepName
	}
	t.addChange(ch)
}

func (t folder) addChange(ch *change) {
	if t.changeLog == nil {
		t.changeLog = &changeLog{
			byTopic: byTopic{}, byStep: map[offset][]*change{},
			latest: map[offset]*change{}, latestOfEffect: map[offset]*change{},
		}
	}
	log := t.changeLog
	log.all = append(log.all, ch)
	log.byTopic.add(ch)
	log.dropOvertaking(log.latest[ch.claim])
	if ch.by == wire.Change_CHANGE_BY_STEP && !ch.ownWork {
		i, _ := slices.BinarySearchFunc(log.overtaking, ch, byOrder)
		log.overtaking = slices.Insert(log.overtaking, i, ch)
	}
	if ch.attempt != 0 && !ch.amends {
		log.byStep[ch.order] = append(log.byStep[ch.order], ch)
	}
	for _, e := range ch.topic.indexEntries(&slot{from: ch.from, to: ch.to}, ch.at, make([]slotEntry, 0, 2)) {
		log.bySlot.add(e)
	}
	original := t.graph.original(ch.claim)
	ch.previous = log.latestOfEffect[original]
	log.latest[ch.claim], log.latestOfEffect[original] = ch, ch
}

func byOrder(a, b *change) int { return cmp.Or(cmp.Compare(a.order, b.order), cmp.Compare(a.at, b.at)) }

// dropOvertaking is for a change that has come to nothing, or been followed by another. It does nothing with nil.
func (log *changeLog) dropOvertaking(ch *change) {
	if ch == nil {
		return
	}
	if i, there := slices.BinarySearchFunc(log.overtaking, ch, byOrder); there {
		log.overtaking = slices.Delete(log.overtaking, i, i+1)
	}
}

func (lists byTopic) add(ch *change) {
	for _, key := range [...]topic{ch.topic, {ch.topic.kind, allSubjects}} {
		lists[key] = append(lists[key], ch)
	}
}

// since returns the changes of a list from a position on.
func since(changes []*change, position offset) []*change {
	first, _ := slices.BinarySearchFunc(changes, position, func(ch *change, at offset) int { return cmp.Compare(ch.at, at) })
	return changes[first:]
}

// about returns the lists that hold the changes to a slot's kind and subject. As in an overlap, an
// empty subject matches any.
func (lists byTopic) about(s *slot) [2][]*change {
	wanted := topicOf(s)
	if s.subject == "" {
		return [2][]*change{lists[topic{wanted.kind, allSubjects}]}
	}
	return [2][]*change{lists[wanted], lists[topic{wanted.kind, noSubject}]}
}

// changesAround returns the changes from a position on that may be to effects which overlap a slot, in the
// order of about. A calendar has many of one topic, so it goes by their spans if that finds fewer.
func (t rulebook) changesAround(s *slot, position offset) [2][]*change {
	lists := t.changeLog.byTopic.about(s)
	lists[0], lists[1] = since(lists[0], position), since(lists[1], position)
	var near [2][]*change
	left := len(lists[0]) + len(lists[1])
	for first := range t.searches(s) {
		for at := range t.changeLog.bySlot.reaching(first, s.from, s.to) {
			t.env.visits++
			left--
			if left < 0 {
				return lists
			}
			if ch := since(t.changeLog.all, at)[0]; at >= position {
				i := count(s.subject != "" && ch.topic.subject == noSubject)
				near[i] = append(near[i], ch)
			}
		}
	}
	return [2][]*change{inOrder(near[0]), inOrder(near[1])}
}

// inOrder sorts changes in place, and returns each once.
func inOrder(changes []*change) []*change {
	slices.SortFunc(changes, func(a, b *change) int { return cmp.Compare(a.at, b.at) })
	return slices.Compact(changes)
}

// changedEffect returns the claim of a change. It is nil if the change has come to nothing, as a refused
// cancellation has, or if the claim has been changed again.
func (t *taskState) changedEffect(ch *change) *claim {
	if t.changeLog.latest[ch.claim] != ch {
		return nil
	}
	// An amendment takes a dispute over from its base, and that is still news to those who count on the base.
	if c := t.claimAt(ch.claim); !c.unchanged() || c.state == amended && ch.by == wire.Change_CHANGE_BY_PROVIDER {
		return c
	}
	return nil
}

// unchanged reports whether an effect is as it was made.
func (c *claim) unchanged() bool {
	return (c.stands() || c.state == amended && !c.flags.has(flagChanged)) && !c.flags.has(flagDisputed|flagPartFailed) && !c.halfCancelled()
}

// lastChangeOf is nil if the claim has never been changed.
func (t *taskState) lastChangeOf(c *claim) *change {
	if t.changeLog == nil {
		return nil
	}
	return t.changeLog.latest[c.at]
}

// cancelledBy returns the effects that a step has cancelled, replaced or swapped since it first
// began or was reopened, oldest first. It leaves out those of the attempt except, unless that is 0.
func (t rulebook) cancelledBy(s *step, limit int, except offset) (cancelled []*claim) {
	if t.changeLog == nil {
		return nil
	}
	for _, ch := range t.changeLog.byStep[s.order()] {
		if len(cancelled) == limit {
			break
		}
		c := t.changedEffect(ch)
		if c != nil && (c.state == cancelling || c.state == compensated) && (except == 0 || c.cancelledBy != except) {
			cancelled = append(cancelled, c)
		}
	}
	return cancelled
}

// writeChanges gives each new change a record, so that the history before the summary need not be read.
func (x *spiller) writeChanges() {
	log := x.changeLog
	if log == nil {
		return
	}
	for _, ch := range log.all[log.stored:] {
		x.put(x.key.NumberedKey(taskstore.FamilyChange, uint64(ch.at)), ch.code)
	}
	log.stored = len(log.all)
}

func (t archivist) loadChanges() {
	taskstore.ScanFamily(t.env.Store, t.key, taskstore.FamilyChange, func(key []byte, c *codec) {
		ch := &change{at: offset(taskstore.KeyNumber(key))}
		ch.code(c)
		t.addChange(ch)
		t.changeLog.stored++
	})
}

// weight is roughly its bytes of memory. It is safe on nil.
func (log *changeLog) weight() int {
	if log == nil {
		return 0
	}
	return 300 * len(log.all)
}

package storage

// A summary repeats all that the log knows but the entries' data: which groups exist, their hard
// states, and every entry's index and term. So when damage takes whole frames or a whole segment,
// the next summary tells exactly which entries are missing, and that no vote is forgotten.
//
// summaryEvery spaces summaries, as a multiple of their own size. A larger value would save a few
// bytes in a hundred, and leave more of the log's end without one.
const summaryEvery = 32

type summaries struct {
	due      bool  // The staged frame must have one.
	dueAt    int64 // So must the first that reaches this offset of the active segment.
	exposed  bool  // One bad sector could take a change along with every summary of it.
	appended bool  // A frame was sealed since the last call of Reinforce.
	filled   bool  // The staged frame is the work of Reinforce.
}

// summarizeIfDue ends the staged frame.
func (l *Log) summarizeIfDue() {
	s := &l.summaries
	s.exposed = !s.filled || len(l.touched) > 0
	s.appended, s.filled = true, false
	start := int64(l.next().offset)
	if !s.due && start < s.dueAt {
		return
	}
	l.stageSummary()
	end := int64(l.next().offset)
	s.due, s.dueAt = false, end+max(summaryEvery*(end-start), pageFor(l.options.SegmentSize))
}

func (l *Log) stageSummary() {
	l.stage(recordSummary, uint64(l.segments[0].number))
	for _, id := range l.usedGroups() {
		g := l.groups[id]
		l.stage(recordShape, uint64(id), g.base.Index, g.base.Term, g.lastIndex(), uint64(len(g.terms)))
		for _, p := range g.terms {
			l.stage(p.Index, p.Term)
		}
		g.stageHardState()
	}
	for _, s := range l.segments {
		if s.damaged {
			l.stage(recordDamaged, uint64(s.number), uint64(s.mayBeTornAt))
		}
	}
}

// Reinforce protects the end of a log that has been quiet since the last call, by asking for a
// Write with a summary on a new page. Until then, a bad last frame can be taken for a torn one.
func (l *Log) Reinforce() {
	l.mu.Lock()
	defer l.mu.Unlock()
	s := &l.summaries
	quiet := !s.appended && !l.mustSync && l.out == nil
	s.appended = false
	if !quiet || !s.exposed {
		return
	}
	page := pageFor(l.options.SegmentSize)
	filler := zeros[:page-int64(l.next().offset)%page]
	l.stage(recordFiller, 0)
	l.frame = appendBytes(l.frame, filler)
	l.outline.skipLast(logBlock(l.frame).body(), len(filler))
	s.due, s.filled, l.mustSync = true, true, true
}

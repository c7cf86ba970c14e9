package tasks

// A new leader must hear of every live task once, before anyone else is given that task. Folding them all
// first would keep clients waiting. So only the tasks that are not small come first. A small or shelved one is
// introduced when it is first asked for, or else when a walk over the cache reaches it.
type takeover struct {
	count uint32 // of those that have begun
	meet  func(*Entry)
	// The last slots that the two walks have looked at.
	bigWalk, smallWalk slotID
}

// BeginTakeover has meet called for each small live task, from within the call that first returns it.
// No task may change until NextBig is done.
func (c *Cache) BeginTakeover(meet func(*Entry)) {
	c.takeover = takeover{count: c.takeover.count + 1, meet: meet}
}

// EndTakeover stops the calls of meet.
func (c *Cache) EndTakeover() { c.takeover.meet = nil }

func (c *Cache) introduce(s *slot) {
	s.takeover = c.takeover.count
	if s.live && c.takeover.meet != nil {
		c.takeover.meet(s.entry)
	}
}

// NextBig looks a little further for a live task that is not small, and may find none yet.
func (c *Cache) NextBig() (big *Entry, done bool) {
	s, done := c.walk(&c.takeover.bigWalk, func(s *slot) bool { return !s.small && !s.shelved() })
	if s == nil {
		return nil, done
	}
	s.takeover = c.takeover.count
	if !s.live {
		return nil, false
	}
	return s.entry, false
}

// IntroduceNext looks a little further for a small live task that nobody has asked for.
func (c *Cache) IntroduceNext() (done bool) {
	s, done := c.walk(&c.takeover.smallWalk, func(s *slot) bool { return s.live })
	if s != nil {
		c.folded(s).Task.Rest()
	}
	return done
}

// walk goes on to the next wanted slot that the leader has not met, for at most a page.
func (c *Cache) walk(at *slotID, wanted func(*slot) bool) (found *slot, done bool) {
	for range slotsPerPage {
		if *at == c.last {
			return nil, true
		}
		*at++
		if s := c.slot(*at); !s.free() && s.takeover != c.takeover.count && wanted(s) {
			return s, false
		}
	}
	return nil, false
}

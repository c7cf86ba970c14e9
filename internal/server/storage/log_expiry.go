package storage

// expiry gets rid of segments ahead of the retention, because they hold what must be erased or
// because they are damaged. Nothing of it is durable but which segments are damaged.
type expiry struct {
	eraseThrough  uint32 // Up to this segment, files are removed and never recycled.
	expireThrough uint32 // Up to this segment, the retention does not apply.
	removeFile    bool   // The next Write is to remove a file.
	unwantedFiles int    // How many waited for removal after the last Write.
}

// EndSegment makes the next Write the last of its segment, whose number it returns. No file that
// holds anything staged so far is recycled afterwards.
func (l *Log) EndSegment() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expiry.eraseThrough, l.mustSync = l.active().number, true
	return l.active().number
}

// Expire lets Compact drop the segments up to one that EndSegment or DamagedThrough returned. A
// peer that still lacks their entries will need a snapshot.
func (l *Log) Expire(through uint32) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.expiry.expireThrough = max(l.expiry.expireThrough, through)
}

// Erased reports whether no file holds any of what was staged before EndSegment returned through.
func (l *Log) Erased(through uint32) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	filesLeft := len(l.dropped) > 0 && l.dropped[0].number <= through ||
		l.out != nil && len(l.out.dropped) > 0 || l.expiry.unwantedFiles > 0
	return l.segments[0].number > through && !filesLeft
}

// Tidy asks for a Write if ended segments wait for one, and has it remove one file. The caller
// paces the removals by how often it calls.
func (l *Log) Tidy() {
	l.mu.Lock()
	defer l.mu.Unlock()
	e := &l.expiry
	successorIsUnwritten := e.eraseThrough > 0 && l.written.segment <= e.eraseThrough
	dropIsUnwritten := len(l.dropped) > 0 && l.dropped[0].number <= e.eraseThrough
	if successorIsUnwritten || dropIsUnwritten || e.unwantedFiles > 0 {
		e.removeFile, l.mustSync = true, true
	}
}

// Damage describes the damage that Open found and that no earlier Open or scrub had.
func (l *Log) Damage() []error { return l.damage }

// DamagedThrough returns the number of the newest damaged segment, or 0 if there is none.
func (l *Log) DamagedThrough() uint32 {
	l.mu.Lock()
	defer l.mu.Unlock()
	var number uint32
	for _, s := range l.segments {
		if s.damaged {
			number = s.number
		}
	}
	return number
}

// condemn marks a segment as damaged. Its file may lie on bad sectors, so it is not recycled.
func (l *Log) condemn(s *segment) {
	s.damaged = true
	l.expiry.eraseThrough = max(l.expiry.eraseThrough, s.number)
}

package snapshot

import "time"

// A pull races its group's writes, since the log that it pins is bounded. One that loses begins again. If it was
// the faster of the two, it lacked only room. The next pull is then allowed half of those writes, and
// the group's new tasks wait whenever they are ahead of it. So a rebuild of any size ends, and a link that
// could never carry the group's writes holds none of them up.
const (
	leastAllowance = 16 << 20
	// This part of an allowance may be used at once.
	headStart = 8
	// A loss counts for a view that is opened this soon.
	lossCountsFor = time.Minute
	// Writes do not wait for a follower that has taken no page for this long.
	stalledAfter = 2 * time.Second
)

type race struct {
	pinnedBytes        int64 // of entries, since the view was opened
	logged, sent, left int64 // bytes of entries and of pages, since the first page
	pageAt             time.Duration

	lost      bool
	lostAt    time.Duration
	allowance int64 // for logged, or 0 for any number
}

func (r *race) noteView(now time.Duration) {
	if now-r.lostAt > lossCountsFor {
		*r = race{}
	}
	r.pinnedBytes, r.sent = 0, 0
}

func (r *race) notePage(now time.Duration, bytes, left int64) {
	if r.sent == 0 {
		r.logged = 0
	}
	r.sent, r.left, r.pageAt = r.sent+bytes, left, now
}

func (r *race) keepsUp() bool { return r.sent > 0 && r.sent >= r.logged }

func (r *race) lose(now time.Duration) {
	if r.keepsUp() {
		r.allowance = max(r.logged/2, leastAllowance)
	}
	r.lost, r.lostAt, r.sent = true, now, 0
}

// Logged notes an entry's bytes.
func (s *Sender) Logged(bytes int) {
	s.race.pinnedBytes += int64(bytes)
	s.race.logged += int64(bytes)
}

// PinnedBytes is how much the group has logged since its last view was opened.
func (s *Sender) PinnedBytes() int64 { return s.race.pinnedBytes }

// Unpin is for a log that has no more room. The followers are offered a new view.
func (s *Sender) Unpin() {
	s.Close()
	s.pulledBy = nil
	s.race.lose(s.host.Now())
}

// Outpaced reports that the group's new tasks must wait, or the pull would run out of room again.
func (s *Sender) Outpaced() bool {
	r := &s.race
	if r.allowance == 0 || r.left == 0 || !r.keepsUp() || s.host.Now()-r.pageAt > stalledAfter {
		return false
	}
	done := float64(r.sent) / float64(r.sent+r.left)
	return r.logged > r.allowance/headStart+int64(done*float64(r.allowance))
}

package storage

import (
	"slices"
	"time"
)

// An erasurePass takes all that was deleted before it out of the state's files, but for what a detached groupView keeps.
type erasurePass struct {
	hasFormat3 bool     // If so, the debt of the tables has what format 2 left.
	tables     KeyRange // Its Lo is nil if they hold nothing to erase.
	snapshots  []any    // One that is opened later shows the deletions, and so keeps nothing that they hide.
	spared     []uint32 // Spaces whose files stay. A record whose pointer was lost to damage may be the last copy.
}

const leastPassPause = time.Second

func (s *State) beginPass() erasurePass {
	h := s.files
	p := erasurePass{hasFormat3: h.enabled.Load(), spared: s.spacesWithHoles()}
	h.changing.Lock()
	p.tables = h.tables.begin()
	h.changing.Unlock()
	if !p.hasFormat3 {
		p.tables = allKeys
	}
	for snapshot := range h.snapshots.Range {
		p.snapshots = append(p.snapshots, snapshot)
	}
	return p
}

// eraseInPasses needs only one, unless a view is detached. Then it keeps up with the other groups' deletions until that is closed.
func (s *State) eraseInPasses(r erasureRound, p erasurePass) error {
	h := s.files
	if err := h.outwait(r, p.snapshots); err != nil {
		return err
	}
	h.viewing.Lock()
	pulled := h.detachedViews()
	h.viewing.Unlock()
	isPulled := func() bool { return slices.ContainsFunc(pulled, (*groupView).isOpen) }
	for isLast := len(pulled) == 0; ; p = s.beginPass() {
		if err := h.runPass(r, p); err != nil || isLast {
			return err
		}
		next := time.Now().Add(max(r.patience, leastPassPause))
		if err := r.waitWhile(func() bool { return isPulled() && time.Now().Before(next) }); err != nil {
			return err
		}
		isLast = !isPulled()
	}
}

func (h *histories) runPass(r erasureRound, p erasurePass) error {
	files := slices.DeleteFunc(h.allFiles(), func(f historyFile) bool { return f.dead == 0 || slices.Contains(p.spared, f.space) })
	r.progress.begin(sizeOfFiles(files) + h.bytesIn(p.tables))
	// The files come before any more views are detached, or one pull after another would keep a group's for ever.
	if err := h.rewriteAll(files, r.progress); err != nil {
		return err
	}
	if err := h.outwait(r, p.snapshots); err != nil || p.tables.Lo == nil {
		return err
	}
	if err := r.eraseTables(p.tables); err != nil || !p.hasFormat3 {
		return err
	}
	return h.change(func(c *historyChange) error { h.tables.finish(c.batch); return nil })
}

// outwait returns once some snapshots are closed. It detaches the views that outlast the round's patience.
func (h *histories) outwait(r erasureRound, snapshots []any) error {
	isOpen := func(s any) bool { _, open := h.snapshots.Load(s); return open }
	late := time.Now().Add(r.patience)
	if err := r.waitWhile(func() bool { return slices.ContainsFunc(snapshots, isOpen) && time.Now().Before(late) }); err != nil {
		return err
	}
	for _, s := range snapshots {
		if v, isView := h.views.Load(s); isView {
			if err := v.(*groupView).detach(r); err != nil {
				return err
			}
		}
	}
	return r.waitWhile(func() bool { return slices.ContainsFunc(snapshots, isOpen) })
}

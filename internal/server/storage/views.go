package storage

import (
	"bytes"
	"slices"
	"sync"
)

// A groupView is what a follower pulls. It begins as a snapshot of the whole store, which keeps every group's deleted records.
// A round of erasure that can wait no longer detaches it: the group's keys are copied to a space of their own, the snapshot
// is closed, and the group's history files stay as they are. The pull goes on, and holds up the erasure of that group alone.
type groupView struct {
	state    *State
	space    uint32
	snapshot historySnapshot // Closed once the view is detached.
	detached bool            // Written under both mu and histories.viewing.

	mu     sync.RWMutex
	copy   *uint32 // The space whose keys are the view's, with their prefixes. Open removes what a crash leaves of it.
	closed bool
}

// detachBytes are copied at a time.
const detachBytes = 256 << 10

// detachable returns a snapshot that shows only one space of another, and closes that.
func (s *State) detachable(snapshot historySnapshot, space uint32) historySnapshot {
	v := &groupView{state: s, space: space, snapshot: snapshot}
	s.files.views.Store(snapshot.raw, v)
	return historySnapshot{historyReader{v, s.files}, v.close}
}

func (v *groupView) Get(key []byte) ([]byte, error) {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.detached {
		return v.state.kv.Get(spaceKey(*v.copy, key))
	}
	return v.snapshot.raw.Get(key)
}

func (v *groupView) Scan(lo, hi []byte, backward bool, visit func(key, value []byte) bool) error {
	v.mu.RLock()
	defer v.mu.RUnlock()
	if v.detached {
		return scanSpace(v.state.kv, *v.copy, lo, hi, backward, visit)
	}
	return v.snapshot.raw.Scan(lo, hi, backward, visit)
}

func (v *groupView) detach(r erasureRound) error {
	h := v.state.files
	work := h.pacer.erasureStints()
	catalog := KeyRange{appendKey(nil, filePrefix, v.space, nil), appendKey(nil, filePrefix, v.space+1, nil)}
	for _, keys := range []KeyRange{catalog, storedRange(v.space, KeyRange{})} {
		for ; keys.Lo != nil; work.restIfDue() {
			err := r.ctx.Err()
			if err == nil {
				keys.Lo, err = v.copySome(keys)
			}
			if err != nil {
				return err
			}
		}
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	h.viewing.Lock()
	v.detached = !v.closed
	h.viewing.Unlock()
	return v.snapshot.Close()
}

// copySome returns the key at which to go on, or nil.
func (v *groupView) copySome(keys KeyRange) (next []byte, err error) {
	v.mu.Lock()
	defer v.mu.Unlock()
	if v.closed || v.detached {
		return nil, nil
	}
	if v.copy == nil {
		v.copy = new(v.state.newSpace())
	}
	b, size := v.state.kv.NewBatch(), 0
	if err := v.snapshot.raw.Scan(keys.Lo, keys.Hi, false, func(key, value []byte) bool {
		if size >= detachBytes {
			next = bytes.Clone(key)
			return false
		}
		b.Put(spaceKey(*v.copy, key), value)
		size += len(key) + len(value)
		return true
	}); err != nil {
		return nil, err
	}
	return next, b.Commit()
}

func (v *groupView) close() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	defer v.state.files.views.Delete(v.snapshot.raw)
	v.closed = true
	if err := v.snapshot.Close(); err != nil || v.copy == nil || v.state.files.reclaimer.ctx.Err() != nil {
		return err
	}
	return v.state.clear(*v.copy)
}

func (v *groupView) isOpen() bool {
	_, open := v.state.files.views.Load(v.snapshot.raw)
	return open
}

// detachedViews needs viewing to be held.
func (h *histories) detachedViews() (views []*groupView) {
	for _, v := range h.views.Range {
		views = append(views, v.(*groupView))
	}
	return slices.DeleteFunc(views, func(v *groupView) bool { return !v.detached })
}

package upkeep

import (
	"time"

	"intentledger/internal/server/storage"
)

// What is under damaged/ may be the last good copy of a record, so it stays until every replica of
// the node is whole again. It may also hold payloads that have since been erased, so then it goes.
const (
	keepOriginalsFor = 10 * time.Second
	// An operator who has just given up a partition's data may still want to look at it.
	keepSetAsideFor = 10 * time.Minute
	checkKeptEvery  = time.Second
)

type kept struct {
	deleted  bool
	checkAt  time.Duration
	wholeFor time.Duration
}

// KeptFiles says what is under damaged/.
func (u *Upkeep) KeptFiles() storage.Kept {
	if u.kept.deleted {
		return storage.Kept{}
	}
	return u.Disk.Kept()
}

func (u *Upkeep) tickKept() {
	k, files := &u.kept, u.KeptFiles()
	if files == (storage.Kept{}) || u.now < k.checkAt {
		return
	}
	k.checkAt, k.wholeFor = u.now+checkKeptEvery, k.wholeFor+checkKeptEvery
	if !u.Whole() || u.Disk.State.Holes() > 0 {
		k.wholeFor = 0
	}
	if k.wholeFor > keepSetAsideFor || k.wholeFor > keepOriginalsFor && !files.SetAside {
		k.deleted = true
		u.Disk.Work(u.Disk.DeleteKept, func() { u.Log.Info("all replicas here are whole again, so damaged/ has been emptied") })
	}
}

package backup

import (
	"context"
	"time"
)

// After its first reading of the folder, a backup that follows rests for this many times as long as it reads.
const restPerCheck = 9

// recheck reads every byte of the backup. It merges meanwhile, since a large folder takes long.
func (f *Folder) recheck(ctx context.Context) error {
	for i := range f.Manifest().Partitions {
		if err := f.checkPartition(ctx, i); err != nil {
			return err
		}
		if err := f.mergeDue(ctx); err != nil {
			return err
		}
	}
	return nil
}

// checkPartition must not run beside a merge or an erasure, which remove files.
func (f *Folder) checkPartition(ctx context.Context, i int) error {
	return f.check(ctx, f.Manifest().Partitions[i:i+1], &Progress{})
}

// A patrol reads a folder over and over, a partition at a time.
type patrol struct {
	*Folder
	next      int
	lookedAt  time.Time
	restUntil time.Time
}

// step finds any file that is missing or of a wrong size, and reads the next partition if it has rested.
func (p *patrol) step(ctx context.Context) error {
	if time.Since(p.lookedAt) < p.store.patrolEvery() {
		return nil
	}
	p.lookedAt = time.Now()
	files := p.Manifest().Files // Before the listing, which may miss the files that are added meanwhile.
	sizes, err := p.store.list()
	if err != nil {
		return err
	}
	p.noteOtherRuns(sizes)
	for _, listed := range files {
		size, found := sizes[listed.Name]
		if !found {
			return p.store.missing(listed)
		}
		if err := checkSize(listed, size); err != nil {
			return err
		}
	}
	began := time.Now()
	if began.Before(p.restUntil) {
		return nil
	}
	err = p.checkPartition(ctx, p.next)
	p.next, p.restUntil = (p.next+1)%len(p.Manifest().Partitions), time.Now().Add(restPerCheck*time.Since(began))
	return err
}

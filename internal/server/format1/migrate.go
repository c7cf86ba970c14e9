package format1

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"time"

	"intentledger/internal/server/ledger/naming"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
)

const (
	batchBytes  = 1 << 20
	reportEvery = 5 * time.Second
)

// Migrate brings a folder of format 1 to format 2, and does nothing to any other. The node must not
// start until it has returned nil. After a crash, or after ErrDamaged and a new Open, call it again.
//
// It takes one group at a time: it copies the tasks to their new keys, and then deletes the old
// ones in one write. So a group that still has old keys has all of them, and is simply copied again.
func Migrate(disk *storage.Disk, log *slog.Logger) error {
	if !disk.HasFormat1() {
		return nil
	}
	if err := migrateState(disk.State, log); err != nil {
		return fmt.Errorf("migrate from format 1: %w", err)
	}
	return disk.ForgetFormat1()
}

func migrateState(state *storage.State, log *slog.Logger) error {
	groups := state.Groups()
	p := &progress{log: log, groups: len(groups), began: time.Now()}
	p.report("migrating the data folder from format 1; the node starts when that is done")
	for _, id := range groups {
		group := state.Group(id)
		m := &groupMigration{group: group, batch: group.NewBatch(), progress: p}
		if err := storage.CatchDamage(m.run); err != nil {
			return fmt.Errorf("group %d: %w", id, err)
		}
		p.groupsDone++
	}
	p.report("migrated the data folder to format 2")
	return nil
}

type progress struct {
	log                *slog.Logger
	began, reportedAt  time.Time
	groups, groupsDone int
	bytes              int64
}

func (p *progress) report(message string) {
	p.reportedAt = time.Now()
	p.log.Info(message, "groups_done", p.groupsDone, "groups", p.groups, "copied_mb", p.bytes/1e6,
		"elapsed", time.Since(p.began).Round(time.Millisecond))
}

func (p *progress) add(bytes int) {
	p.bytes += int64(bytes)
	if time.Since(p.reportedAt) >= reportEvery {
		p.report("still migrating")
	}
}

type groupMigration struct {
	group    *storage.GroupState
	batch    *storage.Batch
	progress *progress
}

func (m *groupMigration) run() error {
	bigTasks, err := m.copyHistories()
	if err != nil {
		return err
	}
	for _, task := range bigTasks {
		if err := m.copyArchive(task); err != nil {
			return err
		}
	}
	if err := m.write(); err != nil {
		return err
	}
	copiesAreSound := m.group.Whole(newKeys)
	loss, err := m.carryHolesOver()
	if err != nil {
		return err
	}
	// A crash loses only the latest writes, so this one cannot last without the copies.
	m.batch.Purge(oldKeys)
	if err := m.write(); err != nil || len(loss) == 0 || !copiesAreSound {
		return err
	}
	return m.group.NoteHoles(loss.encode())
}

// carryHolesOver keeps a lost task from passing for one that never was. Peers mend the new holes.
func (m *groupMigration) carryHolesOver() (loss Loss, _ error) {
	for _, hole := range m.group.Holes() {
		if !hole.Overlaps(oldKeys) {
			continue
		}
		loss = append(loss, hole.Intersect(oldKeys))
		if err := m.group.MarkHole(rewrittenRange(loss[len(loss)-1])); err != nil {
			return nil, err
		}
	}
	return loss, nil
}

// copyHistories returns the tasks that have other records as well. It leaves out the chunks that follow a
// tombstone. Format 1 deleted those some at a time, and nothing would delete them on a follower now.
func (m *groupMigration) copyHistories() (bigTasks [][]byte, err error) {
	var lastBig, lastShrunk []byte
	err = m.visit(oldKeys, func(key oldKey, value []byte) {
		switch {
		case bytes.Equal(key.task, lastShrunk) && key.family == familyChunk:
			m.batch.Delete(key.rewritten()) // An earlier run may have copied it.
		case key.family == familyChunk:
			m.batch.Put(key.rewritten(), value)
			if taskstore.IsTombstone(value) {
				lastShrunk = bytes.Clone(key.task)
			}
		case !bytes.Equal(key.task, lastBig):
			lastBig = bytes.Clone(key.task)
			bigTasks = append(bigTasks, lastBig)
		}
	})
	return bigTasks, err
}

// copyArchive leaves out a summary and archive that no longer hold. The ledger then reads the whole history.
func (m *groupMigration) copyArchive(task []byte) error {
	holds, err := m.archiveHolds(task)
	if err != nil {
		return err
	}
	carry := func(key oldKey, value []byte) {
		if holds {
			m.batch.Put(key.rewritten(), value)
		} else {
			m.batch.Delete(key.rewritten()) // An earlier run, before some damage, may have copied it.
		}
	}
	if err := m.visit(families(task, 0, familyChunk), carry); err != nil {
		return err
	}
	return m.visit(families(task, familyChunk+1, 0xff), carry)
}

// archiveHolds is false if format 2 spells any of the task's intents differently. An archive finds
// slots by hashes of their names, so it would miss the old effect, and the slot would be granted again.
func (m *groupMigration) archiveHolds(prefix []byte) (bool, error) {
	if !m.group.Whole(families(prefix, 0, 0xff)) {
		return false, nil
	}
	t := newTask()
	var malformed error
	err := m.visit(families(prefix, familyChunk, familyChunk+1), func(_ oldKey, chunk []byte) {
		if malformed == nil && !t.shrunk { // Chunks that follow a tombstone are dead.
			malformed = t.fold(chunk)
		}
	})
	if err := cmp.Or(err, malformed); err != nil {
		return false, fmt.Errorf("the history under key %q: %w", prefix, err)
	}
	for _, c := range t.claims {
		if naming.Normalize(c.slot.kind) != c.slot.kind || naming.Normalize(c.slot.subject) != c.slot.subject {
			return false, nil
		}
	}
	return !t.shrunk, nil
}

// visit passes on the records of a range that lie in no hole. It writes the batch whenever that is full.
func (m *groupMigration) visit(keys storage.KeyRange, each func(key oldKey, value []byte)) error {
	for _, hole := range m.group.Holes() {
		if !hole.Overlaps(keys) {
			continue
		}
		hole = hole.Intersect(keys)
		if err := m.visitWhole(storage.KeyRange{Lo: keys.Lo, Hi: hole.Lo}, each); err != nil {
			return err
		}
		keys.Lo = hole.Hi
	}
	return m.visitWhole(keys, each)
}

func (m *groupMigration) visitWhole(keys storage.KeyRange, each func(key oldKey, value []byte)) (err error) {
	for !keys.Empty() {
		resumeAt := keys.Hi
		m.group.Scan(keys.Lo, keys.Hi, func(key, value []byte) bool {
			if m.batch.Size() >= batchBytes {
				resumeAt = bytes.Clone(key)
				return false
			}
			parsed, ok := parseOldKey(key)
			if !ok {
				err = fmt.Errorf("key %q is not a task's", key)
				return false
			}
			each(parsed, value)
			return true
		})
		if err == nil && m.batch.Size() >= batchBytes {
			err = m.write()
		}
		if err != nil {
			return err
		}
		keys.Lo = resumeAt
	}
	return nil
}

func (m *groupMigration) write() error {
	full := m.batch
	m.batch = m.group.NewBatch()
	m.progress.add(full.Size())
	return m.group.Write(full, m.group.Mark())
}

package format1_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/format1"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/storage/memdisk"
)

const firstChunk = "h\x00\x00\x00\x00\x00\x00\x00\x00"

var partitions = []uint32{1, 2}

func oldKey(task, rest string) string { return fmt.Sprintf("t\x02ns%c%s%s", len(task), task, rest) }

func newKey(task, rest string) string {
	return string(binary.BigEndian.AppendUint64([]byte("T"), xxhash.Sum64String(task))) + oldKey(task, rest)[1:]
}

// booking returns the history of a task that has claimed a room for a subject.
func booking(t *testing.T, subject string) string {
	a := &v1.Attempt{Task: "trip", Step: "hotel", Epoch: 1}
	changes, err := format1.NewJudge("cluster", histories{}.get).Convert(1, entryOf(
		&v1.BeginRequest{Task: a.Task, Step: a.Step},
		&v1.ClaimRequest{Attempt: a, Intent: &v1.Intent{Kind: "room", Subject: subject}},
	))
	check(t, err)
	return string(changes[0].Facts) + string(changes[1].Facts)
}

// sample returns a partition's records in both formats. They fill several batches.
func sample(t *testing.T) (before, after map[string]string) {
	before = map[string]string{"l\x02nssmall-1": "", "uupkeep": ""}
	after = maps.Clone(before)
	add := func(task, rest, value string, stays bool) {
		before[oldKey(task, rest)] = value
		if stays {
			after[newKey(task, rest)] = value
		}
	}
	for i := range 10 {
		add(fmt.Sprint("small-", i), firstChunk, strings.Repeat(fmt.Sprint(i), 300<<10), true)
	}
	for task, history := range map[string]string{
		"big": booking(t, "ann lee"), "respelled": booking(t, "ann\u200b  lee"), "tombstone": "\xff...",
	} {
		add(task, firstChunk, history, true)
		for _, family := range []string{"c", "e", "i", "m", "s", "z"} {
			add(task, family, strings.Repeat(family, 200<<10), task == "big")
		}
	}
	add("tombstone", "h\x00\x00\x00\x00\x00\x01\x00\x00", "a receipt that was not deleted yet", false)
	return before, after
}

type machine struct {
	*testing.T
	disk *memdisk.Disk
	open *storage.Disk
}

var oldMark = storage.Mark{Point: storage.Point{Index: 7, Term: 2}, Config: []byte("config")}

func newMachine(t *testing.T, records map[string]string) *machine {
	m := &machine{T: t, disk: memdisk.New(1)}
	m.start()
	for _, id := range partitions {
		batch := m.open.State.Group(id).NewBatch()
		for key, value := range records {
			batch.Put([]byte(key), []byte(value))
		}
		check(t, m.open.State.Group(id).Write(batch, oldMark))
	}
	check(t, m.open.State.Flush())
	return m
}

func (m *machine) start() {
	var err error
	m.open, err = m.disk.Open(storage.Options{})
	check(m.T, err)
}

func (m *machine) migrate() error {
	return format1.MigrateState(m.open.State, slog.New(slog.DiscardHandler))
}

// want compares all of a group's records, which must have no hole.
func (m *machine) want(id uint32, records map[string]string) {
	m.Helper()
	group, got := m.open.State.Group(id), map[string]string{}
	group.Scan(nil, nil, func(key, value []byte) bool {
		got[string(key)] = string(value)
		if _, wanted := records[string(key)]; !wanted {
			m.Errorf("group %d has the key %q", id, key)
		}
		return true
	})
	for key, value := range records {
		if stored, ok := got[key]; !ok || stored != value {
			m.Errorf("group %d lacks or has changed the key %q", id, key)
		}
	}
	if mark := group.Mark(); mark.Point != oldMark.Point || !bytes.Equal(mark.Config, oldMark.Config) {
		m.Errorf("group %d has moved to %v", id, mark)
	}
}

func TestMigrationSurvivesACrashAtEveryStep(t *testing.T) {
	t.Parallel()
	before, after := sample(t)
	for steps, finished := 0, false; !finished; steps++ {
		m := newMachine(t, before)
		m.disk.Fail(steps)
		finished = m.migrate() == nil
		m.disk.Crash(rand.New(rand.NewPCG(uint64(steps), 0)))
		m.start()
		check(t, m.migrate())
		for _, id := range partitions {
			m.want(id, after)
		}
		if finished && steps < 4*len(partitions) {
			t.Errorf("a migration of only %d steps has no bounded batches", steps)
		}
	}
}

func TestADamagedRecordBecomesAHoleUnderItsNewKey(t *testing.T) {
	t.Parallel()
	for _, task := range []string{"small-7", "big"} {
		before, after := sample(t)
		m := newMachine(t, before)
		m.disk.Spoil(m.open.State.Group(1).StoredKey([]byte(oldKey(task, firstChunk))))
		if err := m.migrate(); !errors.Is(err, storage.ErrDamaged) {
			t.Fatalf("a migration that met damage returned %v", err)
		}
		check(t, m.open.Close())
		m.start()
		check(t, m.migrate())
		m.want(2, after)

		group, lost := m.open.State.Group(1), newKey(task, firstChunk)
		if got, want := fmt.Sprint(group.Holes()), fmt.Sprint([]storage.KeyRange{storage.OneKey([]byte(lost))}); got != want {
			t.Fatalf("the holes are %s, want %s", got, want)
		}
		mend := group.NewBatch()
		mend.Mend(group.Holes()[0])
		check(t, group.Write(mend, oldMark))
		// Without the history, nothing shows that the archive holds.
		maps.DeleteFunc(after, func(key, _ string) bool { return strings.HasPrefix(key, newKey(task, "")) })
		m.want(1, after)
	}
}

func TestAHoleAcrossTasksCoversEveryNewKey(t *testing.T) {
	t.Parallel()
	before, _ := sample(t)
	m := newMachine(t, before)
	group := m.open.State.Group(1)
	check(t, group.MarkHole(storage.KeyRange{Lo: []byte(oldKey("small-2", firstChunk)), Hi: []byte(oldKey("small-4", firstChunk))}))
	check(t, m.migrate())
	if got, want := fmt.Sprint(group.Holes()), `[["T", "U")]`; got != want {
		t.Errorf("the holes are %s, want %s", got, want)
	}
}

package storage

import (
	"os"
	"path/filepath"
	"testing"

	"go.etcd.io/raft/v3/raftpb"
)

// A reboot leaves the witness at 0, and so does a power cut the sum of a frame whose first sector was not written.
func TestATornFrameWithNoSumIsNotTakenForASyncedOne(t *testing.T) {
	dir := witnessedDir(t)
	d, err := smallSegments.Open(dir, dir)
	check(t, err)
	var lastAt int64
	for index := range uint64(2) {
		lastAt = d.Log.writer.end
		d.Log.Group(1).Append([]*raftpb.Entry{{Index: new(index + 1), Term: new(uint64(1)), Data: []byte("data")}})
		w := d.Log.Seal()
		check(t, w.Run())
		d.Log.Done(w)
	}
	check(t, d.Close())
	path := filepath.Join(dir, logDir, segmentName(1))
	data, err := os.ReadFile(path)
	check(t, err)
	clear(data[lastAt:][:8])
	clear(data[lastAt+frameHeaderSize:])
	check(t, os.WriteFile(path, data, 0o600))
	check(t, ForgetWitness(dir))

	d, err = smallSegments.Open(dir, dir)
	check(t, err)
	defer func() { check(t, d.Close()) }()
	if last := d.Log.Group(1).Last().Index; last != 1 || d.Log.Contradicted() || len(d.Damage()) > 0 {
		t.Errorf("it ends at %d, counts as old: %v, and has the damage %v", last, d.Log.Contradicted(), d.Damage())
	}
}

package backup

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strconv"
	"time"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
)

const (
	manifestName = "backup.json"
	// Format 2 adds the fields that spare a run the reading of what is old.
	// Format 3 adds the time served.
	// Format 4 adds the run and the earlier states. A manifest with neither is written in format 3.
	format = 4
)

// A Manifest says what a backup is. Files that it does not list are no part of the backup.
type Manifest struct {
	Format  int    `json:"format"`
	Cluster string `json:"cluster"`
	Level   uint32 `json:"level"`
	// Time is the earliest of the partitions' and the catalog's. Every write that was acknowledged
	// before it is in the backup. It is zero until the first backup has finished.
	Time time.Time `json:"time,omitzero"`
	// MayLackOlder says that a salvage could not tell that of any time, or that the cluster was held itself.
	MayLackOlder bool `json:"may_lack_older,omitzero"`
	Catalog      File `json:"catalog,omitzero"`
	// CatalogVersion only rises, unless the cluster has lost writes.
	CatalogVersion uint64      `json:"catalog_version"`
	Partitions     []Partition `json:"partitions"`
	Files          []File      `json:"files"`
	Signature      *Signature  `json:"signature,omitempty"`
	// Run names the process that wrote it to a bucket. So no two writers' manifests are the same bytes.
	Run string `json:"run,omitempty"`
	// Earlier are the states that are kept for KeepMs, the oldest first.
	Earlier []State `json:"earlier,omitempty"`
	KeepMs  int64   `json:"keep_ms,omitempty"`
	// Writes has one number in a bucket, where it makes each of a run's manifests differ from the last. Earlier releases
	// accept only the fields that they know, so it has the name and form of one that 0.7.0 used.
	Writes   []int64 `json:"checked,omitempty"`
	Checksum number  `json:"checksum"` // XXH64 of this file with 0 in its place.
}

// Partition says how far one has been copied. The files hold its log up to that entry, and
// nothing later.
type Partition struct {
	ID uint32 `json:"partition"`
	Range
	Index    uint64    `json:"index"` // 0 until it has been copied once.
	Term     uint64    `json:"term"`
	Checksum number    `json:"checksum"`
	Stamp    number    `json:"stamp,omitzero"` // Of the leader that wrote that entry.
	Time     time.Time `json:"time,omitzero"`
	Served   []byte    `json:"served,omitempty"` // See v1.ReadLogResponse.

	currentAt time.Time // As Time, but by this process's own clock.
	// leader is the stamp of the leader that gave that entry. It is nil in a manifest that was read from a file.
	leader *uint64
	level  uint32 // The highest of the entries that this process has read.
	// These are for a standby. See v1.ReadLogResponse.
	floors    []*v1.RangeFloor
	sealedFor uint64
	held      bool
}

// File is one of a backup's files.
type File struct {
	Name     string `json:"name"`
	Size     int64  `json:"size"`
	Checksum number `json:"checksum"`
	Digest   digest `json:"digest,omitzero"` // In a signed backup. See digests.go.
	Range           // It holds no other tasks.
	// HidesNothing says that it has no tombstone of a task whose payloads another file may hold.
	HidesNothing bool     `json:"hides_nothing,omitzero"`
	Contents     Contents `json:"contents,omitzero"`
}

// A number is a hash. It is written in hexadecimal, since many readers of JSON round large numbers.
type number uint64

func (n number) MarshalText() ([]byte, error) { return fmt.Appendf(nil, "%016x", uint64(n)), nil }

func (n *number) UnmarshalText(text []byte) error {
	parsed, err := strconv.ParseUint(string(text), 16, 64)
	*n = number(parsed)
	return err
}

// Name tells this backup from all others, and from itself at another time.
// A restored cluster keeps it, and so a salvage of that cluster knows what the backup may have lacked.
func (m Manifest) Name() string {
	if m.MayLackOlder {
		m.Cluster += lacksOlderMark
	}
	return m.Cluster + "@" + m.Time.Format(time.RFC3339Nano)
}

const lacksOlderMark = "-may-lack-older"

// Size is that of the files of facts.
func (m Manifest) Size() int64 { return sizeOf(m.Files) }

func sizeOf(files []File) (size int64) {
	for _, file := range files {
		size += file.Size
	}
	return size
}

func (m Manifest) clone() Manifest {
	m.Partitions, m.Files, m.Earlier = slices.Clone(m.Partitions), slices.Clone(m.Files), slices.Clone(m.Earlier)
	return m
}

func (m Manifest) keep() time.Duration { return time.Duration(m.KeepMs) * time.Millisecond }

func (m Manifest) leastFormat() int {
	if m.Run == "" && m.KeepMs == 0 {
		return 3
	}
	return format
}

func (m Manifest) encode() ([]byte, error) {
	m.Checksum = 0
	unsummed, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	m.Checksum = number(xxhash.Sum64(unsummed))
	return json.Marshal(m)
}

func parseManifest(data []byte) (Manifest, error) {
	var m Manifest
	if err := json.Unmarshal(data, &m); err != nil {
		return m, damaged(manifestName, "%v", err)
	}
	if m.Format > format {
		return m, fmt.Errorf("%s has format %d, and this intentledger reads format %d: it is damaged, or from a later release", manifestName, m.Format, format)
	}
	// JSON's readers forgive some changes, such as the case of a key. This comparison does not.
	written, err := m.encode()
	if err != nil || !bytes.Equal(written, data) {
		return m, damaged(manifestName, "it has a wrong checksum")
	}
	return m, checkLevel(m.Level)
}

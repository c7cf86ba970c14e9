package storage

import (
	"context"
	"encoding/json"
	"errors"
	"hash/crc32"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

const lossesFile = "LOSSES"

// losses is what repairs have cost, until the State has turned it into holes. Its file is JSON and
// then a CRC-32C, and exists only for that moment.
type losses struct {
	Ranges  []KeyRange // Keys that a table held, or may have.
	Values  [][]byte   // Keys that have lost a value, which a newer one may have replaced.
	Anchors [][]byte   // A key of each salvaged table.
}

func (l losses) write(f folder) error {
	data, err := json.Marshal(l)
	if err != nil {
		return err
	}
	return f.replaceDurably(lossesFile, le.AppendUint32(data, crc32.Checksum(data, castagnoli)))
}

func readLosses(f folder) (l losses, err error) {
	data, err := f.read(lossesFile)
	if data == nil || err != nil {
		return l, err
	}
	end := len(data) - 4
	if end < 0 || crc32.Checksum(data[:end], castagnoli) != le.Uint32(data[end:]) {
		return l, beyondRepair("the record of an unfinished repair has a wrong checksum")
	}
	return l, json.Unmarshal(data[:end], &l)
}

// compactSalvaged has Pebble rewrite each salvaged table, and so correct what its manifest says of
// it. Until then no blob file may be rewritten, since that trusts the manifest. The work is a few
// tables for each level.
func (p *pebbleKV) compactSalvaged() error {
	db := p.db
	for _, key := range p.losses.Anchors {
		// A table with nothing above it would only be moved. This write changes no answer.
		value, err := p.pebbleReader.Get(key)
		switch {
		case err != nil:
		case value == nil:
			err = db.Delete(key, pebble.NoSync)
		default:
			err = db.Set(key, value, pebble.NoSync)
		}
		if err == nil {
			err = db.Compact(context.Background(), key, OneKey(key).Hi, false)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *pebbleKV) Damage() []error { return p.found }

func (p *pebbleKV) Lost() ([]KeyRange, error) {
	lost := slices.Clone(p.losses.Ranges)
	for _, key := range p.losses.Values {
		value, err := p.Get(key)
		if err != nil {
			return nil, err
		}
		if isPlaceholder(value) {
			lost = append(lost, OneKey(key))
		}
	}
	return lost, nil
}

func (p *pebbleKV) ForgetLost() error {
	pending, err := p.dir.has(lossesFile)
	if !pending {
		return err
	}
	p.losses = losses{}
	return errors.Join(p.dir.Remove(lossesFile), p.dir.Sync())
}

package storage

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	pebblerecord "github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs/atomicfs"
)

// Pebble keeps two values in the names of empty files.
const (
	formatMarker   = "format-version"
	manifestMarker = "manifest"
)

// catalog is what Pebble's manifest says of its files.
type catalog struct {
	sizes  map[string]int64 // Of every table and blob file, by name.
	tables map[string]*tableInfo
}

type tableInfo struct {
	bounds     KeyRange
	anchors    [][]byte // A key in each part of the file that is in use.
	blobs      []string // The blob files that it refers to, by reference id.
	references sstable.BlobReferences
}

// readCatalog opens the store read-only, so that nothing is compacted or removed.
func readCatalog(f folder, o *pebble.Options) (catalog, error) {
	c := catalog{sizes: map[string]int64{}, tables: map[string]*tableInfo{}}
	o = o.Clone()
	o.ReadOnly, o.DisableTableStats = true, true
	db, err := pebble.Open(f.path, o)
	switch {
	case errors.Is(err, pebble.ErrDBDoesNotExist):
		return c, nil
	case errors.Is(classify(err), ErrDamaged):
		return c, beyondRepair("the state's manifest: %w", err)
	case err != nil:
		return c, err
	}
	version := db.DebugCurrentVersion()
	for b := range version.BlobFiles.All() {
		c.sizes[b.Physical.FileNum.String()+blobSuffix] = int64(b.Physical.Size)
	}
	for _, level := range version.Levels {
		for t := range level.All() {
			name := t.TableBacking.DiskFileNum.String() + tableSuffix
			bounds := KeyRange{t.Smallest().UserKey, t.Largest().UserKey}.clone()
			if !t.Largest().IsExclusiveSentinel() {
				bounds.Hi = append(bounds.Hi, 0)
			}
			info := c.tables[name]
			if info == nil {
				info = &tableInfo{bounds: bounds, references: &t.BlobReferences}
				for _, reference := range t.BlobReferences {
					number, _ := version.BlobFiles.Lookup(reference.FileID)
					info.blobs = append(info.blobs, number.String()+blobSuffix)
				}
				c.tables[name], c.sizes[name] = info, int64(t.TableBacking.Size)
			}
			info.anchors = append(info.anchors, bounds.Lo)
			parts := union([]KeyRange{info.bounds, bounds})
			info.bounds = KeyRange{parts[0].Lo, parts[len(parts)-1].Hi}
		}
	}
	return c, db.Close()
}

func (c catalog) blobBytes() (total int64) {
	for name, size := range c.sizes {
		if isBlob(name) {
			total += size
		}
	}
	return total
}

// checkFormat comes before any repair, which could take a later release's files for damaged ones.
func checkFormat(f folder) error {
	value, err := atomicfs.ReadMarker(f.fs, f.path, formatMarker)
	if errors.Is(err, os.ErrNotExist) {
		return nil
	} else if err != nil || value == "" {
		return err
	}
	known := pebbleOptions().FormatMajorVersion
	format, err := strconv.ParseUint(value, 10, 64)
	if err != nil || pebble.FormatMajorVersion(format) > known {
		return fmt.Errorf("its state has Pebble's format %s, and this intentledger knows only up to %s: run a newer one", value, known)
	}
	return nil
}

// restoreMarkers puts back a missing marker. Without them Pebble would begin anew, and delete the
// tables. A store with no tables may be one whose creation a crash cut short.
func (r *repair) restoreMarkers() error {
	if !slices.ContainsFunc(r.names, isTable) {
		return nil
	}
	newest := ""
	for _, name := range r.names {
		manifest, hasParity := strings.CutSuffix(name, paritySuffix)
		if hasParity && isManifest(manifest) && pebbleNumber(manifest) > pebbleNumber(newest) {
			newest = manifest
		}
	}
	if err := r.restoreMarker(manifestMarker, newest); err != nil {
		return err
	}
	return r.restoreMarker(formatMarker, r.options.FormatMajorVersion.String())
}

func (r *repair) restoreMarker(name, value string) error {
	marker, current, err := atomicfs.LocateMarker(r.dir.fs, r.dir.path, name)
	switch {
	case err != nil:
		return err
	case current != "":
	case value == "":
		err = beyondRepair("the state's tables have no manifest")
	default:
		r.found = append(r.found, damaged("the state's %s marker was missing, and has been put back", name))
		err = marker.Move(value)
	}
	return errors.Join(err, marker.Close())
}

// mendManifest reports whether the manifest then reads to its end. Pebble takes a bad record for a
// torn write, and silently goes on without it and all that follow.
func (r *repair) mendManifest() (whole bool, err error) {
	name, err := atomicfs.ReadMarker(r.dir.fs, r.dir.path, manifestMarker)
	if err != nil || name == "" {
		return true, err
	}
	data, err := r.dir.read(name)
	if err != nil {
		return false, err
	}
	r.manifest = sizedFile{name, int64(len(data))}
	p, err := r.dir.readParity(name)
	if err != nil {
		return false, err
	}
	if p != nil {
		newer := data[min(p.size, int64(len(data))):]
		mended, wereBad, stillBad := p.mend(data)
		if stillBad > 0 {
			return false, beyondRepair("%s has %d bad sectors, and so has its copy", name, stillBad)
		}
		if wereBad > 0 {
			r.noteMended(name, wereBad)
			data = slices.Concat(mended, newer)
			err = r.dir.replaceDurably(name, bytes.Clone(data))
		}
	}
	return readsToItsEnd(data), err
}

func readsToItsEnd(manifest []byte) bool {
	records := pebblerecord.NewReader(bytes.NewReader(manifest), 0)
	for {
		edit, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, edit)
		}
		if err != nil {
			return errors.Is(err, io.EOF)
		}
	}
}

// pebbleNumber returns the number in the name of a table, a blob file or a manifest, or 0.
func pebbleNumber(name string) uint64 {
	digits, _, _ := strings.Cut(strings.TrimPrefix(name, manifestPrefix), ".")
	number, _ := strconv.ParseUint(digits, 10, 64)
	return number
}

package storage_test

import (
	"errors"
	"maps"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"intentledger/internal/server/storage"
)

// readChunks calls between after each page. A tombstone wins over a chunk, as in a backup.
func readChunks(t *testing.T, g *storage.GroupState, after uint64, between func()) (map[string]string, error) {
	got := map[string]string{}
	for cursor, first := []byte(nil), true; first || cursor != nil; first = false {
		page, err := g.ReadChunks(after, cursor, 3000)
		if err != nil {
			return nil, err
		}
		must(t, storage.EachChunk(page.Records, func(key, value []byte) error {
			if got[string(key)] != tombstone {
				got[string(key)] = string(value)
			}
			return nil
		}))
		cursor = page.Next
		between()
	}
	return got, nil
}

func TestReadChunksMissesNothingThatIsNewAndReadsLittleElse(t *testing.T) {
	t.Parallel()
	answered, refused := 0, 0
	for seed := range 8 {
		s := newShop(seed)
		d, err := storage.OpenOn(vfs.NewMem(), "/data", smallFiles)
		must(t, err)
		g, asOf := d.State.Group(1), []map[string]string{{}}
		for i := range 60 {
			switch must(t, s.checkpoint(g, 15, 2*seed)); {
			case i == 5:
				must(t, d.State.UseHistoryFiles())
			case i == 30:
				must(t, install(g, exportPages(t, g, 5000), g.Mark()))
			case i%10 == 9:
				must(t, storage.RewriteHistories(d))
			}
			asOf = append(asOf, maps.Clone(s.want))
		}
		must(t, s.checkpoint(g, 0, 20))
		for after, had := range asOf {
			got, err := readChunks(t, g, uint64(after), func() { must(t, storage.RewriteHistories(d)) })
			if errors.Is(err, storage.ErrNotByTime) && after > 0 {
				refused++
				continue
			}
			must(t, err)
			answered++
			for key, value := range s.want {
				if storage.IsChunk([]byte(key)) && had[key] != value && got[key] != value {
					t.Fatalf("seed %d: after entry %d, %q is missing", seed, after, key)
				}
			}
			for key, value := range got {
				same(t, value, s.want[key])
			}
			if after > 0 && len(got) > (60-after)*(15+2*seed)+20 {
				t.Errorf("seed %d: after entry %d it reads %d of %d records", seed, after, len(got), len(s.want))
			}
		}
		must(t, d.Close())
	}
	if answered < 100 || refused < 40 {
		t.Errorf("%d reads were answered, and %d refused", answered, refused)
	}
}

func TestACursorOfChunksIsGoodOnlyWhereItWasMade(t *testing.T) {
	t.Parallel()
	d, other := openWithFiles(t, vfs.NewMem(), "/data"), openWithFiles(t, vfs.NewMem(), "/data")
	must(t, errors.Join(newShop(1).checkpoint(d.State.Group(1), 50, 0), newShop(1).checkpoint(other.State.Group(1), 50, 0)))
	first, err := d.State.Group(1).ReadChunks(0, nil, 1<<20)
	must(t, err)
	isForeign := func(at *storage.Disk, cursor []byte) bool {
		page, err := at.State.Group(1).ReadChunks(0, cursor, 1000)
		must(t, err)
		return page.Foreign
	}
	same(t, []bool{isForeign(d, first.Next), isForeign(other, first.Next), isForeign(d, append(first.Next, 7)), isForeign(d, []byte{1})}, []bool{false, true, true, true})
	must(t, errors.Join(d.Close(), other.Close()))
}

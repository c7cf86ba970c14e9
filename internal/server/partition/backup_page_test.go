package partition

import (
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cespare/xxhash/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/facts"
	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/replica"
)

// mapStore implements ledger.Store.
type mapStore map[string]string

func (s mapStore) Get(key []byte) []byte { return []byte(s[string(key)]) }

func (s mapStore) Scan(lo, hi []byte, visit func(key, value []byte) bool) {
	s.visit(slices.Sorted(maps.Keys(s)), lo, hi, visit)
}

func (s mapStore) ScanBack(lo, hi []byte, visit func(key, value []byte) bool) {
	keys := slices.Sorted(maps.Keys(s))
	slices.Reverse(keys)
	s.visit(keys, lo, hi, visit)
}

func (s mapStore) visit(keys []string, lo, hi []byte, visit func(key, value []byte) bool) {
	for _, key := range keys {
		if key >= string(lo) && key < string(hi) && !visit([]byte(key), []byte(s[key])) {
			return
		}
	}
}

// A scan reads no facts, so here each byte is one.
type histories map[ledger.Key]string

const tombstoneRecord = "\xffgone"

// stored lays histories out as one replica might: in chunks of any size, among other records.
func (h histories) stored(rng *rand.Rand) mapStore {
	s := mapStore{"hold": "x", "l": ""}
	for _, task := range slices.SortedFunc(maps.Keys(h), taskstore.CompareTasks) {
		prefix, history := string(taskstore.TaskPrefix(task)), h[task]
		chunk := func(at int) string { return prefix + "h" + string(binary.BigEndian.AppendUint64(nil, uint64(at))) }
		if rng.IntN(2) == 0 {
			s[prefix+"c1"], s[prefix+"e1"], s[prefix+"z"] = "claim", "effects", "summary"
		}
		if history == tombstoneRecord {
			s[chunk(0)], s[chunk(7)] = history+"\x01", "not purged yet"
			continue
		}
		for at, size := 0, 0; at < len(history); at += size {
			size = 1 + rng.IntN(len(history)-at)
			s[chunk(at)] = history[at : at+size]
		}
	}
	return s
}

// update brings a copy up to date, from another replica for each page. It returns the bytes sent.
func (h histories) update(from histories, rng *rand.Rand) (sent int, err error) {
	var copied []*v1.CopiedTask
	for _, task := range slices.SortedFunc(maps.Keys(h), taskstore.CompareTasks) {
		checked := rng.IntN(len(h[task]))
		copied = append(copied, &v1.CopiedTask{
			Namespace: task.Namespace, Task: task.Name, Tombstone: h[task] == tombstoneRecord,
			Length: uint64(len(h[task])), CheckedFrom: uint64(checked), Checksum: xxhash.Sum64String(h[task][checked:]),
		})
	}
	for request := (&v1.ReadTasksRequest{}); ; {
		request.Copied = copied[:min(3, len(copied))]
		request.MoreCopied = len(request.Copied) < len(copied)
		page, err := readTaskPage(from.stored(rng), request, 1+rng.IntN(4*chunkCostBytes))
		var entry facts.Entry
		if err != nil || entry.Decode(page.Entry) != nil {
			return sent, fmt.Errorf("no page: %w", err)
		}
		for _, c := range entry.Changes {
			task := ledger.Key{Namespace: c.Namespace, Name: c.Task}
			if !taskstore.IsTombstone(c.Facts) && c.Offset != uint64(len(h[task])) {
				return sent, fmt.Errorf("%v goes on at %d, not at %d", task, c.Offset, len(h[task]))
			}
			h[task], sent = h[task][:c.Offset]+string(c.Facts), sent+len(c.Facts)
		}
		if page.Next == nil {
			return sent, nil
		}
		request.From = page.Next
		for _, c := range request.Copied {
			if taskstore.CompareTasks(copiedKey(c), ledger.Key{Namespace: page.Next.Namespace, Name: page.Next.Task}) < 0 {
				copied = copied[1:]
			}
		}
	}
}

// randomPair returns a cluster's histories, an earlier copy of them, and how many bytes are new.
func randomPair(rng *rand.Rand) (now, earlier histories, added int) {
	now, earlier = histories{}, histories{}
	for i := range 12 {
		task := ledger.Key{Namespace: fmt.Sprint("ns", i%2), Name: fmt.Sprint("task-", i/2)}
		history := strings.Repeat(fmt.Sprint(rng.Int()), 3)
		now[task], earlier[task] = history, history[:min(rng.IntN(2*len(history)), len(history))]
		switch rng.IntN(8) {
		case 0:
			now[task] = tombstoneRecord
			added += len(earlier[task])
		case 1:
			now[task], earlier[task] = tombstoneRecord, tombstoneRecord
		case 2, 3:
			earlier[task] = ""
		}
		added += len(now[task]) - len(earlier[task])
	}
	maps.DeleteFunc(earlier, func(_ ledger.Key, history string) bool { return history == "" })
	return now, earlier, added
}

func TestPagesBringACopyUpToDateWithOnlyWhatIsNew(t *testing.T) {
	for seed := range uint64(300) {
		rng := rand.New(rand.NewPCG(seed, 0))
		now, copied, added := randomPair(rng)
		if sent, err := copied.update(now, rng); err != nil || sent != added || !maps.Equal(copied, now) {
			t.Fatalf("seed %d: sent %d bytes of %d new ones: %v\n%q\n%q", seed, sent, added, err, copied, now)
		}
	}
}

func TestPagesNoticeWhatTheStoreHasLost(t *testing.T) {
	for name, lose := range map[string]func(now, copied histories, task ledger.Key){
		"a task":      func(now, copied histories, task ledger.Key) { copied[task] = "first"; delete(now, task) },
		"an end":      func(now, copied histories, task ledger.Key) { copied[task], now[task] = "first,second", "first" },
		"another end": func(now, copied histories, task ledger.Key) { copied[task], now[task] = "first,a", "first,b,third" },
		"a tombstone": func(now, copied histories, task ledger.Key) {
			copied[task], now[task] = tombstoneRecord, "first,second"
		},
	} {
		for seed := range uint64(150) {
			rng := rand.New(rand.NewPCG(seed, 0))
			now, copied, _ := randomPair(rng)
			lose(now, copied, ledger.Key{Namespace: "ns1", Name: fmt.Sprint("task-", seed%9)})
			if _, err := copied.update(now, rng); !errors.Is(err, replica.ErrNotExtended) {
				t.Fatalf("%s was lost, with seed %d: %v", name, seed, err)
			}
		}
	}
}

func TestAPageSeesThatTheTaskAtItsStartHasShrunk(t *testing.T) {
	task := ledger.Key{Namespace: "ns", Name: "task"}
	page, err := readTaskPage(histories{task: tombstoneRecord}.stored(rand.New(rand.NewPCG(1, 0))), &v1.ReadTasksRequest{
		From:   &v1.HistoryPosition{Namespace: task.Namespace, Task: task.Name, Offset: 9},
		Copied: []*v1.CopiedTask{{Namespace: task.Namespace, Task: task.Name, Length: 40, CheckedFrom: 20}},
	}, taskPageBytes)
	if err != nil || !strings.HasSuffix(string(page.Entry), tombstoneRecord) {
		t.Fatalf("%v, %v", page, err)
	}
}

package partition

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"testing"

	"intentledger/internal/server/ledger"
	"intentledger/internal/server/ledger/taskstore"
	"intentledger/internal/server/storage"
	"intentledger/internal/server/wire"
)

func TestASearchFindsEachTaskOnceWhateverItsPagesAre(t *testing.T) {
	var stored [][]byte
	var unsaved []ledger.Key
	var want []string
	for i := range 300 {
		for _, namespace := range []string{"zz", "acme", "b"} {
			task := ledger.Key{Namespace: namespace, Name: fmt.Sprint([]string{"Trip-", "order-"}[i%2], i)}
			for record := range byte(i % 5) {
				stored = append(stored, append(taskstore.TaskPrefix(task), record))
			}
			if i%5 < 2 {
				unsaved = append(unsaved, task)
			}
			if i%2 == 0 {
				want = append(want, namespace+"/"+task.Name)
			}
		}
	}
	slices.SortFunc(stored, bytes.Compare)
	slices.Sort(want)

	for _, limit := range []uint32{1, 2, 50, 1000} {
		for _, mostKeys := range []int{1, 7, 10_000} {
			var found []string
			var from *wire.NamePlace
			for more := true; more; more = from != nil {
				search := newNameSearch("", &wire.NameQuery{Contains: "tRIP", Limit: limit, From: from, EveryNamespace: true})
				for _, task := range unsaved {
					search.consider(task)
				}
				read := 0
				err := search.readStored(func(lo, _ []byte, visit func([]byte) bool) {
					at, _ := slices.BinarySearchFunc(stored, lo, bytes.Compare)
					for ; at < len(stored) && visit(stored[at]); at++ {
						read++
					}
				}, mostKeys)
				const keysOfOneHash = 3 * 4
				if err != nil || read > mostKeys+keysOfOneHash || len(search.page.Tasks) > int(limit) {
					t.Fatalf("a page of %d and %d keys read %d, and has %d tasks: %v", limit, mostKeys, read, len(search.page.Tasks), err)
				}
				for _, task := range search.page.Tasks {
					found = append(found, task.Namespace+"/"+task.Name)
				}
				from = search.page.Next
			}
			if slices.Sort(found); !slices.Equal(found, want) {
				t.Errorf("pages of %d and %d keys found %d tasks, want %d", limit, mostKeys, len(found), len(want))
			}
		}
	}
}

func TestASearchThatMeetsDamageFails(t *testing.T) {
	damaged := func(_, _ []byte, _ func([]byte) bool) { panic(storage.ErrDamaged) }
	if err := newNameSearch("acme", &wire.NameQuery{Limit: 1}).readStored(damaged, 1); !errors.Is(err, storage.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

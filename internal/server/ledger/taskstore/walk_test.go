package taskstore

import (
	"bytes"
	"fmt"
	"testing"
)

func TestAWalkListsEachOwnTaskOnceAndTellsNothingOfOthers(t *testing.T) {
	t.Parallel()
	store, counts := &memStore{}, map[string]int{"clinic": 30_000, "travel": 3_000, "kiosk": 3}
	for namespace, n := range counts {
		for i := range n {
			records := 1
			if i < 3 {
				records = 10_000
			}
			for record := range records {
				store.Put(fmt.Append(TaskPrefix(Key{Namespace: namespace, Name: fmt.Sprint(namespace, i)}), "h", record), nil)
			}
		}
	}
	for namespace, n := range counts {
		listed := map[Key]bool{}
		for place := []byte{}; place != nil; {
			var tasks []Key
			tasks, place = TasksFrom(store, namespace, place)
			if named, _ := ParseTaskKey(place); len(place) > 3 && named.Namespace != namespace {
				t.Fatalf("a walk of %s stops at %q", namespace, place)
			}
			for _, task := range tasks {
				if listed[task] || task.Namespace != namespace {
					t.Fatalf("a walk of %s lists %v, or lists it again", namespace, task)
				}
				listed[task] = true
			}
		}
		if len(listed) != n {
			t.Errorf("a walk of %s lists %d tasks of %d", namespace, len(listed), n)
		}
	}
	secret := TaskPrefix(Key{Namespace: "clinic", Name: "clinic77"})
	_, fromBefore := TasksFrom(store, "kiosk", secret)
	if _, fromAfter := TasksFrom(store, "kiosk", append(secret, 0xff)); !bytes.Equal(fromBefore, fromAfter) {
		t.Error("a reader who edits a cursor can tell that another namespace has a task")
	}
}

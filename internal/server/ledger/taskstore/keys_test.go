package taskstore

import (
	"bytes"
	"encoding/hex"
	"math"
	"slices"
	"testing"
)

var trip = Key{Namespace: "ns", Name: "trip"}

func TestStoredKeysNeverChange(t *testing.T) {
	const prefix = "54" + "0817eb347362810e" + "026e73" + "0474726970"
	for want, got := range map[string][]byte{
		prefix + "680000000000000102":                                 ChunkKey(trip, 0x102),
		prefix + "7a":                                                 trip.FamilyKey(FamilySummary),
		prefix + "73706179":                                           trip.StepKey(FamilyStep, "pay"),
		prefix + "70037061790000000000000002":                         trip.PageKey("pay", 2),
		prefix + "6301020000000000000000000000":                       trip.ClaimKey(Token{1, 2}),
		prefix + "6900000000000000077fffffffffffffff0000000000000009": trip.SlotKey(7, -1, 9),
		"750000000000000005" + "026e73" + "0474726970":                UpkeepKey(5, trip),
	} {
		if hex.EncodeToString(got) != want {
			t.Errorf("a key is %x, want %s", got, want)
		}
	}
}

func TestSlotKeysSortByWhereTheirSpansBegin(t *testing.T) {
	var last []byte
	for _, from := range []int64{math.MinInt64, -1, 0, 1, math.MaxInt64} {
		key := trip.SlotKey(7, from, 9)
		if got, grant := ParseSlotKey(key); got != from || grant != 9 || bytes.Compare(key, last) <= 0 {
			t.Errorf("the key %x of %d reads as %d and %d, and follows %x", key, from, got, grant, last)
		}
		last = key
	}
}

func TestErasingAnArchiveLeavesTheHistoryAndOtherTasks(t *testing.T) {
	store, other := &memStore{}, Key{Namespace: "ns", Name: "trips"}
	kept := []string{string(ChunkKey(trip, 0)), string(trip.NumberedKey(familyHeads, 0)), string(other.FamilyKey(FamilySummary))}
	for _, key := range kept {
		store.Put([]byte(key), nil)
	}
	for _, f := range []Family{FamilySummary, FamilyStep, familyClaim, familySlot, FamilyEffects, FamilyMarks, FamilyResidentStep, familyPage, FamilyActive, FamilyNode, FamilyChange} {
		store.Put(trip.NumberedKey(f, 1), nil)
	}
	EraseArchive(store, trip)
	if slices.Sort(kept); !slices.Equal(store.records.Keys(), kept) {
		t.Errorf("it left %q", store.records.Keys())
	}
}

func TestATokenAloneLeadsToItsTask(t *testing.T) {
	store, namesake := &memStore{}, Key{Namespace: "other", Name: trip.Name}
	for _, task := range []Key{trip, namesake, {Namespace: "ns", Name: "errand"}} {
		store.Put(ChunkKey(task, 0), nil)
		store.Put(ChunkKey(task, 10), nil)
	}
	token := Token{1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 0xf0}.Routed(trip.Name)
	text := token.Text()
	if read, ok := ParseToken(string(text[:])); !ok || read != token {
		t.Fatalf("%s reads as %x, want %x", text, read, token)
	}
	route, _ := RouteOfToken(string(text[:]))
	if got := TasksOn(store, route); !slices.Equal(got, []Key{trip, namesake}) {
		t.Errorf("its route has %v", got)
	}
}

func TestTheListForUpkeepHasOnlyWhatIsDueInPages(t *testing.T) {
	store := &memStore{}
	for ms, name := range []string{"a", "b", "c", "late"} {
		store.Put(UpkeepKey(int64(10+ms), Key{Name: name}), nil)
	}
	first, cursor := DueForUpkeep(store, 12, nil, 2)
	rest, end := DueForUpkeep(store, 12, cursor, 2)
	if got := append(first, rest...); !slices.Equal(got, []Key{{Name: "a"}, {Name: "b"}, {Name: "c"}}) || end != nil {
		t.Errorf("it lists %v, and goes on at %q", got, end)
	}
}

func TestAFilterHasEveryMarkUpToItsSummaryAndFewOthers(t *testing.T) {
	store := &memStore{}
	var runs [2][]Mark
	for i := range uint64(2000) {
		runs[i%2] = append(runs[i%2], MarkOf(i))
	}
	store.Put(trip.NumberedKey(FamilyMarks, 100), EncodeMarks(runs[0]))
	store.Put(trip.NumberedKey(FamilyMarks, 101), EncodeMarks(runs[1]))
	filter := ReadFilter(store, trip, 100)
	missed, wrong := slices.DeleteFunc(runs[0], filter.MayHave), 1000-len(slices.DeleteFunc(runs[1], filter.MayHave))
	if len(missed) > 0 || wrong > 10 || filter.Full() {
		t.Errorf("it misses %d marks, and has %d of the next summary's 1,000; full: %v", len(missed), wrong, filter.Full())
	}
}

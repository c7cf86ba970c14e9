package taskstore

import (
	"bytes"
	"testing"

	"intentledger/internal/server/ledger/history"
)

// In these tests a fact is one byte, and then a payload of as many bytes as that says.
func skimSized(at history.Offset, facts []byte) (int, history.Offset) {
	return 1, at + 1 + history.Offset(facts[0])
}

// savedHistory stores facts of these sizes in chunks of 16 bytes, and returns where each lies.
func savedHistory(store *memStore, task Key, sizes ...byte) (whole []byte, facts []history.Offset) {
	var h history.Buffer
	for _, size := range sizes {
		fact := bytes.Repeat([]byte{size}, 1+int(size))
		whole, facts = append(whole, fact...), append(facts, h.End())
		h.Append(fact[:1], fact[1:], 16)
	}
	new(Saver).Save(store, task, &h, Chunking{ChunkBytes: 16, HeadsFrom: 1, Skim: skimSized})
	return whole, facts
}

func TestEachSavedFactLiesWholeInOneChunk(t *testing.T) {
	store := &memStore{}
	whole, facts := savedHistory(store, trip, 3, 3, 3, 3, 3, 100, 0, 15, 15)
	for _, at := range facts {
		chunk := ReadChunk(store, trip, at)
		if _, next := skimSized(at, whole[at:]); next > chunk.End() || !bytes.Equal(chunk.Data, whole[chunk.At:chunk.End()]) {
			t.Errorf("the fact at %d is in the chunk %v", at, chunk)
		}
	}
}

func TestOnlyALargeChunkPastTheStartHasHeadsAndTheyAreReadOnce(t *testing.T) {
	store := &memStore{}
	_, facts := savedHistory(store, trip, 100, 3, 100, 3)
	var heads Heads
	for i, want := range []struct{ fact, heads, readBytes int }{{0, 0, 0}, {1, 0, 0}, {2, 1, 1}, {2, 1, 0}, {3, 0, 0}} {
		got, _, readBytes := heads.Around(store, trip, 1, facts[want.fact], skimSized)
		if len(got) != want.heads || readBytes != want.readBytes {
			t.Errorf("call %d returns %v, and reads %d bytes; want %+v", i, got, readBytes, want)
		}
	}
}

func TestAScanOfHistoriesResumesAtAnyFactAndSkipsOtherRecords(t *testing.T) {
	store := &memStore{}
	whole, facts := savedHistory(store, trip, 3, 3, 100, 3, 15)
	store.Put(trip.NumberedKey(FamilyActive, 1), []byte("before the chunks"))
	store.Put(trip.FamilyKey(FamilySummary), []byte("after them"))
	for _, from := range facts {
		var got []byte
		ScanHistories(store, &trip, uint64(from), func(_ Key, _ uint64, chunk []byte) bool {
			got = append(got, chunk...)
			return true
		})
		if !bytes.Equal(got, whole[from:]) {
			t.Errorf("from %d it reads %v", from, got)
		}
	}
}

package rules

import (
	"bytes"
	"context"
	"testing"
)

func TestAnAnswerIsReadOnlyIfThereIsRoom(t *testing.T) {
	room := NewRoom()
	impatient, stop := context.WithCancel(t.Context())
	stop()
	read := func(ctx context.Context, size int, length int64) (*Metered, error) {
		answer := room.Meter(ctx, bytes.NewReader(make([]byte, size)), length)
		_, err := answer.ReadAll()
		return answer, err
	}
	var held []*Metered
	for _, length := range []int64{-1, largeAnswer, largeAnswer, largeAnswer, largeAnswer, largeAnswer, largeAnswer, largeAnswer} {
		answer, err := read(t.Context(), largeAnswer, length)
		if held = append(held, answer); err != nil {
			t.Fatal(err)
		}
	}
	if room.large.TryAcquire(1) {
		t.Error("eight answers of 16 MiB have left room")
	}
	if _, err := read(impatient, mediumAnswer+1, mediumAnswer+1); err == nil {
		t.Error("a ninth was read")
	}
	if _, err := read(impatient, smallAnswer, -1); err != nil {
		t.Errorf("a small one was not: %v", err)
	}
	for _, answer := range held {
		answer.Release()
	}
	tooLarge, err := read(t.Context(), largeAnswer+1, -1)
	if tooLarge.Release(); err == nil {
		t.Error("an answer over 16 MiB was read")
	}
	if !room.large.TryAcquire(128<<20) || !room.medium.TryAcquire(128<<20) {
		t.Error("some room was not given back")
	}
}

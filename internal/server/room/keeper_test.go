package room

import (
	"log/slog"
	"os"
	"slices"
	"syscall"
	"testing"
)

func TestEachBallastIsKeptForItsUseAndAllReturnWithTheRoom(t *testing.T) {
	dir := t.TempDir()
	k := NewKeeper(dir, mib, slog.New(slog.DiscardHandler))
	wantFiles := func(when string, want ...string) {
		t.Helper()
		var names []string
		entries, err := os.ReadDir(dir)
		for _, e := range entries {
			names = append(names, e.Name())
		}
		if err != nil || !slices.Equal(names, want) {
			t.Fatalf("%s, the folder has %v, not %v (%v)", when, names, want, err)
		}
	}
	_ = k.Open(func() error { return nil })
	wantFiles("at first", forWork.name, forErasing.name, forStart.name)

	k.Await(syscall.ENOSPC)
	k.Await(syscall.ENOSPC)
	wantFiles("on a full disk", forErasing.name, forStart.name)
	k.SetErasing(true)
	k.Await(syscall.ENOSPC)
	wantFiles("once a replica is to be erased", forStart.name)
	_ = k.Open(func() error {
		k.Await(syscall.ENOSPC)
		wantFiles("in a start on a full disk")
		return nil
	})
	wantFiles("after that start", forStart.name)
	if s := k.Space(); !s.Refused || s.Reserve != mib {
		t.Errorf("the space is %+v", s)
	}

	k.refusedAt.Store(new(k.refusedAt.Load().Add(-refusedFor)))
	k.look()
	wantFiles("with room", forWork.name, forErasing.name, forStart.name)
}

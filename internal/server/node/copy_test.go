package node

import (
	"bytes"
	"fmt"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/server/directory"
	"intentledger/internal/server/wire"
)

// A directory from a peer points into the frame that brought it. Whatever still points there would keep the whole frame in memory.
func TestALearnedDirectoryKeepsNothingOfItsFrame(t *testing.T) {
	sent := &wire.Directory{Cluster: "cluster", Version: 1, Placements: []*wire.Placement{{}}}
	c := directoryCopy{publish: func(*wire.Directory) {}}
	c.start(directory.NewMap(sent.CloneVT()))
	for i := range 3 {
		name := fmt.Sprint("name-", i)
		sent.Version++
		sent.Members = append(sent.Members, &v1.Member{Name: name})
		sent.Providers = append(sent.Providers, &wire.Provider{Namespace: name, Settings: &v1.SetProviderRequest{Name: name}})

		frame, received := wire.Encode(sent), &wire.Directory{}
		if err := received.UnmarshalVTUnsafe(frame); err != nil {
			t.Fatal(err)
		}
		c.learn(received)
		copy(frame, bytes.Repeat([]byte("x"), len(frame)))
		if got := c.newest.Load().Directory; !got.EqualVT(sent) {
			t.Fatalf("it changes with its frame, to %v", got)
		}
	}
}

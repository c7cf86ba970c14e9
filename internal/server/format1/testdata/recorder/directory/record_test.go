package directory

import (
	"compress/gzip"
	"encoding/gob"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"testing"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/wire"
)

var (
	recordTo   = flag.String("to", "", "the file to write")
	recordRuns = flag.Int("runs", 4, "runs of random commands, on a new directory each")
)

// A recordedEntry with no Data starts a run.
type recordedEntry struct{ Data, After []byte }

type deafHost struct{ Host }

func (deafHost) Learn(*wire.Directory) {}

func TestRecord(t *testing.T) {
	file, err := os.Create(*recordTo)
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	packed := gzip.NewWriter(file)
	defer packed.Close()
	out, rng := gob.NewEncoder(packed), rand.New(rand.NewPCG(1, 1))
	for range *recordRuns {
		members := []*v1.Member{{Name: "n0", PeerAddr: "n0"}, {Name: "n1", PeerAddr: "n1"}, {Name: "n2", PeerAddr: "n2"}}
		m := &Machine{state: Create("cluster", members, 2, 3), host: deafHost{}}
		var batch wire.Batch
		for range 400 {
			if err := out.Encode(recordedEntry{wire.Encode(&batch), wire.Encode(m.state)}); err != nil {
				t.Fatal(err)
			}
			batch.Commands = nil
			for range 1 + rng.IntN(3) {
				batch.Commands = append(batch.Commands, randomCommand(rng, m.state))
			}
			m.Apply(1, &batch, nil)
		}
	}
}

func randomCommand(rng *rand.Rand, d *wire.Directory) *wire.Command {
	name := func() string { return fmt.Sprint("n", rng.IntN(7)) }
	member := func() uint64 { return 1 + rng.Uint64N(uint64(len(d.Members))) }
	group := rng.Uint32N(uint32(len(d.Placements)))
	c := &wire.Command{Namespace: fmt.Sprint(rng.IntN(2))}
	switch rng.IntN(9) {
	case 0:
		c.Kind = &wire.Command_PutKey{PutKey: &wire.StoredKey{Key: &v1.Key{Name: name()}, Hash: []byte(name())}}
	case 1:
		c.Kind = &wire.Command_RevokeKey{RevokeKey: name()}
	case 2:
		c.Kind = &wire.Command_Op{Op: wire.OpOf(&v1.SetProviderRequest{Name: name(), MaxChecks: rng.Uint32N(3)})}
	case 3:
		node := &v1.Member{Name: name(), Rack: name(), Addr: name(), PeerAddr: name(), Id: member()}
		if rng.IntN(2) == 0 {
			node.Id = Predecessor(d, node.Name)
		}
		c.Kind = &wire.Command_Join{Join: node}
	case 4:
		c.Kind = &wire.Command_Drain{Drain: &v1.DrainRequest{Node: name(), Undo: rng.IntN(2) == 0}}
	case 5:
		c.Kind = &wire.Command_Remove{Remove: &v1.RemoveRequest{Node: name()}}
	case 6:
		c.Kind = &wire.Command_Sighting{Sighting: &wire.Sighting{Member: member(), Lost: rng.IntN(4) == 0}}
	case 7:
		target := &wire.Target{Group: group, Members: []uint64{member(), member(), member()}}
		c.Kind = &wire.Command_Replan{Replan: &wire.Replan{Version: d.Version - rng.Uint64N(2), Targets: []*wire.Target{target}}}
	case 8:
		c.Kind = &wire.Command_Settled{Settled: &wire.Settled{Group: group, Plan: d.Placements[group].Plan - rng.Uint64N(2)}}
	}
	return c
}

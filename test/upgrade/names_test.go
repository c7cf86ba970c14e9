package upgrade

import (
	"crypto/rand"
	"flag"
	"fmt"
	"testing"
	"time"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/tools/localcluster"
)

var levelSix = flag.String("level-six", "", "the intentledger of 0.8.0, the last that began tasks whose names are not in NFC")

// With six nodes, 0.9.0 leaves some of them unreserved: its sweep reaches leaders that have yet to hear of level 7.
func TestEveryOldNameIsReservedAfterTwoRolls(t *testing.T) {
	last, this := lastAndThis(t)
	nodes, _ := startNodes(t, build{*levelSix, "0.8.0", 6}, localcluster.Options{Nodes: 6, Partitions: 24})
	const names = 300
	for i := range names {
		nodes[0].begin(fmt.Sprint("cafe\u0301-", i), "pay")
	}
	for _, next := range []build{last, this} {
		for _, n := range nodes {
			must(t, n.Terminate())
			n.start(next)
			until(t, n.Name+" is back", func() bool { return n.status().Serving })
		}
		until(t, "the level has risen", func() bool { return nodes[0].status().Level == next.level })
		for began := time.Now(); time.Since(began) < 3*time.Second; { // Each partition logs the end of its sweep with a later write.
			nodes[0].begin(rand.Text(), "pay")
		}
	}
	for i := range names {
		until(t, fmt.Sprint("name ", i, " is reserved"), func() bool {
			task, err := call(nodes[0], nodes[0].api.Review.DescribeTask, &v1.DescribeTaskRequest{Task: fmt.Sprint("caf\u00e9-", i)})
			return err == nil && task.GetClosure() != nil
		})
	}
}

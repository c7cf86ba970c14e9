package node

import (
	"slices"
	"time"

	"connectrpc.com/connect/v2"

	"intentledger/internal/server/directory"
	"intentledger/internal/server/shard"
	"intentledger/internal/server/wire"
)

// storeWithin is how long a revocation waits for a node's disk.
const storeWithin = 2 * time.Second

// A storeRequest waits until the node's stored copy of the directory includes a version.
type storeRequest struct {
	call     *Call
	deadline time.Duration
}

// revoke answers once this node and every other that can be reached have stored a revocation or a narrowing. None of
// them can then honour the old key again, even if all crash and the directory does not come back.
func (n *control) revoke(c *Call) {
	n.AskGroup(directory.Group, c.Command, shard.Patiently, func(answer *wire.Reply) {
		if answer.Result.GetError() != nil {
			c.Finish(answer)
			return
		}
		n.followCopy()
		n.storeEverywhere(answer.Directory.Version, func(unreached []string) {
			if slices.Contains(unreached, n.Name) {
				c.Fail(connect.CodeUnavailable, "the key is revoked or narrowed, but this node has not stored that yet; send the request again")
				return
			}
			answer.Unreached = unreached
			c.Finish(answer)
		})
	})
}

// storeEverywhere gives then the names of the members that may not have stored a version.
func (n *control) storeEverywhere(version uint64, then func(unreached []string)) {
	var unreached []string
	all := shard.NewGather(func() { then(slices.Sorted(slices.Values(unreached))) })
	command := &wire.Command{Kind: &wire.Command_StoreDirectory{StoreDirectory: version}}
	for _, member := range n.dir.Present() {
		n.AskNode(member.Id, command, storeWithin, all.Part(func(reply *wire.Reply) {
			if reply.Result.GetError() != nil {
				unreached = append(unreached, member.Name)
			}
		}))
	}
	all.End()
}

func (n *control) awaitStore(c *Call) {
	n.storeRequests = append(n.storeRequests, storeRequest{c, n.now + storeWithin})
}

func (n *control) answerStoreRequests() {
	requests := n.storeRequests
	n.storeRequests = nil
	for _, request := range requests {
		switch {
		case directory.Includes(n.stored.Directory, request.call.Command.GetStoreDirectory()):
			request.call.Finish(&wire.Reply{})
		case n.now > request.deadline:
			request.call.Fail(connect.CodeUnavailable, "this node has not stored that version of the directory")
		default:
			n.storeRequests = append(n.storeRequests, request)
		}
	}
}

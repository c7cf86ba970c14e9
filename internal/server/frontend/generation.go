package frontend

import "connectrpc.com/connect/v2"

var errMissedRecovery = connect.NewError(connect.CodeUnavailable,
	"this node has missed a recovery that the client has seen, so it may lack effects; use another node")

// checkGeneration turns away a client that knows of a later recovery than this node. Nodes that were cut off during one may
// have a partition's majority among themselves, in a history that has been given up, and only such a client can tell.
func (s *Server) checkGeneration(seen uint64) error {
	if seen > 0 && seen > s.host.Directory().GetGeneration() {
		return errMissedRecovery
	}
	return nil
}

package frontend

import (
	"context"

	"intentledger/internal/server/memory"
	"intentledger/internal/server/socket"
)

// announceSilence tells every stream of each member that has been replaced as a leader because it fell
// silent. Clients that wait for that member can then leave it long before their own limit of silence.
//
// Every surviving node does so, each in an order of its own. A client needs to hear only one of them.
func (s *Server) announceSilence(ctx context.Context) {
	var breather socket.Breather
	defer breather.Close()
	for {
		select {
		case <-ctx.Done():
			return
		case addr := <-s.host.Replaced():
			memory.ExpectRush()
			notifyAll(s.supervisor.shuffled(), addr, &breather)
		}
	}
}

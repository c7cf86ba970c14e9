package frontend

import (
	"context"
	"time"

	"intentledger/internal/server/memory"
	"intentledger/internal/server/socket"
)

// A client whose only connection led to the lost node dials another after 150 ms. So streams that open within
// silenceIsNewsFor are told too.
const silenceIsNewsFor = time.Second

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
			s.supervisor.noteSilence(addr)
			notifyAll(s.supervisor.shuffled(), addr, &breather)
		}
	}
}

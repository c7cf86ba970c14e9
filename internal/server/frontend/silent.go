package frontend

import (
	"context"

	v1 "intentledger/api/intentledger/v1"
)

// announceSilence tells every stream of each member that has been replaced as a leader because it fell
// silent. Clients that wait for that member can then leave it long before their own limit of silence.
func (s *Server) announceSilence(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case addr := <-s.host.Replaced():
			for _, x := range s.supervisor.all() {
				x.announce(addr)
			}
		}
	}
}

// announce never waits for the client.
func (x *exchange) announce(addr string) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.wakeWriter != nil {
		x.silent = append(x.silent, addr)
		x.wakeWriter()
	}
}

// listen lets announcements through. The stream's headers must have been sent.
func (x *exchange) listen(ctx context.Context) {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wakeWriter = func() {
		x.outbox.signal()
		x.startWriter(ctx)
	}
}

// stopListening must come before the handler waits for the writer, or another could start after it.
func (x *exchange) stopListening() {
	x.mu.Lock()
	defer x.mu.Unlock()
	x.wakeWriter = nil
}

func (x *exchange) takeSilent() []string {
	x.mu.Lock()
	defer x.mu.Unlock()
	addrs := x.silent
	x.silent = nil
	return addrs
}

// sendSilent is for the writer.
func (x *exchange) sendSilent(addrs []string) error {
	if len(addrs) == 0 {
		return nil
	}
	x.sending.start()
	defer x.sending.stop()
	return x.stream.Send(&v1.ExchangeResponse{Silent: addrs})
}

package frontend

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"connectrpc.com/connect/v2"
	"golang.org/x/time/rate"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/netaddr"
	"intentledger/internal/server/budget"
	"intentledger/internal/server/standby"
	"intentledger/internal/server/wire"
)

// The command of a switch may die between the move and the standby's hearing of it. So each node of the first cluster
// tells the standby too. It has no API key, and shows its certificate, with which it could as well act as the standby's peer.

const (
	movedPath = "/moved"
	// A handshake that offers nodeProtocol must show a node's certificate. No other is asked for one.
	nodeProtocol = "intentledger-node"

	tellOfMoveEvery, tellOfMoveWithin = time.Second, 5 * time.Second
)

// tellSuccessor returns once the standby has heard of a planned switch.
func (s *Server) tellSuccessor(ctx context.Context) {
	warning := rate.Sometimes{Interval: time.Hour}
	for turn, ticks := rand.Uint32(), time.Tick(tellOfMoveEvery); ; turn++ {
		select {
		case <-ctx.Done():
			return
		case <-ticks:
		}
		d := s.host.Directory()
		if d.GetDeparture().GetState() != standby.Moved || d.Departure.PauseMs == 0 { // A forced move has no pause.
			continue
		}
		addrs := d.Departure.To.Addrs
		err := s.tellOfMove(ctx, addrs[turn%uint32(len(addrs))], d)
		if err == nil {
			return
		}
		warning.Do(func() {
			s.log.Warn("cannot tell the standby that the ledger has moved; if it does not serve, run intentledger standby switch again", "err", err)
		})
	}
}

func (s *Server) tellOfMove(ctx context.Context, addr string, d *wire.Directory) error {
	news := url.Values{"from": {d.Cluster}, "to": {d.Departure.To.Cluster}, "number": {strconv.FormatUint(d.Departure.Number, 10)}}
	to, transport := url.URL{Scheme: "http", Host: addr, Path: movedPath, RawQuery: news.Encode()}, &http.Transport{DisableKeepAlives: true}
	if s.certs != nil {
		to.Scheme, transport.TLSClientConfig = "https", s.certs.PeerTLS()
		transport.TLSClientConfig.NextProtos = []string{nodeProtocol}
	} else if !netaddr.Loopback(addr) {
		return errors.New("a node with no certificates calls only loopback")
	}
	ctx, cancel := context.WithTimeout(ctx, tellOfMoveWithin)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, to.String(), nil)
	if err != nil {
		return err
	}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusNoContent {
		return nil
	}
	why, err := io.ReadAll(io.LimitReader(response.Body, 256))
	return errors.Join(fmt.Errorf("%s answers %s: %s", addr, response.Status, why), err)
}

func (s *Server) hearOfMove(w http.ResponseWriter, r *http.Request) {
	if err := s.takeOverFromNode(r); err != nil {
		s.refuseAtDoor(w, r, err)
		return
	}
	w.WriteHeader(http.StatusNoContent)
}

func (s *Server) takeOverFromNode(r *http.Request) error {
	d, news := s.host.Directory(), r.URL.Query()
	number, err := strconv.ParseUint(news.Get("number"), 10, 64)
	switch before := d.GetOrigin().GetPredecessors(); {
	case s.certs != nil && len(r.TLS.VerifiedChains) == 0:
		return connect.NewError(connect.CodePermissionDenied, "only a node may tell of a move")
	case err != nil || number == 0:
		return connect.NewError(connect.CodeInvalidArgument, "number: must be that of a switch")
	case len(before) == 0 || before[len(before)-1] != news.Get("from") || d.Cluster != news.Get("to"):
		return connect.NewError(connect.CodeFailedPrecondition, "this node is not of that standby")
	case !standby.Follows(d.Origin):
		return nil
	}
	if full := s.takeMonitorsPlace(r); full != nil {
		return connectError(full)
	}
	defer s.monitors.Return(budget.Plain, 1)
	reply, err := s.call(r.Context(), &wire.Command{Kind: &wire.Command_Arrive{Arrive: &v1.Arrival{Number: number}}}, func() {})
	if err = cmp.Or(err, connectError(reply.GetResult().GetError())); err == nil {
		s.log.Info("took the ledger over", "forced", false, "by", "the first cluster")
	}
	return err
}

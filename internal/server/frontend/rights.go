package frontend

import (
	"context"
	"strings"

	"connectrpc.com/connect/v2"
	"google.golang.org/protobuf/proto"

	"intentledger/api/intentledger/v1/ledgerv1connect"
	"intentledger/internal/server/rights"
	"intentledger/internal/server/wire"
)

// enforceRights stands before every unary method of the API, so that no handler can forget its key's rights. A stream's
// operations are judged one by one, in admit, and their results pass through rights.Withheld.
func (s *Server) enforceRights(next connect.ServerFunc) connect.ServerFunc {
	return func(ctx context.Context, spec connect.Spec, stream connect.ServerStream) error {
		if strings.HasPrefix(spec.Procedure, "/intentledger.") && spec.Procedure != ledgerv1connect.StreamExchangeProcedure {
			_, admitted := pathPriorities[spec.Procedure]
			stream = guardedCall{stream, s.keys, requestOf(ctx).who, admitted}
		}
		return next(ctx, spec, stream)
	}
}

type guardedCall struct {
	connect.ServerStream
	keys     *keyring
	who      *identity
	admitted bool // Its request goes through admit, which also counts a refusal.
}

// Receive checks the key again, since a body may come long after its headers.
func (c guardedCall) Receive(request any) error {
	if err := c.ServerStream.Receive(request); err != nil {
		return err
	}
	if err := c.keys.check(c.who); err != nil || c.admitted {
		return err
	}
	return connectError(rights.Check(c.who.key, request))
}

func (c guardedCall) Send(answer any) error {
	return c.ServerStream.Send(rights.Withheld(c.who.key, answer.(proto.Message)))
}

// sign tells a command's leader who sent it.
func (who *identity) sign(cmd *wire.Command) *wire.Command {
	cmd.KeyId, cmd.Scope = who.hash.ID(), who.key.Scope
	return cmd
}

package frontend

import (
	"context"
	"crypto/ed25519"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
)

func (b backupService) EndorseSigner(ctx context.Context, r *v1.EndorseSignerRequest) (*v1.EndorseSignerResponse, error) {
	d, err := b.enter(ctx, "")
	switch {
	case err != nil:
		return nil, err
	case len(r.Key) != ed25519.PublicKeySize:
		return nil, connect.Errorf(connect.CodeInvalidArgument, "key: must be an Ed25519 public key, of %d bytes", ed25519.PublicKeySize)
	case b.s.certs == nil:
		return nil, connect.Errorf(connect.CodeUnimplemented, "backups are signed only with --certs")
	}
	endorsement, err := b.s.certs.Endorse(d.Cluster, r.Key)
	b.s.log.Info("let a backup be signed", "by", requestOf(ctx).who.key.Name)
	return &v1.EndorseSignerResponse{Certificate: endorsement.Certificate, Proof: endorsement.Proof}, err
}

package backup

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"fmt"
	"slices"

	"connectrpc.com/connect/v2"

	v1 "intentledger/api/intentledger/v1"
	"intentledger/internal/common/certs"
	"intentledger/internal/tools/apiclient"
)

// Checksums find accidents, and a signature finds someone who can write to the folder. Each run of a backup makes
// a key that it never stores, and has a node endorse it. That key signs every manifest, even while the cluster is down:
//
//	authority → node's certificate → the run's key → manifest → each file's digest → each block's

// A Signature covers its manifest, without the Value and the checksum.
type Signature struct {
	certs.Endorsement
	// Earlier are the certificates of the runs that this one built on. A thief of one may have forged what
	// the folder held then, so a later signature counts only while none of them is revoked.
	Earlier []certs.Serial `json:"earlier,omitempty"`
	Value   []byte         `json:"value"`
}

type signer struct {
	key         ed25519.PrivateKey
	endorsement certs.Endorsement
}

// ErrUnsigned means that a backup has no signature. A forger can take one off.
var ErrUnsigned = errors.New("it is not signed")

// Verify checks the manifest's signature against the authorities in a file. Whatever is read afterwards is checked against the manifest.
func (f *Folder) Verify(caFile string) error {
	m := f.Manifest()
	if m.Signature == nil {
		return ErrUnsigned
	}
	if err := m.Signature.Check(m.Cluster, caFile, m.Signature.Earlier); err != nil {
		return fmt.Errorf("its signature cannot be trusted: %w", err)
	}
	covered, err := m.signedWith(*m.Signature, nil).encode()
	if err == nil && (len(m.Signature.Key) != ed25519.PublicKeySize || !ed25519.Verify(m.Signature.Key, covered, m.Signature.Value)) {
		return damaged(manifestName, "it has been changed since it was signed")
	}
	return err
}

func (m Manifest) signedWith(s Signature, value []byte) Manifest {
	s.Value, m.Signature = value, &s
	return m
}

// followedBy returns the signature that replaces this one, as yet without a Value. A new folder's is nil.
func (s *Signature) followedBy(next certs.Endorsement) (Signature, error) {
	if s == nil {
		return Signature{Endorsement: next}, nil
	}
	earlier := s.Earlier
	serial, err := s.Serial()
	if !bytes.Equal(s.Certificate, next.Certificate) && !slices.Contains(earlier, serial) {
		earlier = append(slices.Clone(earlier), serial)
	}
	return Signature{Endorsement: next, Earlier: earlier}, err
}

// StartSigning comes before Copy. It returns ErrUnsigned if the cluster cannot sign, or if the folder already holds an
// unsigned backup, which may have been forged. A signed one must pass Verify.
func (f *Folder) StartSigning(ctx context.Context, o Options, caFile string) error {
	isNew := f.Manifest().Cluster == ""
	if err := f.Verify(caFile); err != nil && !isNew {
		return err
	}
	public, private, err := ed25519.GenerateKey(nil)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, o.Timeout)
	defer cancel()
	err = apiclient.Retry(ctx, func() error {
		response, err := o.Client.Backup.EndorseSigner(ctx, &v1.EndorseSignerRequest{Key: public})
		if err == nil {
			f.signer = &signer{private, certs.Endorsement{Key: public, Certificate: response.Certificate, Proof: response.Proof}}
		}
		return err
	})
	if isNew && connect.CodeOf(err) == connect.CodeUnimplemented {
		return ErrUnsigned
	}
	return err
}

// sign does nothing with a nil signer.
func (s *signer) sign(m Manifest) (Manifest, error) {
	switch {
	case s == nil && m.Signature != nil:
		return m, errors.New("the backup is signed, so adding to it needs the cluster's authority; give --ca")
	case s == nil:
		return m, nil
	}
	signature, err := m.Signature.followedBy(s.endorsement)
	if err != nil {
		return m, err
	}
	covered, err := m.signedWith(signature, nil).encode()
	return m.signedWith(signature, ed25519.Sign(s.key, covered)), err
}

package certs

import (
	"crypto"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"path/filepath"
)

// An Endorsement is a node's word that the holder of a key may sign its cluster's backups. So whoever trusts the
// cluster's authority can check a backup, and there is no further secret to keep or to lose.
type Endorsement struct {
	Key         []byte `json:"key"`         // Ed25519.
	Certificate []byte `json:"certificate"` // The node's, in DER.
	Proof       []byte `json:"proof"`       // The node's signature.
}

// endorsed cannot be taken for anything that a node signs in a TLS handshake.
func endorsed(cluster string, key []byte) []byte {
	return fmt.Appendf(nil, "intentledger: backups of cluster %q may be signed by %x", cluster, key)
}

// Endorse signs with the node's own key.
func (n *Node) Endorse(cluster string, key []byte) (Endorsement, error) {
	pair, hash := n.inUse.Load().pair, crypto.SHA256
	if pair.Leaf.PublicKeyAlgorithm == x509.Ed25519 {
		hash = 0
	}
	proof, err := crypto.SignMessage(pair.PrivateKey.(crypto.Signer), rand.Reader, endorsed(cluster, key), hash)
	return Endorsement{Key: key, Certificate: pair.Leaf.Raw, Proof: proof}, err
}

var proofAlgorithms = map[x509.PublicKeyAlgorithm]x509.SignatureAlgorithm{
	x509.ECDSA: x509.ECDSAWithSHA256, x509.RSA: x509.SHA256WithRSA, x509.Ed25519: x509.PureEd25519,
}

// ErrOtherAuthority means that an endorsement is not by a node of the given authorities.
var ErrOtherAuthority = errors.New("it was signed under another authority")

// Serial is that of the node's certificate.
func (e Endorsement) Serial() (Serial, error) {
	cert, err := x509.ParseCertificate(e.Certificate)
	if err != nil {
		return "", err
	}
	return serialOf(cert.SerialNumber), nil
}

// Check heeds the list of revoked certificates that lies beside the authorities' file, for the earlier
// signers of the same backup too. It ignores dates, since a backup outlives the certificate.
func (e Endorsement) Check(cluster, caFile string, earlier []Serial) error {
	text, err := ReadText(caFile)
	if err != nil {
		return err
	}
	authorities, err := parseAuthorities(string(text))
	if err != nil {
		return fmt.Errorf("%s: %w", caFile, err)
	}
	_, revoked, err := readList(filepath.Dir(caFile))
	if err != nil {
		return err
	}
	cert, err := x509.ParseCertificate(e.Certificate)
	if err != nil {
		return err
	}
	if !signedByAny(cert, authorities) {
		return fmt.Errorf("%w than that of %s", ErrOtherAuthority, caFile)
	}
	for _, serial := range earlier {
		if err := revoked.checkSerial(serial); err != nil {
			return fmt.Errorf("%w, and it signed an earlier run", err)
		}
	}
	return errors.Join(revoked.check(cert), cert.CheckSignature(proofAlgorithms[cert.PublicKeyAlgorithm], endorsed(cluster, e.Key), e.Proof))
}

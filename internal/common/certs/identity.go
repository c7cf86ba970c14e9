package certs

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
)

// files are the texts of the part of a node's folder that may change while it runs.
type files struct{ ca, cert, key string }

func readFiles(dir string) (files, error) {
	ca, caErr := ReadText(filepath.Join(dir, CAFile))
	cert, certErr := ReadText(filepath.Join(dir, nodeCertFile))
	key, keyErr := ReadText(filepath.Join(dir, nodeKeyFile))
	return files{string(ca), string(cert), string(key)}, errors.Join(caErr, certErr, keyErr)
}

// An identity is a node's certificate and the authorities that it trusts. It never changes.
type identity struct {
	source      files
	pair        tls.Certificate
	issuer      *x509.Certificate
	authorities []*x509.Certificate
	pool        *x509.CertPool
	revoked     revocations
	lists       string // that name those, in PEM
}

// parseIdentity checks that a node with these files would be accepted by one that trusts the
// same authorities: at each of the hosts, and when it dials.
func parseIdentity(source files, hosts []string) (*identity, error) {
	pair, err := tls.X509KeyPair([]byte(source.cert), []byte(source.key))
	if err != nil {
		return nil, fmt.Errorf("%s and %s: %w", nodeCertFile, nodeKeyFile, err)
	}
	authorities, err := parseAuthorities(source.ca)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", CAFile, err)
	}
	revoked, err := parseRevocations(source.cert)
	if err = cmp.Or(err, revoked.check(pair.Leaf)); err != nil {
		return nil, fmt.Errorf("%s: %w", nodeCertFile, err)
	}
	pool := x509.NewCertPool()
	for _, authority := range authorities {
		pool.AddCert(authority)
	}
	for _, host := range hosts {
		if _, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: pool, DNSName: host}); err != nil {
			return nil, fmt.Errorf("%s: %w", nodeCertFile, err)
		}
	}
	chains, err := pair.Leaf.Verify(x509.VerifyOptions{Roots: pool, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}})
	if err != nil {
		return nil, fmt.Errorf("%s, for calling other nodes: %w", nodeCertFile, err)
	}
	chain := chains[0]
	return &identity{
		source: source, pair: pair, issuer: chain[len(chain)-1], authorities: authorities, pool: pool,
		revoked: revoked, lists: joinLists("", source.cert),
	}, nil
}

// parseAuthorities is stricter than x509.CertPool, which skips what it cannot read. A file that
// was cut short would then lose an authority without a word, and shut out the nodes that it signed.
func parseAuthorities(text string) ([]*x509.Certificate, error) {
	var authorities []*x509.Certificate
	rest := []byte(text)
	for len(rest) > 0 {
		var block *pem.Block
		block, rest = pem.Decode(rest)
		if block == nil {
			return nil, errors.New("it does not end with a whole PEM certificate")
		}
		authority, err := x509.ParseCertificate(block.Bytes)
		if err != nil {
			return nil, err
		}
		authorities = append(authorities, authority)
	}
	if len(authorities) == 0 {
		return nil, errors.New("it is empty")
	}
	if len(authorities) != strings.Count(text, "-----BEGIN") {
		return nil, errors.New("one of its PEM certificates is damaged")
	}
	return authorities, nil
}

// trusts ignores dates, so that a certificate that has expired can still be renewed.
func (id *identity) trusts(other *identity) bool { return signedByAny(other.pair.Leaf, id.authorities) }

func signedByAny(cert *x509.Certificate, authorities []*x509.Certificate) bool {
	return slices.ContainsFunc(authorities, func(authority *x509.Certificate) bool { return cert.CheckSignatureFrom(authority) == nil })
}

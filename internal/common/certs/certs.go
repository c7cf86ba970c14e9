// Package certs makes and loads the files that secure a cluster.
//
//	DIR/ca.crt                  for clients, to recognize the nodes
//	DIR/ca.key                  signs nodes' certificates; no node needs it
//	DIR/first.key               the first operator key; no node needs it
//	DIR/first.sha256            its hash
//	DIR/nodes/HOST/             all that one node needs:
//	    ca.crt  node.crt  node.key  first.sha256
//
// The authority signs nodes only, so any certificate from it admits its holder as a node.
package certs

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/hex"
	"fmt"
	"os"
	"path/filepath"

	"intentledger/internal/common/apikey"
)

// The names of the files.
const (
	CAFile        = "ca.crt"
	CAKeyFile     = "ca.key"
	FirstKeyFile  = "first.key"
	firstHashFile = "first.sha256"
	nodeCertFile  = "node.crt"
	nodeKeyFile   = "node.key"
	nodesFolder   = "nodes"
)

// A Node is the content of one node's folder.
type Node struct {
	ClientTLS *tls.Config // For the port that clients use.
	PeerTLS   *tls.Config // For both ends of a connection between nodes.
	FirstKey  apikey.Hash
}

// LoadNode reads a node's folder, and checks that others will accept its certificate at
// each of the given hosts.
func LoadNode(dir string, hosts ...string) (*Node, error) {
	cert, err := loadPair(dir, nodeCertFile, nodeKeyFile)
	if err != nil {
		return nil, err
	}
	authority, err := LoadPool(filepath.Join(dir, CAFile))
	if err != nil {
		return nil, err
	}
	for _, host := range hosts {
		if _, err := cert.Leaf.Verify(x509.VerifyOptions{Roots: authority, DNSName: host}); err != nil {
			return nil, fmt.Errorf("%s: %w", filepath.Join(dir, nodeCertFile), err)
		}
	}
	first, err := loadHash(dir)
	if err != nil {
		return nil, err
	}
	own := []tls.Certificate{cert}
	return &Node{
		ClientTLS: &tls.Config{Certificates: own, MinVersion: tls.VersionTLS12},
		PeerTLS: &tls.Config{
			Certificates: own,
			MinVersion:   tls.VersionTLS13,
			RootCAs:      authority,
			ClientCAs:    authority,
			ClientAuth:   tls.RequireAndVerifyClientCert,
		},
		FirstKey: first,
	}, nil
}

// LoadPool reads a file of certificate authorities.
func LoadPool(path string) (*x509.CertPool, error) {
	data, err := ReadText(path)
	if err != nil {
		return nil, err
	}
	pool := x509.NewCertPool()
	if !pool.AppendCertsFromPEM(data) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return pool, nil
}

// ReadText reads a file without the byte order mark and white space that editors add.
func ReadText(path string) ([]byte, error) {
	data, err := os.ReadFile(path)
	return bytes.TrimSpace(bytes.TrimPrefix(data, []byte("\ufeff"))), err
}

func loadPair(dir, certFile, keyFile string) (tls.Certificate, error) {
	cert, err := ReadText(filepath.Join(dir, certFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	key, err := ReadText(filepath.Join(dir, keyFile))
	if err != nil {
		return tls.Certificate{}, err
	}
	pair, err := tls.X509KeyPair(cert, key)
	if err != nil {
		return pair, fmt.Errorf("%s and %s in %s: %w", certFile, keyFile, dir, err)
	}
	return pair, nil
}

func loadHash(dir string) (apikey.Hash, error) {
	path := filepath.Join(dir, firstHashFile)
	text, err := ReadText(path)
	if err != nil {
		return apikey.Hash{}, err
	}
	hash, err := hex.DecodeString(string(text))
	if err != nil || len(hash) != len(apikey.Hash{}) {
		return apikey.Hash{}, fmt.Errorf("%s holds no SHA-256 in hexadecimal", path)
	}
	return apikey.Hash(hash), nil
}

package certs

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/hex"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"time"

	"intentledger/internal/common/apikey"
	"intentledger/internal/common/durable"
)

const (
	authorityLife = 20 * 365 * 24 * time.Hour
	nodeLife      = 2 * 365 * 24 * time.Hour
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9_][A-Za-z0-9_-]*(\.[A-Za-z0-9_-]+)*$`)

// An Authority issues the folders of one cluster's nodes.
type Authority struct {
	dir    string
	signer tls.Certificate
	// Created is set if OpenAuthority made the authority and the first key.
	Created bool
}

// OpenAuthority opens the authority in dir. If dir is empty or absent it makes one there.
func OpenAuthority(dir string) (*Authority, error) {
	entries, err := os.ReadDir(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	a := &Authority{dir: dir, Created: len(entries) == 0}
	if a.Created {
		if err := a.create(); err != nil {
			return nil, err
		}
	}
	if a.signer, err = loadPair(dir, CAFile, CAKeyFile); err != nil {
		return nil, fmt.Errorf("%s is neither empty nor a usable authority: %w", dir, err)
	}
	return a, nil
}

func (a *Authority) create() error {
	err := issue(a.dir, CAFile, CAKeyFile, nil, authorityLife, &x509.Certificate{
		Subject:               pkix.Name{CommonName: "intentledger " + rand.Text()},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		BasicConstraintsValid: true,
		IsCA:                  true,
		MaxPathLenZero:        true,
	})
	if err != nil {
		return err
	}
	return a.NewFirstKey()
}

// NewFirstKey makes a first key, and puts its hash in every node's folder.
func (a *Authority) NewFirstKey() error {
	secret := apikey.New()
	hash := apikey.HashOf(secret)
	err := errors.Join(
		write(a.dir, FirstKeyFile, []byte(secret+"\n"), private),
		write(a.dir, firstHashFile, []byte(hex.EncodeToString(hash[:])+"\n"), public))
	if err != nil {
		return err
	}
	return a.eachNode(func(nodeDir string) error { return a.share(nodeDir, firstHashFile) })
}

func (a *Authority) eachNode(update func(nodeDir string) error) error {
	nodes, err := os.ReadDir(filepath.Join(a.dir, nodesFolder))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, node := range nodes {
		if node.IsDir() {
			err = errors.Join(err, update(NodeDir(a.dir, node.Name())))
		}
	}
	return err
}

// CheckHost returns an error unless a certificate can name host.
func CheckHost(host string) error {
	ip := net.ParseIP(host)
	if ip.IsUnspecified() || ip == nil && (len(host) > 253 || !hostName.MatchString(host)) {
		return fmt.Errorf("%q is not a host name or IP address at which a node can be reached (leave out the port)", host)
	}
	return nil
}

// NodeDir is the folder, under the authority's, of the node whose first host is host.
func NodeDir(dir, host string) string {
	return filepath.Join(dir, nodesFolder, host)
}

// IssueNode writes the folder of a node that is reached at the given hosts, and returns its
// path. The certificate is also good on loopback, for commands run on the node's machine.
func (a *Authority) IssueNode(hosts ...string) (string, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: "intentledger node"},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
		DNSNames:    []string{"localhost"},
		IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1), net.IPv6loopback},
	}
	for _, host := range hosts {
		if err := CheckHost(host); err != nil {
			return "", err
		}
		if ip := net.ParseIP(host); ip != nil {
			template.IPAddresses = append(template.IPAddresses, ip)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
	if err := a.keepReplaced(hosts[0]); err != nil {
		return "", err
	}
	dir := NodeDir(a.dir, hosts[0])
	if err := issue(dir, nodeCertFile, nodeKeyFile, &a.signer, nodeLife, template); err != nil {
		return "", err
	}
	return dir, errors.Join(a.share(dir, CAFile), a.share(dir, firstHashFile), a.shareList(dir))
}

// share copies one of the authority's public files to a node's folder.
func (a *Authority) share(nodeDir, file string) error {
	data, err := os.ReadFile(filepath.Join(a.dir, file))
	if err != nil {
		return err
	}
	return write(nodeDir, file, data, public)
}

// issue writes a new key and its certificate, which is self-signed if signer is nil.
func issue(dir, certFile, keyFile string, signer *tls.Certificate, life time.Duration, template *x509.Certificate) error {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return err
	}
	if signer == nil {
		signer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	// A node must start even if its clock has been reset.
	template.NotBefore, template.NotAfter = time.Unix(0, 0), time.Now().Add(life)
	certDER, err := x509.CreateCertificate(rand.Reader, template, signer.Leaf, key.Public(), signer.PrivateKey)
	if err != nil {
		return err
	}
	keyDER, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return err
	}
	return errors.Join(
		write(dir, keyFile, pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}), private),
		write(dir, certFile, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}), public))
}

const (
	private fs.FileMode = 0o600
	public  fs.FileMode = 0o644
)

// write replaces a file by renaming, so that a secret never inherits an old file's mode.
func write(dir, file string, data []byte, mode fs.FileMode) error {
	if err := durable.MakeDir(dir); err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(dir, file), data, mode)
}

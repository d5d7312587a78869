package network

import (
	"crypto/ed25519"
	"crypto/hkdf"
	"crypto/rand"
	"crypto/sha256"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"io/fs"
	"math/big"
	"net"
	"os"
	"path/filepath"
	"slices"
	"time"
)

// ServerName is in every node's certificate. Nodes are equally trusted, so a
// caller checks that it reached the cluster, not which node.
const ServerName = "node.mayfly.internal"

const authorityName = "Mayfly cluster"

// identity is a node's certificate, signed by an authority whose key every
// node derives from the cluster secret. There are no files to hand out, and
// nothing expires: changing the secret is what revokes.
type identity struct {
	certificate            tls.Certificate
	roots                  *x509.CertPool
	caPEM, certPEM, keyPEM []byte
}

// newIdentity derives the cluster's certificate authority from the secret, and has it sign a fresh key for this node.
func newIdentity(secret string, addresses []string) (*identity, error) {
	seed, err := hkdf.Key(sha256.New, []byte(secret), nil, "mayfly authority v1", ed25519.SeedSize)
	if err != nil {
		return nil, err
	}
	caKey := ed25519.NewKeyFromSeed(seed)
	ca := template(authorityName)
	ca.SerialNumber = big.NewInt(1)
	ca.KeyUsage = x509.KeyUsageCertSign
	ca.IsCA = true
	ca.BasicConstraintsValid = true

	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		return nil, err
	}
	caDER, caErr := x509.CreateCertificate(rand.Reader, ca, ca, caKey.Public(), caKey)
	certDER, certErr := x509.CreateCertificate(rand.Reader, nodeTemplate(addresses), ca, public, caKey)
	keyDER, keyErr := x509.MarshalPKCS8PrivateKey(key)
	if err := errors.Join(caErr, certErr, keyErr); err != nil {
		return nil, err
	}
	id := &identity{
		certificate: tls.Certificate{Certificate: [][]byte{certDER}, PrivateKey: key},
		roots:       x509.NewCertPool(),
		caPEM:       pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: caDER}),
		certPEM:     pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certDER}),
		keyPEM:      pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: keyDER}),
	}
	id.roots.AppendCertsFromPEM(id.caPEM)
	return id, nil
}

func template(name string) *x509.Certificate {
	return &x509.Certificate{
		Subject:   pkix.Name{CommonName: name},
		NotBefore: time.Date(2000, 1, 1, 0, 0, 0, 0, time.UTC),
		NotAfter:  time.Date(9999, 12, 31, 23, 59, 59, 0, time.UTC),
	}
}

func nodeTemplate(addresses []string) *x509.Certificate {
	node := template(ServerName)
	node.KeyUsage = x509.KeyUsageDigitalSignature
	node.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth}
	node.DNSNames = []string{ServerName}
	for _, address := range addresses {
		host := hostOf(address)
		if ip := net.ParseIP(host); ip != nil {
			node.IPAddresses = append(node.IPAddresses, ip)
		} else if host != "" {
			node.DNSNames = append(node.DNSNames, host)
		}
	}
	return node
}

// ClientTLS configures a call to another node; nil when links are plain.
func (n *Network) ClientTLS() *tls.Config {
	if n.identity == nil {
		return nil
	}
	return &tls.Config{
		MinVersion:   tls.VersionTLS13,
		Certificates: []tls.Certificate{n.identity.certificate},
		RootCAs:      n.identity.roots,
		ServerName:   ServerName,
	}
}

// AuthorityPEM lets an instance recognise a gateway; nil when links are plain.
func (n *Network) AuthorityPEM() []byte {
	if n.identity == nil {
		return nil
	}
	return n.identity.caPEM
}

// Files are the paths of a node's credentials, in PEM.
type Files struct{ CA, Cert, Key string }

func filesIn(dir string) Files {
	return Files{filepath.Join(dir, "ca.pem"), filepath.Join(dir, "node.pem"), filepath.Join(dir, "node-key.pem")}
}

// MayWriteFiles reports whether WriteFiles would replace nothing in dir but what a node has written there.
func MayWriteFiles(dir string) bool {
	files := filesIn(dir)
	text, _ := os.ReadFile(files.CA) // an absent one has no block
	if block, _ := pem.Decode(text); block != nil {
		ca, err := x509.ParseCertificate(block.Bytes)
		return err == nil && ca.Subject.CommonName == authorityName
	}
	return !slices.ContainsFunc([]string{files.CA, files.Cert, files.Key}, func(path string) bool {
		info, err := os.Lstat(path)
		return !errors.Is(err, fs.ErrNotExist) && (err != nil || info.Size() > 0) // a loss of power may leave a file empty
	})
}

// WriteFiles stores the node's credentials in dir, for libraries that read
// them from disk. It returns the zero Files when links are plain.
func (n *Network) WriteFiles(dir string) (Files, error) {
	if n.identity == nil {
		return Files{}, nil
	}
	files := filesIn(dir)
	return files, errors.Join(
		os.MkdirAll(dir, 0o700),
		os.WriteFile(files.CA, n.identity.caPEM, 0o600),
		os.WriteFile(files.Cert, n.identity.certPEM, 0o600),
		os.WriteFile(files.Key, n.identity.keyPEM, 0o600),
	)
}

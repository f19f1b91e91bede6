package cli_test

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/perkv/perkv/client"
	"github.com/perkv/perkv/internal/testutil/testtier"
)

func loadTLSConfig(directory string) (*tls.Config, error) {
	authority, err := os.ReadFile(filepath.Join(directory, "ca.crt"))
	if err != nil {
		return nil, err
	}
	authorities := x509.NewCertPool()
	if !authorities.AppendCertsFromPEM(authority) {
		return nil, errors.New("ca.crt holds no PEM certificate")
	}
	return &tls.Config{
		MinVersion: tls.VersionTLS13,
		RootCAs:    authorities,
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			pair, err := tls.LoadX509KeyPair(filepath.Join(directory, "client.crt"), filepath.Join(directory, "client.key"))
			return &pair, err
		},
	}, nil
}

func TestDocumentedTLSConfigConnects(t *testing.T) {
	testtier.RequireIntegration(t)
	t.Parallel()
	s, directory, address := newShell(t), t.TempDir(), findFreeAddress(t)
	s.setVariable("PERKV_CERTS_DIRECTORY", directory)
	s.runCommand("certs", "create")
	s.startCommand("meta", "--data-directory", t.TempDir(), "--listen", address, "--join", address)
	waitUntil(t, "the node listens", func() bool { return isListening(address) })
	s.runCommand("init", "--endpoints", address)
	config, err := loadTLSConfig(directory)
	if err != nil {
		t.Fatal(err)
	}
	db, err := client.NewClient(t.Context(), client.Config{Endpoints: []string{address}, TLS: config})
	if err != nil {
		t.Fatal(err)
	}
	db.Close()
}

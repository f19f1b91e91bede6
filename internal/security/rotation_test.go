package security

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"os"
	"testing"
	"time"
)

func TestReplacedNodeKeyKeepsHosts(t *testing.T) {
	directory := createDirectory(t, "db1.example.com", "192.0.2.1")
	requireSuccess(t, os.Remove(getKeyPath(directory, "node")))
	requireSuccess(t, CreateCertificates(directory))
	pair, err := loadKeyPair(directory, "node")
	requireSuccess(t, err)
	requireSuccess(t, pair.Leaf.VerifyHostname("db1.example.com"))
	requireSuccess(t, pair.Leaf.VerifyHostname("192.0.2.1"))

	requireSuccess(t, os.WriteFile(getCertificatePath(directory, "node"), []byte("damaged"), 0o600))
	requireError(t, CreateCertificates(directory), "--hosts")
}

func TestReloadRefusesACertificateThatCallersWouldReject(t *testing.T) {
	const host = "db1.example.com"
	for name, test := range map[string]struct {
		changeTemplate func(*x509.Certificate)
		isAccepted     bool
	}{
		"renewed":                 {func(*x509.Certificate) {}, true},
		"other host dropped":      {func(template *x509.Certificate) { template.DNSNames = []string{host} }, true},
		"advertised host dropped": {func(template *x509.Certificate) { template.DNSNames = nil }, false},
		"not yet valid":           {func(template *x509.Certificate) { template.NotBefore = time.Now().Add(time.Hour) }, false},
		"only for servers": {func(template *x509.Certificate) {
			template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth}
		}, false},
		"only for clients": {func(template *x509.Certificate) {
			template.ExtKeyUsage = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
		}, false},
	} {
		t.Run(name, func(t *testing.T) {
			directory := createDirectory(t, host, "db2.example.com")
			config, err := LoadServerConfig(directory, host)
			requireSuccess(t, err)
			authority, err := loadKeyPair(directory, authorityName)
			requireSuccess(t, err)
			previous, err := loadKeyPair(directory, "node")
			requireSuccess(t, err)
			template := *previous.Leaf
			test.changeTemplate(&template)
			encoded, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, template.PublicKey, authority.PrivateKey)
			requireSuccess(t, err)
			requireSuccess(t, writePEMFile(getCertificatePath(directory, "node"), os.O_TRUNC, 0o644, "CERTIFICATE", encoded))

			current, err := config.GetCertificate(&tls.ClientHelloInfo{})
			requireSuccess(t, err)
			if isAccepted := !current.Leaf.Equal(previous.Leaf); isAccepted != test.isAccepted {
				t.Fatalf("isAccepted=%t: expected %t", isAccepted, test.isAccepted)
			}
		})
	}
}

func TestStartRefusesACertificateWithoutTheAdvertisedHost(t *testing.T) {
	directory := createDirectory(t, "db1.example.com", "192.0.2.1")
	_, err := LoadServerConfig(directory, "db1.example.com", "192.0.2.1", "localhost", "::1")
	requireSuccess(t, err)
	_, err = LoadServerConfig(directory, "192.0.2.2")
	requireError(t, err, `node.crt lacks the advertised host "192.0.2.2"`)
}

func TestServiceReloadsAfterNodeFilesAreReplacedByGatewayFiles(t *testing.T) {
	oldDirectory, newDirectory, directory := createDirectory(t), createDirectory(t), t.TempDir()
	copyFiles(t, oldDirectory, directory, "ca.crt", "node.crt", "node.key")
	server, client, err := LoadServiceConfigs(directory)
	requireSuccess(t, err)
	requireSuccess(t, os.Remove(getKeyPath(directory, "node")))
	requireSuccess(t, os.Remove(getCertificatePath(directory, "node")))
	verifyCaller := func(source string) error {
		pair, err := loadKeyPair(source, "client")
		requireSuccess(t, err)
		return server.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{pair.Leaf}})
	}
	requireSuccess(t, verifyCaller(oldDirectory)) // Without either key, the previous files stay in use.

	copyFiles(t, newDirectory, directory, "ca.crt", "gateway.crt", "gateway.key")
	requireSuccess(t, verifyCaller(newDirectory))
	requireError(t, verifyCaller(oldDirectory), "unknown authority")
	current, err := client.GetClientCertificate(&tls.CertificateRequestInfo{})
	requireSuccess(t, err)
	if role := getCertificateRole(current.Leaf); role != RoleClient {
		t.Errorf("role=%s: expected %s", role, RoleClient)
	}
}

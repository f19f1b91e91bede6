package security

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"slices"
	"strings"
	"testing"
)

// replaceAuthority performs the steps of docs/security.md in directory, and calls reloadFiles after each.
func replaceAuthority(t *testing.T, directory, newDirectory, name string, reloadFiles func()) {
	t.Helper()
	var authorities []byte
	for _, source := range []string{directory, newDirectory} {
		authority, err := os.ReadFile(getCertificatePath(source, authorityName))
		requireSuccess(t, err)
		authorities = slices.Concat(authorities, authority)
	}
	requireSuccess(t, os.WriteFile(getCertificatePath(directory, authorityName), authorities, 0o600))
	reloadFiles()
	copyFiles(t, newDirectory, directory, name+".crt", name+".key")
	reloadFiles()
	copyFiles(t, newDirectory, directory, "ca.crt")
	reloadFiles()
}

func TestNodesAcceptEachOtherAtEachStepOfARotation(t *testing.T) {
	const host = "db1.example.com"
	for expectedFailure, newHosts := range map[string][]string{"": {host}, "lacks the advertised host": {"db2.example.com"}} {
		directory := createDirectory(t, host)
		node, err := LoadNodeCredentials(directory, host)
		requireSuccess(t, err)
		replaceAuthority(t, directory, createDirectory(t, newHosts...), "node", func() {
			server, err := node.Server.GetCertificate(&tls.ClientHelloInfo{})
			requireSuccess(t, err)
			requireSuccess(t, node.Client.VerifyConnection(tls.ConnectionState{ServerName: host, PeerCertificates: []*x509.Certificate{server.Leaf}}))
			client, err := node.Client.GetClientCertificate(&tls.CertificateRequestInfo{})
			requireSuccess(t, err)
			requireSuccess(t, node.Server.VerifyConnection(tls.ConnectionState{PeerCertificates: []*x509.Certificate{client.Leaf}}))
		})
		if failure := node.GetReloadFailure(); (failure == "") != (expectedFailure == "") || !strings.Contains(failure, expectedFailure) {
			t.Errorf("new_hosts=%q: the reload failure is %q: expected %q", newHosts, failure, expectedFailure)
		}
	}
}

func TestServiceKeepsItsCertificateIfTheNewOneHasOnlyLoopbackHosts(t *testing.T) {
	const host = "gateway.example.com"
	directory := t.TempDir()
	copyFiles(t, createDirectory(t, host), directory, "ca.crt", "gateway.crt", "gateway.key")
	server, _, err := LoadServiceConfigs(directory)
	requireSuccess(t, err)
	replaceAuthority(t, directory, createDirectory(t), gatewayName, func() {
		current, err := server.GetCertificate(&tls.ClientHelloInfo{})
		requireSuccess(t, err)
		requireSuccess(t, current.Leaf.VerifyHostname(host))
	})
}

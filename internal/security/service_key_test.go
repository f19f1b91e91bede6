package security

import (
	"crypto/tls"
	"testing"
)

func TestServiceUsesTheNodeKeyOnlyWithoutAGatewayKey(t *testing.T) {
	completeDirectory, nodeDirectory := createDirectory(t), t.TempDir()
	copyFiles(t, completeDirectory, nodeDirectory, "ca.crt", "node.crt", "node.key")
	for directory, expectedRole := range map[string]Role{completeDirectory: RoleClient, nodeDirectory: RoleNode} {
		server, client, err := LoadServiceConfigs(directory)
		requireSuccess(t, err)
		serverPair, err := server.GetCertificate(&tls.ClientHelloInfo{})
		requireSuccess(t, err)
		clientPair, err := client.GetClientCertificate(&tls.CertificateRequestInfo{})
		requireSuccess(t, err)
		serverRole, clientRole := getCertificateRole(serverPair.Leaf), getCertificateRole(clientPair.Leaf)
		if serverRole != expectedRole || clientRole != expectedRole {
			t.Errorf("server_role=%s client_role=%s: expected %s", serverRole, clientRole, expectedRole)
		}
	}
}

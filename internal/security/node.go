package security

import (
	"context"
	"crypto/tls"
	"time"

	"github.com/perkv/perkv/internal/retry"
)

const reloadInterval = time.Second

// NodeCredentials is the files ca.crt, node.crt and node.key of one node. Both configurations always use the same version of them:
// if the listener kept an old certificate while the dialer dropped the old authority, no node would accept another.
type NodeCredentials struct {
	Server, Client *tls.Config // As from LoadServerConfig and LoadClientConfig.
	loader         *credentialLoader
}

// LoadNodeCredentials loads the files in directory. A node.crt that lacks one of advertisedHosts is refused, at the start and at a reload.
func LoadNodeCredentials(directory string, advertisedHosts ...string) (*NodeCredentials, error) {
	loader, err := newCredentialLoader(directory, RoleNode.String, advertisedHosts...)
	if err != nil {
		return nil, err
	}
	return &NodeCredentials{newServerConfig(loader), newClientConfig(loader), loader}, nil
}

// WatchFiles reloads the files of serverConfig, a result of this package, until ctx ends. A failure is then logged and reported without
// any handshake, which an established cluster or gateway may not have until the next step of a rotation cuts it off.
func WatchFiles(ctx context.Context, serverConfig *tls.Config) {
	for retry.Sleep(ctx, reloadInterval) == nil {
		_, _ = serverConfig.GetCertificate(&tls.ClientHelloInfo{}) // It falls back to the last valid files.
	}
}

// GetReloadFailure returns why the latest reload has rejected the files, or "". It performs no I/O.
func (c *NodeCredentials) GetReloadFailure() string { return c.loader.getLastFailure() }

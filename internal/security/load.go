package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// LoadServerConfig returns the configuration of a node's listeners, from ca.crt, node.crt and node.key in directory.
// It requires a client certificate with a role. Each handshake uses the current content of the files. A node.crt
// that lacks one of advertisedHosts is refused, at the start and at a reload.
func LoadServerConfig(directory string, advertisedHosts ...string) (*tls.Config, error) {
	node, err := LoadNodeCredentials(directory, advertisedHosts...)
	if err != nil {
		return nil, err
	}
	return node.Server, nil
}

// LoadServiceConfigs returns the configurations with which a gateway or TiKV front end serves its callers and reaches
// the cluster. Each handshake uses gateway.key, unless directory has only node.key, which has every permission.
func LoadServiceConfigs(directory string) (server, client *tls.Config, err error) {
	loader, err := newCredentialLoader(directory, func() string {
		if !hasKey(directory, gatewayName) && hasKey(directory, RoleNode.String()) {
			return RoleNode.String()
		}
		return gatewayName
	})
	if err != nil {
		return nil, nil, err
	}
	return newServerConfig(loader), newClientConfig(loader), nil
}

func hasKey(directory, name string) bool {
	_, err := os.Stat(getKeyPath(directory, name))
	return err == nil
}

func newServerConfig(loader *credentialLoader) *tls.Config {
	return &tls.Config{
		MinVersion:             tls.VersionTLS13,
		SessionTicketsDisabled: true,
		ClientAuth:             tls.RequireAnyClientCert, // VerifyConnection verifies it against the current authority.
		GetCertificate: func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			return &loader.getCredentials().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			err := loader.getCredentials().verifyChain(state.PeerCertificates, x509.ExtKeyUsageClientAuth)
			if err == nil && GetRole(state) == RoleNone {
				err = errors.New("client certificate names no role in its organizational unit")
			}
			return wrapVerificationError(state, err)
		},
	}
}

// LoadClientConfig returns the configuration for connections to nodes, from ca.crt and the certificate and key of role
// in directory. RoleNone selects the first of admin, client, readonly and node whose key exists. Each handshake uses
// the current content of the files.
//
// The configuration verifies the server's authority, role and DNS name. crypto/tls does not pass it the host if that
// is an IP address; package transport checks that case with VerifyNode.
func LoadClientConfig(directory string, role Role) (*tls.Config, error) {
	if role == RoleNone {
		roles := []Role{RoleAdmin, RoleClient, RoleReadOnly, RoleNode}
		index := slices.IndexFunc(roles, func(role Role) bool { return hasKey(directory, role.String()) })
		if index < 0 {
			return nil, fmt.Errorf("directory %q has no admin.key, client.key, readonly.key or node.key: "+
				"create them with perkv certs create", directory)
		}
		role = roles[index]
	}
	loader, err := newCredentialLoader(directory, role.String)
	if err != nil {
		return nil, err
	}
	return newClientConfig(loader), nil
}

func newClientConfig(loader *credentialLoader) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // RootCAs cannot be reloaded, so VerifyConnection replaces the default verification.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			current := loader.getCredentials() // The server's alert would not name the expiry.
			return &current.certificate, wrapVerificationError(tls.ConnectionState{}, current.checkExpiry())
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			// The role is checked first, because its error is clearer than that of the key usage.
			if err := VerifyNode(state, state.ServerName); err != nil {
				return err
			}
			err := loader.getCredentials().verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			return wrapVerificationError(state, err)
		},
	}
}

// credentials is an immutable, consistent version of the files of one role.
type credentials struct {
	name        string // Of the files, without their extension.
	contents    [][]byte
	authorities *x509.CertPool
	certificate tls.Certificate
	isTrusted   bool // One of authorities signed certificate. A process may start without that, if its peers trust another.
}

func (c *credentials) checkExpiry() error {
	leaf := c.certificate.Leaf
	if !time.Now().After(leaf.NotAfter) {
		return nil
	}
	return x509.CertificateInvalidError{
		Cert: leaf, Reason: x509.Expired, Detail: fmt.Sprintf("the local %s.crt expired at %s", c.name, leaf.NotAfter.Format(time.RFC3339)),
	}
}

// hasRemoteHost reports whether the certificate lists a host that another machine can dial.
func (c *credentials) hasRemoteHost() bool {
	return slices.ContainsFunc(c.certificate.Leaf.DNSNames, func(name string) bool { return name != "localhost" }) ||
		slices.ContainsFunc(c.certificate.Leaf.IPAddresses, func(address net.IP) bool { return !address.IsLoopback() })
}

func (c *credentials) verifyChain(chain []*x509.Certificate, usage x509.ExtKeyUsage) error {
	if len(chain) == 0 {
		return errors.New("peer presented no certificate")
	}
	intermediates := x509.NewCertPool()
	for _, certificate := range chain[1:] {
		intermediates.AddCert(certificate)
	}
	_, err := chain[0].Verify(x509.VerifyOptions{
		Roots: c.authorities, Intermediates: intermediates, KeyUsages: []x509.ExtKeyUsage{usage},
	})
	return err
}

type credentialLoader struct {
	directory       string
	selectName      func() string // Returns the name of the files for a reload.
	advertisedHosts []string

	lastFailure atomic.Value // The error of the previous reload as a string, which is logged once.

	mutex   sync.Mutex // It serializes the reloads.
	current *credentials
}

func (l *credentialLoader) getLastFailure() string {
	failure, _ := l.lastFailure.Load().(string)
	return failure
}

func newCredentialLoader(directory string, selectName func() string, advertisedHosts ...string) (*credentialLoader, error) {
	loader := &credentialLoader{directory: directory, selectName: selectName, advertisedHosts: advertisedHosts}
	if err := loader.reloadFiles(); err != nil {
		return nil, fmt.Errorf("load %s certificate from directory %q: %w", selectName(), directory, err)
	}
	return loader, nil
}

// getCredentials returns the last valid version of the files, which are inconsistent while they are being replaced.
func (l *credentialLoader) getCredentials() *credentials {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch err := l.reloadFiles(); {
	case err == nil:
		l.lastFailure.Store("")
	case err.Error() != l.getLastFailure():
		l.lastFailure.Store(err.Error())
		slog.Error("certificate reload failed: the previous files stay in use", "directory", l.directory, "error", err)
	}
	return l.current
}

// reloadFiles compares contents and not modification times, which copying tools may preserve.
func (l *credentialLoader) reloadFiles() error {
	name := l.selectName()
	authority, authorityErr := os.ReadFile(getCertificatePath(l.directory, authorityName))
	certificate, certificateErr := os.ReadFile(getCertificatePath(l.directory, name))
	key, keyErr := os.ReadFile(getKeyPath(l.directory, name))
	err := errors.Join(authorityErr, certificateErr, keyErr)
	next := &credentials{name: name, contents: [][]byte{authority, certificate, key}, authorities: x509.NewCertPool()}
	isUnchanged := l.current != nil && slices.EqualFunc(l.current.contents, next.contents, bytes.Equal)
	if err != nil || isUnchanged && l.current.checkExpiry() == nil {
		return err
	}
	if !next.authorities.AppendCertsFromPEM(authority) {
		return errors.New("ca.crt holds no PEM certificate")
	}
	if next.certificate, err = tls.X509KeyPair(certificate, key); err != nil {
		return err
	}
	if role := getCertificateRole(next.certificate.Leaf); role != certificateRoles[name] {
		return fmt.Errorf("%s.crt has the %s role: expected the %s role", name, role, certificateRoles[name])
	}
	if err := next.checkExpiry(); err != nil {
		return fmt.Errorf("%w: renew it with perkv certs create", err)
	}
	for _, host := range l.advertisedHosts {
		if next.certificate.Leaf.VerifyHostname(host) != nil {
			return fmt.Errorf("%s.crt lacks the advertised host %q: add it with perkv certs create --hosts", name, host)
		}
	}
	if l.current != nil && isServerName(name) && len(l.advertisedHosts) == 0 && l.current.hasRemoteHost() && !next.hasRemoteHost() {
		return fmt.Errorf("%s.crt has only loopback hosts, unlike the previous one: add the others with perkv certs create --hosts", name)
	}
	chain, err := x509.ParseCertificates(slices.Concat(next.certificate.Certificate...))
	if err == nil {
		err = next.verifyChain(chain, x509.ExtKeyUsageClientAuth)
	}
	if err == nil && isServerName(name) {
		err = next.verifyChain(chain, x509.ExtKeyUsageServerAuth)
	}
	if err != nil && l.current != nil && l.current.isTrusted {
		return fmt.Errorf("verify %s.crt against ca.crt: %w", name, err)
	}
	next.isTrusted = err == nil
	l.current = next
	return nil
}

package security

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"
)

// LoadServerConfig returns the configuration of a node's listeners, from ca.crt, node.crt and node.key in directory.
// It requires a client certificate with a role. Each handshake uses the current content of the files.
func LoadServerConfig(directory string) (*tls.Config, error) {
	loader, err := newCredentialLoader(directory, RoleNode)
	if err != nil {
		return nil, err
	}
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
	}, nil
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
		index := slices.IndexFunc(roles, func(role Role) bool {
			_, err := os.Stat(getKeyPath(directory, role.String()))
			return err == nil
		})
		if index < 0 {
			return nil, fmt.Errorf("directory %q has no admin.key, client.key, readonly.key or node.key: "+
				"create them with perkv certs create", directory)
		}
		role = roles[index]
	}
	loader, err := newCredentialLoader(directory, role)
	if err != nil {
		return nil, err
	}
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // RootCAs cannot be reloaded, so VerifyConnection replaces the default verification.
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
			return &loader.getCredentials().certificate, nil
		},
		VerifyConnection: func(state tls.ConnectionState) error {
			// The role is checked first, because its error is clearer than that of the key usage.
			if err := VerifyNode(state, state.ServerName); err != nil {
				return err
			}
			err := loader.getCredentials().verifyChain(state.PeerCertificates, x509.ExtKeyUsageServerAuth)
			return wrapVerificationError(state, err)
		},
	}, nil
}

// credentials is an immutable, consistent version of the files of one role.
type credentials struct {
	contents    [][]byte
	authorities *x509.CertPool
	certificate tls.Certificate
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
	directory string
	role      Role

	mutex   sync.Mutex
	current *credentials
}

func newCredentialLoader(directory string, role Role) (*credentialLoader, error) {
	loader := &credentialLoader{directory: directory, role: role}
	if err := loader.reloadFiles(); err != nil {
		return nil, fmt.Errorf("load %s certificate from directory %q: %w", role, directory, err)
	}
	return loader, nil
}

// getCredentials returns the last valid version of the files, which are inconsistent while they are being replaced.
func (l *credentialLoader) getCredentials() *credentials {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	_ = l.reloadFiles()
	return l.current
}

// reloadFiles compares contents and not modification times, which copying tools may preserve.
func (l *credentialLoader) reloadFiles() error {
	name := l.role.String()
	authority, authorityErr := os.ReadFile(getCertificatePath(l.directory, authorityName))
	certificate, certificateErr := os.ReadFile(getCertificatePath(l.directory, name))
	key, keyErr := os.ReadFile(getKeyPath(l.directory, name))
	err := errors.Join(authorityErr, certificateErr, keyErr)
	next := &credentials{contents: [][]byte{authority, certificate, key}, authorities: x509.NewCertPool()}
	if err != nil || l.current != nil && slices.EqualFunc(l.current.contents, next.contents, bytes.Equal) {
		return err
	}
	if !next.authorities.AppendCertsFromPEM(authority) {
		return errors.New("ca.crt holds no PEM certificate")
	}
	if next.certificate, err = tls.X509KeyPair(certificate, key); err != nil {
		return err
	}
	if role := getCertificateRole(next.certificate.Leaf); role != l.role {
		return fmt.Errorf("%s.crt has the %s role: expected the %s role", name, role, l.role)
	}
	if expiry := next.certificate.Leaf.NotAfter; time.Now().After(expiry) {
		return fmt.Errorf("%s.crt expired at %s: renew it with perkv certs create", name, expiry.Format(time.RFC3339))
	}
	l.current = next
	return nil
}

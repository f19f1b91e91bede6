// Package security implements mutual TLS 1.3 with one certificate authority for each cluster.
//
// A certificate names its Role in the subject's organizational unit. The configurations that this package loads
// complete a handshake only with a peer whose certificate the authority signed, so GetRole can trust that field.
package security

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net/http"
	"slices"
)

// Role is a set of permissions. Each role includes the permissions of the lower ones.
type Role uint8

// The roles, in ascending order.
const (
	RoleNone Role = iota
	RoleReadOnly
	RoleClient
	RoleAdmin
	RoleNode
)

// String returns the name of the role in certificates and file names.
func (r Role) String() string {
	return [...]string{"none", "readonly", "client", "admin", "node"}[r]
}

// GetRole returns the role of the peer of a completed handshake, or RoleNone.
func GetRole(state tls.ConnectionState) Role {
	if len(state.PeerCertificates) == 0 {
		return RoleNone
	}
	return getCertificateRole(state.PeerCertificates[0])
}

func getCertificateRole(certificate *x509.Certificate) Role {
	for role := RoleReadOnly; role <= RoleNode; role++ {
		if slices.Equal(certificate.Subject.OrganizationalUnit, []string{role.String()}) {
			return role
		}
	}
	return RoleNone
}

// ErrNotNode reports a server certificate without the node role.
var ErrNotNode = errors.New("expected the node role")

// VerifyNode checks that the server's certificate has the node role and, unless host is empty, that it lists host.
func VerifyNode(state tls.ConnectionState, host string) error {
	var err error
	if role := GetRole(state); role != RoleNode {
		err = fmt.Errorf("server certificate has the %s role: %w", role, ErrNotNode)
	} else if host != "" {
		err = state.PeerCertificates[0].VerifyHostname(host)
	}
	return wrapVerificationError(state, err)
}

func wrapVerificationError(state tls.ConnectionState, err error) error {
	if err == nil {
		return nil
	}
	return &tls.CertificateVerificationError{UnverifiedCertificates: state.PeerCertificates, Err: err}
}

// RequireRole answers status 403 to a TLS request whose certificate has a role below minimum. As in package
// transport, a plaintext listener grants every role.
func RequireRole(minimum Role, next http.Handler) http.Handler {
	return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.TLS != nil {
			if role := GetRole(*request.TLS); role < minimum {
				http.Error(writer, fmt.Sprintf("%s requires the %s role: the certificate has the %s role",
					request.URL.Path, minimum, role), http.StatusForbidden)
				return
			}
		}
		next.ServeHTTP(writer, request)
	})
}

package security

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"time"
)

const (
	authorityName     = "ca"
	authorityValidity = 20 * 365 * 24 * time.Hour
	leafValidity      = 5 * 365 * 24 * time.Hour
	clockSkewMargin   = 24 * time.Hour
)

// gatewayName is the certificate of a gateway or TiKV front end. It can serve, but has no permission beyond a client's.
const gatewayName = "gateway"

var certificateRoles = map[string]Role{
	RoleReadOnly.String(): RoleReadOnly, RoleClient.String(): RoleClient, RoleAdmin.String(): RoleAdmin,
	RoleNode.String(): RoleNode, gatewayName: RoleClient,
}

func isServerName(name string) bool { return name == RoleNode.String() || name == gatewayName }

var hostNamePattern = regexp.MustCompile(`^(\*\.)?[\w-]+(\.[\w-]+)*$`)

func getCertificatePath(directory, name string) string { return filepath.Join(directory, name+".crt") }
func getKeyPath(directory, name string) string         { return filepath.Join(directory, name+".key") }

// CreateCertificates writes a certificate authority and a certificate for each role into directory. It reuses an
// existing authority and every existing key, and issues the role certificates again. The node and gateway
// certificates list hosts, the loopback addresses and the hosts of the node certificate that they replace.
func CreateCertificates(directory string, hosts ...string) error {
	for _, host := range hosts {
		if net.ParseIP(host) == nil && !hostNamePattern.MatchString(host) {
			return fmt.Errorf("host %q is invalid: expected a DNS name or an IP address, without a port", host)
		}
	}
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	previousHosts, err := listNodeHosts(directory)
	if err != nil {
		return err
	}
	authority, err := loadOrCreateAuthority(directory)
	if err != nil {
		return err
	}
	for name, role := range certificateRoles {
		template := &x509.Certificate{
			Subject:     pkix.Name{CommonName: "perkv " + name, OrganizationalUnit: []string{role.String()}},
			NotAfter:    time.Now().Add(leafValidity),
			KeyUsage:    x509.KeyUsageDigitalSignature,
			ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth},
		}
		if isServerName(name) {
			template.ExtKeyUsage = append(template.ExtKeyUsage, x509.ExtKeyUsageServerAuth)
			loopbackHosts := []string{"localhost", "127.0.0.1", "::1"}
			addHosts(template, slices.Concat(hosts, previousHosts, loopbackHosts))
		}
		if err := issueCertificate(directory, name, template, &authority); err != nil {
			return err
		}
	}
	return syncAncestors(directory)
}

// syncAncestors makes the entries of directory durable, and those that lead to it. Package fsutil would link the storage
// engine into every client.
func syncAncestors(directory string) error {
	path, err := filepath.Abs(directory)
	if err == nil {
		err = syncDirectory(path)
	}
	for err == nil && path != filepath.Dir(path) {
		path = filepath.Dir(path)
		_ = syncDirectory(path) // An ancestor may be inaccessible or read-only.
	}
	return err
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}

func loadKeyPair(directory, name string) (tls.Certificate, error) {
	pair, err := tls.LoadX509KeyPair(getCertificatePath(directory, name), getKeyPath(directory, name))
	if err != nil {
		return pair, fmt.Errorf("load %s.crt and %s.key from directory %q: %w", name, name, directory, err)
	}
	return pair, nil
}

func loadOrCreateAuthority(directory string) (tls.Certificate, error) {
	if _, err := os.Stat(getCertificatePath(directory, authorityName)); errors.Is(err, fs.ErrNotExist) {
		template := &x509.Certificate{
			// The random name lets a verifier tell the authorities of two clusters apart.
			Subject:               pkix.Name{CommonName: "perkv authority " + rand.Text()},
			NotAfter:              time.Now().Add(authorityValidity),
			KeyUsage:              x509.KeyUsageCertSign,
			IsCA:                  true,
			BasicConstraintsValid: true,
			MaxPathLenZero:        true,
		}
		if err := issueCertificate(directory, authorityName, template, nil); err != nil {
			return tls.Certificate{}, err
		}
	}
	return loadKeyPair(directory, authorityName)
}

// listNodeHosts returns the hosts of the node certificate in directory, if there is one. It does not need the key.
func listNodeHosts(directory string) ([]string, error) {
	path := getCertificatePath(directory, RoleNode.String())
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		content = block.Bytes
	}
	certificate, err := x509.ParseCertificate(content)
	if err != nil {
		return nil, fmt.Errorf("read the hosts of %q: %w: delete the file and pass every host with --hosts", path, err)
	}
	hosts := certificate.DNSNames
	for _, address := range certificate.IPAddresses {
		hosts = append(hosts, address.String())
	}
	return hosts, nil
}

func addHosts(template *x509.Certificate, hosts []string) {
	for _, host := range slices.Compact(slices.Sorted(slices.Values(hosts))) {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// issueCertificate writes the certificate name, signed by authority, or self-signed if authority is nil.
func issueCertificate(directory, name string, template *x509.Certificate, authority *tls.Certificate) error {
	keyPath := getKeyPath(directory, name)
	key, err := loadOrCreateKey(keyPath)
	if err != nil {
		return fmt.Errorf("private key %q: %w", keyPath, err)
	}
	if authority == nil {
		authority = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-clockSkewMargin)
	encoded, err := x509.CreateCertificate(rand.Reader, template, authority.Leaf, key.Public(), authority.PrivateKey)
	if err != nil {
		return fmt.Errorf("sign %s.crt: %w", name, err)
	}
	// The rename keeps a running node from loading a partial file.
	path := getCertificatePath(directory, name)
	if err := writePEMFile(path+".tmp", os.O_TRUNC, 0o644, "CERTIFICATE", encoded); err != nil {
		return err
	}
	if err := syncDirectory(directory); err != nil { // A certificate must not outlast its key in a power loss.
		return err
	}
	return os.Rename(path+".tmp", path)
}

func loadOrCreateKey(path string) (*ecdsa.PrivateKey, error) {
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return createKey(path)
	} else if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(content); block != nil {
		parsed, _ := x509.ParsePKCS8PrivateKey(block.Bytes)
		if key, ok := parsed.(*ecdsa.PrivateKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("expected an ECDSA key in PKCS #8 PEM format: delete the file to generate a new key")
}

func createKey(path string) (*ecdsa.PrivateKey, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return nil, err
	}
	encoded, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writePEMFile(path, os.O_EXCL, 0o600, "PRIVATE KEY", encoded)
}

func writePEMFile(path string, flag int, mode fs.FileMode, blockType string, content []byte) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|flag, mode)
	if err != nil {
		return err
	}
	return errors.Join(pem.Encode(file, &pem.Block{Type: blockType, Bytes: content}), file.Sync(), file.Close())
}

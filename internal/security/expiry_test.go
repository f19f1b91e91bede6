package security

import (
	"crypto/rand"
	"crypto/x509"
	"os"
	"testing"
	"time"
)

func TestExpiryTimeIsTheEarliestOfTheChain(t *testing.T) {
	directory := createDirectory(t)
	config, err := LoadServerConfig(directory)
	requireSuccess(t, err)
	authority, err := loadKeyPair(directory, authorityName)
	requireSuccess(t, err)
	for index, name := range []string{"node", authorityName} {
		pair, err := loadKeyPair(directory, name)
		requireSuccess(t, err)
		template := *pair.Leaf
		template.NotAfter = time.Now().Add(time.Duration(2-index) * time.Hour).Truncate(time.Second)
		encoded, err := x509.CreateCertificate(rand.Reader, &template, authority.Leaf, template.PublicKey, authority.PrivateKey)
		requireSuccess(t, err)
		requireSuccess(t, writePEMFile(getCertificatePath(directory, name), os.O_TRUNC, 0o644, "CERTIFICATE", encoded))
		if expiryTime := GetExpiryTime(config, directory); !expiryTime.Equal(template.NotAfter) {
			t.Errorf("expiry_time=%v: expected %v, that of %s.crt", expiryTime, template.NotAfter, name)
		}
	}
}

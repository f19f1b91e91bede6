package security

import (
	"crypto/tls"
	"crypto/x509"
	"os"
	"slices"
	"time"
)

// GetExpiryTime returns when the certificate in use by serverConfig, or its authority in directory, expires.
// serverConfig is a result of LoadServerConfig or LoadServiceConfigs.
func GetExpiryTime(serverConfig *tls.Config, directory string) time.Time {
	pair, _ := serverConfig.GetCertificate(&tls.ClientHelloInfo{}) // It falls back to the last valid files.
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	// Without a valid chain, only the leaf counts.
	authorities, _ := os.ReadFile(getCertificatePath(directory, authorityName))
	options.Roots.AppendCertsFromPEM(authorities)
	intermediates, _ := x509.ParseCertificates(slices.Concat(pair.Certificate[1:]...))
	for _, certificate := range intermediates {
		options.Intermediates.AddCert(certificate)
	}
	chains, err := pair.Leaf.Verify(options)
	if err != nil {
		return pair.Leaf.NotAfter
	}
	expiryTimes := make([]time.Time, len(chains))
	for index, chain := range chains {
		expiryTimes[index] = slices.MinFunc(chain, func(a, b *x509.Certificate) int { return a.NotAfter.Compare(b.NotAfter) }).NotAfter
	}
	return slices.MaxFunc(expiryTimes, time.Time.Compare)
}

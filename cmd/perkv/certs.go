package main

import (
	"github.com/perkv/perkv/internal/security"
)

type certsCommand struct {
	Create certsCreateCommand `cmd:"" help:"Create or renew a certificate authority and a certificate for each role."`
}

type certsCreateCommand struct {
	CertsDirectory string    `required:"" type:"path" aliases:"directory" placeholder:"DIR" help:"Output directory."`
	Hosts          commaList `placeholder:"HOST" help:"Names and IP addresses of the nodes. Loopback is always included."`
	outputFlags
}

func (c *certsCreateCommand) Run() error {
	if err := security.CreateCertificates(c.CertsDirectory, c.Hosts...); err != nil {
		return err
	}
	return c.printLine(map[string]string{"certs_directory": c.CertsDirectory},
		"Wrote certificates to %s. Keep ca.key off the nodes and clients.", c.CertsDirectory)
}

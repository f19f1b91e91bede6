package main

import (
	"crypto/tls"
	"errors"
)

func loadClientTLS(string) (*tls.Config, error) { return nil, errors.New("TLS is not available yet") }

func loadNodeTLS(string) (serverTLS, clientTLS *tls.Config, err error) {
	return nil, nil, errors.New("TLS is not available yet")
}

package objectstore

import (
	"context"
	"errors"
	"fmt"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

var errNoCredentials = errors.New("no S3 credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, or pass --s3-use-role")

// credentialProvider fails if a retrieval exceeds requestTimeout or finds no key, so that the request is retried instead of blocked
// or sent unsigned. credentials.Credentials serializes its calls.
type credentialProvider struct {
	usesRole bool
	source   *credentials.Credentials // The source of the last retrieval, or nil after a failure.
}

func (p *credentialProvider) IsExpired() bool { return p.source == nil || p.source.IsExpired() }

func (p *credentialProvider) Retrieve() (credentials.Value, error) {
	return p.RetrieveWithCredContext(nil)
}

// RetrieveWithCredContext uses a new source each time, because a stalled credential_process keeps its source locked.
func (p *credentialProvider) RetrieveWithCredContext(parent *credentials.CredContext) (credentials.Value, error) {
	p.source = nil
	source := credentials.NewChainCredentials([]credentials.Provider{&credentials.EnvAWS{}, &credentials.FileAWSCredentials{}})
	if p.usesRole {
		source = credentials.NewIAM("")
	}
	ctx, cancel := context.WithTimeout(context.Background(), requestTimeout)
	defer cancel()
	bounded := credentials.CredContext{Context: ctx}
	if parent != nil {
		bounded.Client, bounded.Endpoint = parent.Client, parent.Endpoint
	}
	var value credentials.Value
	errs := make(chan error, 1)
	go func() {
		var err error
		value, err = source.GetWithContext(&bounded)
		errs <- err
	}()
	select {
	case err := <-errs:
		if err != nil {
			return credentials.Value{}, err
		} else if value.AccessKeyID == "" {
			return credentials.Value{}, errNoCredentials
		}
		p.source = source
		return value, nil
	case <-ctx.Done():
		return credentials.Value{}, fmt.Errorf("the retrieval of the S3 credentials exceeded %s", requestTimeout)
	}
}

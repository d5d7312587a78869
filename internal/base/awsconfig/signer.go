package awsconfig

import (
	"context"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// Signer takes the place of the SDK's, which remembers what it has derived from a secret under the access key
// alone, and so goes on using a secret that has been replaced. The zero value is ready.
type Signer struct{ latest atomic.Pointer[secretSigner] }

type secretSigner struct {
	*v4.Signer
	secret, service string
}

// SignHTTP is that of v4.Signer.
func (s *Signer) SignHTTP(ctx context.Context, key aws.Credentials, r *http.Request, bodyHash, service, region string, date time.Time,
	options ...func(*v4.SignerOptions)) error {

	return s.signerFor(key, service).SignHTTP(ctx, key, r, bodyHash, service, region, date, options...)
}

// PresignHTTP is that of v4.Signer.
func (s *Signer) PresignHTTP(ctx context.Context, key aws.Credentials, r *http.Request, bodyHash, service, region string, date time.Time,
	options ...func(*v4.SignerOptions)) (string, http.Header, error) {

	return s.signerFor(key, service).PresignHTTP(ctx, key, r, bodyHash, service, region, date, options...)
}

func (s *Signer) signerFor(key aws.Credentials, service string) *v4.Signer {
	latest := s.latest.Load()
	if latest == nil || latest.secret != key.SecretAccessKey || latest.service != service {
		signer := v4.NewSigner(func(o *v4.SignerOptions) { o.DisableURIPathEscaping = service == "s3" })
		latest = &secretSigner{signer, key.SecretAccessKey, service}
		s.latest.Store(latest)
	}
	return latest.Signer
}

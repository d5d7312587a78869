package backing

import (
	"context"
	"fmt"
	"net"
	"net/url"

	"github.com/aws/aws-sdk-go-v2/config"

	"mayfly/internal/base/awsconfig"
)

// Flags is embedded in every command that needs the bucket.
type Flags struct {
	BackingBucket   string   `required:"" help:"Bucket that holds everything durable. Nothing else may write to it." placeholder:"NAME"`
	BackingEndpoint []string `help:"S3 endpoint of that bucket, if not AWS. Segments are dealt over several separate servers, whose list must then never change." placeholder:"URL"`
	Region          string   `default:"us-east-1" help:"AWS region."`
}

// Open finds credentials as every AWS program does (environment, profile,
// machine role), and returns a client without contacting the bucket.
func (f Flags) Open(ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error)) (Bucket, error) {
	found, err := awsconfig.Load(ctx, config.WithRegion(f.Region))
	if err != nil {
		return nil, err
	}
	c := Config{Region: f.Region, Bucket: f.BackingBucket, Credentials: found.Credentials, Dial: dial}
	if len(f.BackingEndpoint) == 0 {
		return NewS3(c), nil
	}
	var servers []Bucket
	for _, endpoint := range f.BackingEndpoint {
		if u, err := url.Parse(endpoint); err != nil || u.Host == "" {
			return nil, fmt.Errorf("--backing-endpoint %q is not a URL", endpoint)
		}
		c.Endpoint = endpoint
		servers = append(servers, NewS3(c))
	}
	return Spread(servers...), nil
}

package main

import (
	"context"
	"fmt"
	"strings"

	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/base/awsconfig"
)

// endpointFlags are for a command that acts as a user of the store. It finds its key as any AWS program does.
type endpointFlags struct {
	Endpoint string `env:"MAYFLY_ENDPOINT,AWS_ENDPOINT_URL_S3,AWS_ENDPOINT_URL" default:"http://127.0.0.1:9000" help:"S3 endpoint of a gateway or an agent, as clients use it."`
}

func (f endpointFlags) s3Client(ctx context.Context) (*s3.Client, error) {
	if !strings.Contains(f.Endpoint, "://") {
		return nil, fmt.Errorf("--endpoint %q is not of the form https://HOST:PORT or http://HOST:PORT", f.Endpoint)
	}
	found, err := awsconfig.Load(ctx, config.WithDefaultRegion("us-east-1"))
	if err != nil {
		return nil, err
	}
	return s3.NewFromConfig(found, func(o *s3.Options) {
		o.BaseEndpoint = &f.Endpoint
		o.UsePathStyle = true
		o.HTTPClient = awshttp.NewBuildableClient()
	}), nil
}

// splitTarget takes s3://BUCKET/PREFIX apart.
func splitTarget(target string) (bucket, prefix string, _ error) {
	path, ok := strings.CutPrefix(target, "s3://")
	bucket, prefix, _ = strings.Cut(path, "/")
	if !ok || bucket == "" {
		return "", "", fmt.Errorf("%q is not of the form s3://BUCKET/PREFIX", target)
	}
	return bucket, prefix, nil
}

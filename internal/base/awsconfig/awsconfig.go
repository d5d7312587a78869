// Package awsconfig finds credentials as every AWS program does, but never waits for them without a limit.
//
// All requests share one renewal, which none of them can cancel. So one call to a container's
// endpoint or to STS that got no answer would stop every request, for good.
package awsconfig

import (
	"context"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/credentials/endpointcreds"
	"github.com/aws/smithy-go/middleware"
)

// callLimit bounds one call to a source of credentials. It outlasts a dead first nameserver,
// which takes 5 s.
const callLimit = 10 * time.Second

// Load is config.LoadDefaultConfig. The result's HTTP client is for credentials: replace it for other calls.
func Load(ctx context.Context, options ...func(*config.LoadOptions) error) (aws.Config, error) {
	return loadWith(ctx, awshttp.NewBuildableClient(), options...)
}

func loadWith(ctx context.Context, client *awshttp.BuildableClient, options ...func(*config.LoadOptions) error) (aws.Config, error) {
	client = client.WithTimeout(callLimit)
	options = append(options,
		config.WithHTTPClient(client),
		config.WithAPIOptions([]func(*middleware.Stack) error{RequireKey}),
		config.WithEndpointCredentialOptions(func(o *endpointcreds.Options) { o.HTTPClient = client }),
	)
	found, err := config.LoadDefaultConfig(ctx, options...)
	found.APIOptions = nil // the clients for credentials have been made by now, and no other needs RequireKey
	// The SDK itself renews a machine's role early, and prolongs the key that it has cached if that fails.
	if cache, ok := found.Credentials.(*aws.CredentialsCache); ok && !cache.IsCredentialsProvider((*ec2rolecreds.Provider)(nil)) {
		found.Credentials = &renewer{CredentialsCache: cache}
	}
	return found, err
}

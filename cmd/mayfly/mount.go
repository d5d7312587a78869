package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/url"
	"path/filepath"
	"slices"
	"time"

	"github.com/alecthomas/kong"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/config"
	"github.com/aws/aws-sdk-go-v2/credentials/ec2rolecreds"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"

	"mayfly/internal/agent"
	"mayfly/internal/agent/diskcache"
	"mayfly/internal/base/awsconfig"
	"mayfly/internal/cluster/network"
	"mayfly/internal/mount"
	"mayfly/internal/mount/remote"
	"mayfly/internal/protocol"
)

// mountMemory bounds the connections of a mount's own agent. Each open file of over 1 MiB has one.
const mountMemory = 1 << 30

type mountCommand struct {
	Target string `arg:"" help:"s3://BUCKET or s3://BUCKET/PREFIX."`
	mount.Config
	endpointFlags
	CA    string          `name:"ca" help:"PEM authorities to trust for HTTPS, in place of the system's." placeholder:"FILE"`
	Cache diskcache.Flags `embed:""`
}

func (*mountCommand) Help() string {
	return `Tools read and write the bucket's objects as files. An open finds what any machine has closed before, and a close returns once the file is durable. It stays in the foreground, and SIGTERM unmounts it. docs/guide/mount.md has the rest.

Example, with AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE, in the environment:

  mayfly mount s3://pipeline/run-1 /mnt/run --endpoint https://mayfly.example.com:9000 &`
}

func (c *mountCommand) Run(ctx context.Context, logger *slog.Logger) error {
	name, prefix, err := splitTarget(c.Target)
	if err != nil {
		return err
	}
	endpoint, err := url.Parse(c.Endpoint)
	if err != nil || endpoint.Scheme != "http" && endpoint.Scheme != "https" || endpoint.Host == "" {
		return fmt.Errorf("--endpoint %q is not of the form https://HOST:PORT or http://HOST:PORT", c.Endpoint)
	}
	if c.Cache.CacheDir != "" && isWithin(c.Cache.CacheDir, c.Dir) {
		return errors.New("--cache-dir must not be inside the mounted folder")
	}
	isAgent, direct, err := probeAgent(ctx, endpoint)
	if err != nil {
		return err
	}
	if isAgent {
		if c.Cache.CacheDir != "" {
			logger.Warn("the endpoint is an agent, so its own --cache-dir applies, and the mount's is not used")
		}
		found, err := findKey(ctx, c.Endpoint)
		if err != nil {
			return err
		}
		return mount.Run(ctx, c.Config, remote.New(found, name, direct), prefix, logger)
	}

	l, err := network.Listen("127.0.0.1:0")
	if err != nil {
		return err
	}
	defer l.Close()
	found, err := findKey(ctx, "http://"+l.Addr().String())
	if err != nil {
		return err
	}
	own, stop, err := c.startAgent(ctx, l, found.Region, logger)
	if err != nil {
		return err
	}
	if err := c.checkKey(ctx, found, name); err != nil {
		return errors.Join(err, stop())
	}
	bucket := remote.New(found, name, true)
	bucket.ReadHeld = own.ReadHeld
	return errors.Join(mount.Run(ctx, c.Config, bucket, prefix, logger), stop())
}

func isWithin(path, dir string) bool {
	path, _ = filepath.Abs(path) // without a working folder, neither path could be used
	dir, _ = filepath.Abs(dir)
	relative, err := filepath.Rel(dir, path)
	return err == nil && filepath.IsLocal(relative)
}

// findKey finds the key as any AWS program does. A role's key comes from the store, through the agent.
func findKey(ctx context.Context, agentURL string) (aws.Config, error) {
	found, err := awsconfig.Load(ctx, config.WithDefaultRegion("us-east-1"), config.WithBaseEndpoint(agentURL))
	if err == nil && aws.IsCredentialsProvider(found.Credentials, (*ec2rolecreds.Provider)(nil)) {
		err = errors.New("there is no key: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_PROFILE")
	}
	return found, err
}

// checkKey asks the gateway itself, since an agent takes a refusal of its key for an outage, and waits. The agent
// deals with any other failure.
func (c *mountCommand) checkKey(ctx context.Context, found aws.Config, bucket string) error {
	client := s3.NewFromConfig(found, func(o *s3.Options) {
		o.BaseEndpoint = &c.Endpoint
		o.UsePathStyle = true
		o.Retryer = aws.NopRetryer{}
	})
	_, err := client.GetBucketLocation(ctx, &s3.GetBucketLocationInput{Bucket: &bucket})
	refusal, refused := errors.AsType[smithy.APIError](err)
	if refused && slices.Contains([]string{"InvalidAccessKeyId", "SignatureDoesNotMatch", "AuthorizationHeaderMalformed"}, refusal.ErrorCode()) {
		return fmt.Errorf("the gateway refuses the key, or AWS_REGION: %w", refusal)
	}
	return nil
}

// probeAgent tells an agent from a gateway. An agent is reached directly if it sees the probe's own address.
func probeAgent(ctx context.Context, endpoint *url.URL) (isAgent, direct bool, _ error) {
	if endpoint.Scheme == "https" {
		return false, false, nil
	}
	var from string
	ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: func(c httptrace.GotConnInfo) { from = c.Conn.LocalAddr().String() }})
	r, err := http.NewRequestWithContext(ctx, http.MethodHead, endpoint.JoinPath(agent.ReadyPath).String(), nil)
	if err != nil {
		return false, false, err
	}
	r.Host = "localhost" // any other name might be a bucket's
	answer, err := (&http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{DisableKeepAlives: true}}).Do(r)
	if err != nil {
		return false, false, fmt.Errorf("--endpoint: %w", err)
	}
	answer.Body.Close()
	seen := answer.Header.Get(protocol.HoldHeader)
	return seen != "", seen == from, nil
}

// startAgent runs an agent in this process, until stop. It lends no rights: the mount signs its own requests.
func (c *mountCommand) startAgent(ctx context.Context, l net.Listener, region string, logger *slog.Logger) (_ *agent.Agent, stop func() error, _ error) {
	var flags agent.Config
	if _, err := kong.Must(&flags).Parse([]string{"--gateway", c.Endpoint}); err != nil { // for the other flags' defaults
		return nil, nil, err
	}
	flags.Listen = l.Addr().String()
	flags.Region = region
	flags.CA = c.CA
	flags.Cache = c.Cache
	flags.MemoryLimit = mountMemory
	flags.EarlyParts = true // the mount checks each Complete, and dies with this agent
	a, err := agent.New(flags, logger)
	if err != nil {
		return nil, nil, err
	}
	serving, cancel := context.WithCancel(context.WithoutCancel(ctx)) // open files outlast a signal
	ended := make(chan error)
	go func() { ended <- a.Serve(serving, l) }()
	return a, func() error {
		cancel()
		return <-ended
	}, nil
}

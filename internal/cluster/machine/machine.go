// Package machine asks EC2's metadata service about the machine that this process runs on.
// AWS_EC2_METADATA_SERVICE_ENDPOINT and AWS_EC2_METADATA_DISABLED work as they do for AWS's tools.
package machine

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/feature/ec2/imds"
	smithyhttp "github.com/aws/smithy-go/transport/http"
	"golang.org/x/time/rate"

	"mayfly/internal/base/sleep"
)

// noticePoll is the pace that AWS recommends. A notice comes two minutes before the end.
const noticePoll = 5 * time.Second

// Zone returns the machine's availability zone. Each has a name, such as us-east-1a, which differs between
// accounts, and an id, such as use1-az4, which does not. Zone returns the id if it is among known, and else the name.
func Zone(ctx context.Context, known []string) (string, error) {
	client := imds.New(imds.Options{})
	id, err := get(ctx, client, "placement/availability-zone-id")
	if err != nil || slices.Contains(known, id) {
		return id, err
	}
	return get(ctx, client, "placement/availability-zone")
}

// AwaitSpotNotice returns once EC2 says that it will take the machine back, or ctx ends.
func AwaitSpotNotice(ctx context.Context, logger *slog.Logger) {
	client := imds.New(imds.Options{})
	complaints := rate.Sometimes{Interval: 10 * time.Minute}
	for {
		notice, err := get(ctx, client, "spot/instance-action")
		if err == nil {
			logger.Warn("this spot machine is being taken back", "notice", notice)
			return
		}
		answer, answered := errors.AsType[*smithyhttp.ResponseError](err)
		noNotice := answered && answer.HTTPStatusCode() == http.StatusNotFound
		if !noNotice && ctx.Err() == nil {
			complaints.Do(func() { logger.Warn("a spot notice would be missed", "error", err) })
		}
		if !sleep.For(ctx, noticePoll) {
			return
		}
	}
}

func get(ctx context.Context, client *imds.Client, path string) (string, error) {
	answer, err := client.GetMetadata(ctx, &imds.GetMetadataInput{Path: path})
	if err != nil {
		return "", fmt.Errorf("asking EC2 for %s: %w", path, err)
	}
	defer answer.Content.Close()
	text, err := io.ReadAll(io.LimitReader(answer.Content, 256))
	return strings.TrimSpace(string(text)), err
}

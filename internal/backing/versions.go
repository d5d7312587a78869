package backing

import (
	"context"
	"slices"

	"github.com/aws/aws-sdk-go-v2/aws"
	awsretry "github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// A bucket with versioning on keeps every object that is deleted, and leaves it out of ordinary
// listings. The store works there, but its bill grows by all that is ever written.
// The functions in this file take a bucket as Flags.Open returned it.

func servers(b Bucket) (all []*S3) {
	switch b := b.(type) {
	case *S3:
		all = append(all, b)
	case spread:
		for _, part := range b {
			all = append(all, servers(part)...)
		}
	}
	return all
}

// Versioned reports whether the bucket gave this client's latest write a version id.
// That takes no request, and no right to read the bucket's settings.
func Versioned(b Bucket) bool {
	return slices.ContainsFunc(servers(b), func(server *S3) bool { return server.versioned.Load() })
}

// OldVersions measures what a bucket keeps of deleted and overwritten objects.
type OldVersions struct {
	// Versioning is Enabled or Suspended, or "" if it has never been on.
	Versioning string `json:"versioning"`
	Count      int64  `json:"count"`
	Bytes      int64  `json:"bytes"`
}

// CountOldVersions lists all versions, unless the bucket has never kept any. It needs the
// rights s3:GetBucketVersioning and s3:ListBucketVersions.
func CountOldVersions(ctx context.Context, b Bucket) (old OldVersions, err error) {
	for _, server := range servers(b) {
		if err := server.countOldVersions(ctx, &old); err != nil {
			return OldVersions{}, Classify("count", "old versions", err)
		}
	}
	return old, nil
}

func (b *S3) countOldVersions(ctx context.Context, old *OldVersions) error {
	withRetries := func(o *s3.Options) { o.Retryer = awsretry.NewStandard() }
	setting, err := b.client.GetBucketVersioning(ctx, &s3.GetBucketVersioningInput{Bucket: b.bucket}, withRetries)
	if err != nil || setting.Status == "" {
		return err
	}
	old.Versioning = string(setting.Status)
	pages := s3.NewListObjectVersionsPaginator(b.client, &s3.ListObjectVersionsInput{Bucket: b.bucket})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx, withRetries)
		if err != nil {
			return err
		}
		for _, version := range page.Versions {
			if !aws.ToBool(version.IsLatest) {
				old.Count++
				old.Bytes += aws.ToInt64(version.Size)
			}
		}
	}
	return nil
}

// Package expiry previews and sets a lifecycle rule that counts hours. It is a plain S3 client, with the rights of its caller's key.
package expiry

import (
	"context"
	"crypto/sha256"
	"encoding/xml"
	"errors"
	"fmt"
	"math"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/middleware"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	smithyhttp "github.com/aws/smithy-go/transport/http"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
)

// Target is the objects of a bucket whose keys begin with Prefix.
type Target struct {
	Client         *s3.Client
	Bucket, Prefix string
}

// Count is some objects.
type Count struct {
	Objects int64 `json:"objects"`
	Bytes   int64 `json:"bytes"`
}

// Preview is what a rule would delete at once, and what it would delete when that is old enough.
type Preview struct {
	Now   Count `json:"now"`
	Later Count `json:"later"`
	// Keys are the first of those that would be deleted at once.
	Keys []string `json:"keys"`
	// Sooner are the rules that would stay, and may delete some of the objects before the hours are up.
	Sooner []Rule `json:"sooner,omitempty"`
}

// Preview lists the target, and names at most so many keys. It goes by the store's clock.
func (t Target) Preview(ctx context.Context, hours, keys int, progress func(objects int64)) (p Preview, _ error) {
	p.Keys = []string{} // in JSON a list, and never null
	read, err := t.readRules(ctx)
	if err != nil {
		return p, err
	}
	p.Sooner = t.sooner(read.others, hours)
	// Unless keys are encoded, one with a control character would spoil the XML.
	pages := s3.NewListObjectsV2Paginator(t.Client, &s3.ListObjectsV2Input{Bucket: &t.Bucket, Prefix: &t.Prefix, EncodingType: types.EncodingTypeUrl})
	for pages.HasMorePages() {
		page, err := pages.NextPage(ctx, withHeader(protocol.AskAgesHeader, "1"))
		if err != nil {
			return p, err
		}
		now, dated := middleware.GetServerTime(page.ResultMetadata)
		if !dated {
			return p, errors.New("the listing came without a Date header")
		}
		for _, o := range page.Contents {
			count := &p.Later
			if now.Sub(aws.ToTime(o.LastModified)) >= time.Duration(hours)*time.Hour {
				count = &p.Now
			}
			count.Objects++
			count.Bytes += aws.ToInt64(o.Size)
			if count == &p.Now && len(p.Keys) < keys {
				key, err := url.QueryUnescape(aws.ToString(o.Key))
				if err != nil {
					return p, err
				}
				p.Keys = append(p.Keys, key)
			}
		}
		progress(p.Now.Objects + p.Later.Objects)
	}
	return p, nil
}

// Set gives the target a rule, in place of any that counts hours for just that prefix. The bucket's other rules stay.
// It changes nothing if one of those would delete all the target's objects sooner, since the hours would then be untrue.
func (t Target) Set(ctx context.Context, hours int) error {
	if !survivesXML(t.Prefix) {
		return fmt.Errorf("the prefix %q has a character that a lifecycle rule's XML cannot hold", t.Prefix)
	}
	return t.change(ctx, func(read rules) ([]types.LifecycleRule, error) {
		for _, other := range t.sooner(read.others, hours) {
			if other.CoversAll && other.Date.Before(time.Now().Add(time.Duration(hours)*time.Hour)) {
				return nil, fmt.Errorf("nothing was changed, because these objects would not last for %d hours: %v. Change or remove that rule first", hours, other)
			}
		}
		id, days := object.HoursRule(hours, fmt.Sprintf("%.6x", sha256.Sum256([]byte(t.Prefix)))) // a prefix may be longer than an ID
		return append(read.others, types.LifecycleRule{
			ID: &id, Status: types.ExpirationStatusEnabled,
			Filter:     &types.LifecycleRuleFilter{Prefix: &t.Prefix},
			Expiration: &types.LifecycleExpiration{Days: aws.Int32(int32(days))},
		}), nil
	})
}

// survivesXML reports whether text is the same after a trip through XML. An encoder replaces control
// characters and invalid UTF-8 without a word, and the rule would then delete another prefix's objects.
func survivesXML(text string) bool {
	var decoded string
	encoded, err := xml.Marshal(text)
	return err == nil && xml.Unmarshal(encoded, &decoded) == nil && decoded == text
}

// Remove takes away the rule that Set gave, and returns those that go on deleting some of the target's objects.
func (t Target) Remove(ctx context.Context) (remaining []Rule, err error) {
	found := false // at any try, since one whose answer was lost may have removed it
	err = t.change(ctx, func(read rules) ([]types.LifecycleRule, error) {
		if found = found || read.hasOwn; !found {
			return nil, fmt.Errorf("bucket %s has no rule in hours for the prefix %q", t.Bucket, t.Prefix)
		}
		remaining = t.sooner(read.others, math.MaxInt)
		return read.others, nil
	})
	return remaining, err
}

// change replaces the bucket's rules by what edit makes of them. It begins again if somebody else has changed them meanwhile.
func (t Target) change(ctx context.Context, edit func(rules) ([]types.LifecycleRule, error)) error {
	for {
		read, err := t.readRules(ctx)
		if err != nil {
			return err
		}
		edited, err := edit(read)
		if err == nil {
			err = t.write(ctx, edited, withHeader(protocol.IfRulesHeader, read.name))
		}
		if !isRefusal(err, "PreconditionFailed") {
			return err
		}
	}
}

// rules are a bucket's at one moment.
type rules struct {
	others []types.LifecycleRule // all but the target's own
	hasOwn bool
	name   string // empty if the gateway gives none
}

func (t Target) readRules(ctx context.Context) (read rules, _ error) {
	all, err := t.Client.GetBucketLifecycleConfiguration(ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: &t.Bucket})
	if isRefusal(err, "NoSuchLifecycleConfiguration") {
		return rules{name: object.NoRules}, nil
	}
	if err != nil {
		return read, err
	}
	read.name = middleware.GetRawResponse(all.ResultMetadata).(*smithyhttp.Response).Header.Get(protocol.RulesHeader)
	for _, r := range all.Rules {
		prefix, narrowed := scopeOf(r)
		if strings.HasPrefix(aws.ToString(r.ID), object.HoursID) && prefix == t.Prefix && !narrowed {
			read.hasOwn = true
			if r.AbortIncompleteMultipartUpload == nil {
				continue
			}
			r.ID = nil // it goes on aborting uploads, under a name that the store makes up
			r.Expiration = nil
		}
		read.others = append(read.others, r)
	}
	return read, nil
}

func (t Target) write(ctx context.Context, rules []types.LifecycleRule, condition func(*s3.Options)) (err error) {
	if len(rules) == 0 {
		_, err = t.Client.DeleteBucketLifecycle(ctx, &s3.DeleteBucketLifecycleInput{Bucket: &t.Bucket}, condition)
		return err
	}
	_, err = t.Client.PutBucketLifecycleConfiguration(ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: &t.Bucket, LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: rules},
	}, condition)
	return err
}

func withHeader(name, value string) func(*s3.Options) {
	return s3.WithAPIOptions(smithyhttp.SetHeaderValue(name, value))
}

func isRefusal(err error, code string) bool {
	refusal, refused := errors.AsType[smithy.APIError](err)
	return refused && refusal.ErrorCode() == code
}

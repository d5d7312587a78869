package s3api

import (
	"encoding/xml"
	"errors"
	"net/http"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/syntax"
)

const (
	// defaultRegion is also the one for which S3 keeps some older answers.
	defaultRegion = "us-east-1"
	maxBucketPage = 10_000
)

func validBucketName(name string) bool {
	if _, err := netip.ParseAddr(name); err == nil || len(name) < 3 || len(name) > 63 {
		return false
	}
	for label := range strings.SplitSeq(name, ".") {
		if label == "" || label[0] == '-' || label[len(label)-1] == '-' ||
			strings.Trim(label, "abcdefghijklmnopqrstuvwxyz0123456789-") != "" {
			return false
		}
	}
	return true
}

func (c *ownHandler) createBucket() (err error) {
	if !validBucketName(c.bucketName) {
		return s3err.GetBucketErr(s3err.ErrInvalidBucketName, c.bucketName)
	}
	b := object.Bucket{BucketRef: object.BucketRef{Name: c.bucketName}, Owner: c.caller.User.Name}
	b.ACL, err = c.caller.InitialACL(c.r.Header, b)
	if err != nil {
		return err
	}
	b.Tags, err = c.readBucketConfiguration()
	if err != nil {
		return err
	}
	err = c.change.CreateBucket(c.ctx, b)
	if errors.Is(err, object.ErrBucketOwned) && c.config.Region == defaultRegion && b.Tags == nil {
		err = c.createAgain(b)
	}
	if err != nil {
		return err
	}
	c.set("Location", "/"+b.Name)
	return c.reply(http.StatusOK)
}

// createAgain succeeds, as S3's oldest region does, if the bucket already is as
// asked. S3 would also reset its ACL; we refuse instead.
func (c *ownHandler) createAgain(asked object.Bucket) error {
	b, err := c.freshBucket()
	if errors.Is(err, object.ErrNoSuchBucket) {
		return apierr.OperationAborted()
	}
	if err == nil && (b.Owner != asked.Owner || b.ACL != asked.ACL) {
		return object.ErrBucketExists
	}
	return err
}

func (c *ownHandler) readBucketConfiguration() (tags map[string]string, err error) {
	text, err := c.readDocument(smallDocument)
	if err != nil || len(text) == 0 {
		return nil, err
	}
	var configuration struct {
		XMLName            xml.Name `xml:"CreateBucketConfiguration"`
		LocationConstraint string
		Tags               tagSet
		Others             []element `xml:",any"`
	}
	if err := syntax.DecodeXML(text, &configuration); err != nil {
		return nil, err
	}
	if err := refuseElements(configuration.Others); err != nil {
		return nil, err
	}
	if place := configuration.LocationConstraint; place != "" && place != c.config.Region {
		return nil, s3err.GetInvalidLocationConstraintErr(place)
	}
	return syntax.TagMap(configuration.Tags.Tag, syntax.MaxBucketTags)
}

func (c *ownHandler) headBucket() error {
	c.set("x-amz-bucket-region", c.config.Region)
	return c.reply(http.StatusOK)
}

func (c *ownHandler) deleteBucket() error {
	if err := c.change.DeleteBucket(c.ctx, c.bucket.BucketRef); err != nil {
		return err
	}
	c.buckets.Remove(c.bucketName)
	return c.reply(http.StatusNoContent)
}

func (c *ownHandler) setBucket(s object.Settings, status int) (err error) {
	if rules := c.header(protocol.IfRulesHeader); rules != "" {
		err = c.change.SetBucketIf(c.ctx, c.bucket.BucketRef, s, rules)
	} else {
		err = c.change.SetBucket(c.ctx, c.bucket.BucketRef, s)
	}
	if err != nil {
		return err
	}
	c.buckets.Remove(c.bucketName)
	return c.reply(status)
}

func (c *call) getBucketLocation() error {
	if c.config.Region == defaultRegion {
		return c.replyXML("LocationConstraint", "")
	}
	return c.replyXML("LocationConstraint", c.config.Region)
}

type bucketListing struct {
	Owner   *account
	Buckets struct {
		Bucket []listedBucket
	}
	ContinuationToken string `xml:",omitempty"`
	Prefix            string `xml:",omitempty"`
}

type listedBucket struct {
	Name         string
	CreationDate string
	BucketRegion string
}

func (c *ownHandler) listBuckets() error {
	limit, err := c.count("max-buckets", maxBucketPage)
	if err != nil || limit < 1 || limit > maxBucketPage {
		return s3err.GetInvalidArgumentErr(s3err.InvalidArgMaxBuckets, c.query.Get("max-buckets"))
	}
	after, err := c.continuation()
	if err != nil {
		return err
	}
	buckets, err := c.store.Buckets(c.ctx)
	if err != nil {
		return err
	}
	out := bucketListing{Owner: accountOf(c.caller.User.Name), Prefix: c.query.Get("prefix")}
	elsewhere := c.query.Has("bucket-region") && c.query.Get("bucket-region") != c.config.Region
	buckets = slices.DeleteFunc(buckets, func(b object.Bucket) bool { return !c.caller.Controls(b) })
	buckets = slices.DeleteFunc(append(buckets, c.linkedBuckets()...), func(b object.Bucket) bool {
		return elsewhere || b.Name <= after || !strings.HasPrefix(b.Name, out.Prefix)
	})
	slices.SortFunc(buckets, func(a, b object.Bucket) int { return strings.Compare(a.Name, b.Name) })
	if len(buckets) > limit {
		buckets = buckets[:limit]
		out.ContinuationToken = continuationToken(buckets[limit-1].Name)
	}
	for _, b := range buckets {
		out.Buckets.Bucket = append(out.Buckets.Bucket, listedBucket{b.Name, syntax.XMLTime(b.Created), c.config.Region})
	}
	return c.replyXML("ListAllMyBucketsResult", out)
}

// linkedBuckets are those that the caller may use.
func (c *ownHandler) linkedBuckets() (buckets []object.Bucket) {
	for _, link := range c.links {
		if link.Admits(c.caller.User.Name, false) && c.caller.MayReach(link.Bucket) {
			b := bucketOf(link)
			b.Created = time.Unix(0, 0) // S3 tells only a bucket's owner
			buckets = append(buckets, b)
		}
	}
	return buckets
}

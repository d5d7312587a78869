package s3api

import (
	"bytes"
	"cmp"
	"context"
	"encoding/xml"
	"errors"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/syntax"
)

// A key takes about 1 KiB until it is committed. See journal/bugs/requests-hold-more-than-their-price.md.
const (
	// batchKeysBudget bounds the keys of all the batches that are being deleted from the store's own buckets.
	batchKeysBudget = 64_000
	// fewKeys fit in a request's own price, so such a batch waits for no other.
	fewKeys = 16
	// maxBatchCondition has room for any one ETag. A list takes many times its text once it is parsed.
	maxBatchCondition = 100
)

// deleteCondition reads the conditions of a delete. One that cannot be read is
// an error: ignoring it would delete what the client meant to spare.
func deleteCondition(etag, modified, size string) (object.Condition, error) {
	asked := object.Condition{Match: parseETags(etag), ModifiedAt: syntax.ParseTime(modified)}
	if modified != "" && asked.ModifiedAt.IsZero() {
		return asked, apierr.InvalidArgument("x-amz-if-match-last-modified-time", modified, "Invalid date")
	}
	if size != "" {
		n, err := strconv.ParseInt(size, 10, 64)
		if err != nil {
			return asked, apierr.InvalidArgument("x-amz-if-match-size", size, "Invalid size")
		}
		asked.Size = &n
	}
	return asked, nil
}

func (c *exchange) askedDeleteCondition() (object.Condition, error) {
	return deleteCondition(joined(c.r.Header, "If-Match"), c.header("X-Amz-If-Match-Last-Modified-Time"), c.header("X-Amz-If-Match-Size"))
}

func (c *ownHandler) deleteObject() error {
	asked, err := c.askedDeleteCondition()
	if err != nil {
		return err
	}
	if err := c.change.Delete(c.ctx, c.bucket.BucketRef, c.key, asked); err != nil {
		return err
	}
	return c.reply(http.StatusNoContent)
}

type deleteRequest struct {
	XMLName xml.Name `xml:"Delete"`
	Quiet   bool
	Object  []objectToDelete
	Others  []element `xml:",any"`
}

type objectToDelete struct {
	Key                          string
	VersionID                    string `xml:"VersionId"`
	ETag, LastModifiedTime, Size *string
	Others                       []element `xml:",any"` // perhaps a condition
}

type deleteOutcome struct {
	Key       string
	VersionID string `xml:"VersionId,omitempty"`
	Code      string `xml:",omitempty"`
	Message   string `xml:",omitempty"`
}

func (o objectToDelete) deletion() (object.Deletion, error) {
	var given [3]string
	for i, condition := range []*string{o.ETag, o.LastModifiedTime, o.Size} {
		if condition == nil {
			continue
		}
		if *condition == "" || len(*condition) > maxBatchCondition {
			return object.Deletion{}, apierr.InvalidArgument("Object", "", "The condition cannot be read")
		}
		given[i] = *condition
	}
	if strings.Contains(given[0], ",") {
		return object.Deletion{}, apierr.InvalidArgument("ETag", given[0], "An object of a batch can name only one ETag")
	}
	asked, err := deleteCondition(given[0], given[1], given[2])
	return object.Deletion{Key: o.Key, If: asked}, cmp.Or(err, refuseElements(o.Others), checkKey(o.Key), checkVersionID(cmp.Or(o.VersionID, nullVersion)))
}

// A batchDeleter is a handler's share of a DeleteObjects.
type batchDeleter interface {
	// holdKeys waits for room for a batch's keys. It comes before decoding, so that a batch that waits holds only its text.
	// release may be called more than once.
	holdKeys(text []byte, deadline time.Time) (release func(), _ error)
	// refuseDeletion returns why this bucket does not delete an object as it is asked to, if there is a reason.
	refuseDeletion(o objectToDelete) error
	// deleteMany returns one error, or nil, for each deletion. If it fails halfway, it returns those too.
	deleteMany(ctx context.Context, deletions []object.Deletion) ([]error, error)
}

func (c *ownHandler) deleteObjects() error { return c.deleteBatch(c) }

func (c *ownHandler) holdKeys(text []byte, deadline time.Time) (release func(), _ error) {
	const tagsPerKey = 4 // at the least
	keys := int64(min(bytes.Count(text, []byte("<"))/tagsPerKey, object.MaxPage))
	if keys <= fewKeys {
		return func() {}, nil
	}
	ctx, cancel := context.WithDeadline(c.ctx, deadline)
	defer cancel()
	if c.batchKeys.Acquire(ctx, keys) != nil {
		return nil, object.ErrBusy
	}
	return sync.OnceFunc(func() { c.batchKeys.Release(keys) }), nil
}

func (c *ownHandler) refuseDeletion(o objectToDelete) error {
	if o.ETag != nil && c.isGuestWithoutListing() {
		return apierr.AccessDenied()
	}
	return nil
}

func (c *ownHandler) deleteMany(ctx context.Context, deletions []object.Deletion) ([]error, error) {
	outcomes, err := c.change.DeleteMany(ctx, c.bucket.BucketRef, deletions)
	if errors.Is(err, object.ErrNoSuchBucket) || errors.Is(err, object.ErrBucketReplaced) {
		c.vouchUnmade()
	}
	return outcomes, err
}

// deleteBatch serves a DeleteObjects, in a bucket of either kind.
func (c *call) deleteBatch(bucket batchDeleter) error {
	text, err := c.readDocument(maxDocument)
	if err != nil {
		return err
	}
	// An outage must be answered within 10 s. A commit gives up after 6, so a longer wait than 3 comes out of its time.
	arrived := time.Now()
	deadline := arrived.Add(c.stallLimit * 3 / 10)
	release, err := bucket.holdKeys(text, deadline)
	if err != nil {
		return err
	}
	defer release()
	ctx := c.ctx
	if time.Since(arrived) > c.stallLimit/10 {
		limited, cancel := context.WithDeadline(ctx, deadline)
		defer cancel()
		ctx = limited
	}
	var request deleteRequest
	if err := syntax.DecodeXML(text, &request); err != nil {
		return err
	}
	if len(request.Object) == 0 || len(request.Object) > object.MaxPage {
		return apierr.MalformedXML()
	}
	if err := refuseElements(request.Others); err != nil {
		return err
	}
	c.noteBatch(request.Object, nil)
	failures, err := c.deleteEach(ctx, bucket, request.Object)
	release() // the answer may never be read
	c.noteBatch(request.Object, failures)
	if err != nil {
		return err
	}
	var out struct{ Deleted, Error []deleteOutcome }
	for i, o := range request.Object {
		outcome := deleteOutcome{Key: quotable(o.Key), VersionID: quotable(o.VersionID)}
		if failures[i] != nil {
			why := c.translate(failures[i]).BaseError()
			if why.HTTPStatusCode == http.StatusServiceUnavailable { // s3fs and s3cmd read no key's error, but repeat a 503
				return failures[i]
			}
			outcome.Code = why.Code
			outcome.Message = why.Description
			out.Error = append(out.Error, outcome)
		} else if !request.Quiet {
			out.Deleted = append(out.Deleted, outcome)
		}
	}
	return c.replyXML("DeleteResult", out)
}

// quotable shortens text that an answer quotes back. What is left is still too long to be a key, so it cannot be
// mistaken for one.
func quotable(text string) string { return text[:min(len(text), 2*maxKeyBytes)] }

// deleteEach returns one error, or nil, for each object.
func (c *call) deleteEach(ctx context.Context, bucket batchDeleter, objects []objectToDelete) ([]error, error) {
	if c.isDear(objects) { // to wait would hold the budget for documents, which others need
		alone := c.expensiveBatch.TryLock()
		if !alone {
			return nil, object.ErrBusy
		}
		defer c.expensiveBatch.Unlock()
	}
	deletions := make([]object.Deletion, len(objects))
	for i, o := range objects {
		if o.Key == "" {
			return nil, apierr.New(http.StatusBadRequest, "UserKeyMustBeSpecified", "User key must be specified")
		}
		d, err := o.deletion()
		d.Refusal = cmp.Or(c.scopeOfDeletion(o), bucket.refuseDeletion(o), err)
		deletions[i] = d
	}
	return bucket.deleteMany(ctx, deletions)
}

// expensiveBatch is the cost of judging, in a policy's steps, above which only one DeleteObjects is served at a time.
const expensiveBatch = 2 << 20

// isDear reports whether a batch takes long to judge. Its sender chooses both the policy and the keys.
func (c *call) isDear(objects []objectToDelete) bool {
	keyBytes := 0
	for _, o := range objects {
		keyBytes += len(o.Key)
	}
	return c.caller.CostOfJudging(keyBytes) > expensiveBatch
}

// scopeOfDeletion judges one of the objects of a batch by the caller's policies.
func (c *call) scopeOfDeletion(o objectToDelete) error {
	actions := []string{"DeleteObject"}
	if o.ETag != nil {
		actions = append(actions, "GetObject")
	}
	if !c.caller.MayUse(c.bucketName, o.Key, o.VersionID != "", actions...) {
		return apierr.AccessDenied()
	}
	return nil
}

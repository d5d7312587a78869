package linked

// This file finds out whether the bucket would refuse a change, without making it.
//
// Policies, Object Lock and KMS keys are known only to the bucket. So it is sent the same request with flaws, each of which
// alone has it refused. A delete has only one, since it could do no more than was asked. If the bucket objects
// to something else, it would object to the change too. S3 judges rights first,
// since any other refusal would tell a stranger about the key. See journal/bugs/malformed-change-aborts-an-upload.md.

import (
	"context"
	"crypto/md5"
	"encoding/base64"
	"errors"
	"maps"
	"net/http"
	"strings"

	"mayfly/internal/object"
)

// falseETag is that of no object and no part.
const falseETag = `"00000000000000000000000000000000"`

var errInvalidPart = Refusal{http.StatusBadRequest, "InvalidPart", "A chosen part has not been uploaded, or has another ETag."}

// rehearse returns what the bucket has against a change that replaces a version, other than its conditions.
// present is nil if the key is absent.
func (c *change) rehearse(ctx context.Context, present *http.Response) error {
	r := c.request
	r.expires, r.forChange = true, true
	r.Header = http.Header{}
	maps.Copy(r.Header, c.request.Header)
	maps.DeleteFunc(r.Header, func(name string, _ []string) bool {
		return strings.Contains(name, "Checksum") || strings.HasPrefix(name, "If-") || name == "Content-Md5"
	})
	if present == nil { // a policy may ask for either kind of condition
		r.Header.Set("If-None-Match", object.Any)
	} else {
		r.Header.Set("If-Match", falseETag)
	}
	body := DocumentBody(nil)
	switch {
	case r.completes():
		body = DocumentBody([]byte("<CompleteMultipartUpload><Part><PartNumber>10000</PartNumber><ETag>" + falseETag + "</ETag></Part></CompleteMultipartUpload>"))
	case r.Method == http.MethodPut:
		body.Reader, body.Size = strings.NewReader("x"), 1 // under the SHA-256 of no bytes
		r.Header.Set("Content-Md5", base64.StdEncoding.EncodeToString(make([]byte, md5.Size)))
	}
	_, err := c.newChange(ctx, c.client.Abandoned).change(r, body)
	refusal, _ := errors.AsType[Refusal](err)
	switch {
	case c.lostRace(err), refusal.Code == "BadDigest", refusal.Code == "XAmzContentSHA256Mismatch", r.completes() && refusal.Status == http.StatusBadRequest:
		return nil
	case err == nil && r.Method != http.MethodDelete: // a delete may have found its key gone
		return c.unavailable(errors.New("it accepted a request that S3 refuses"))
	}
	return err
}

// checkChosen fails unless the bucket holds the parts that a Complete chooses, or will not tell.
func (c *change) checkChosen(ctx context.Context, chosen []object.ChosenPart) error {
	held, err := c.Parts(ctx, c.request.Key, c.request.Query.Get("uploadId"))
	if statusOf(err) != 0 && !IsNoSuchUpload(err) {
		return nil
	}
	if err != nil {
		return err
	}
	for _, p := range chosen {
		if !strings.EqualFold(held[p.Number].ETag, p.ETag) {
			return errInvalidPart
		}
	}
	return nil
}

package s3api

import (
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strings"
	"unicode/utf8"

	"mayfly/internal/object"
	"mayfly/internal/s3api/acl"
	"mayfly/internal/s3api/apierr"
)

const (
	renameSourceHeader = "X-Amz-Rename-Source"
	clientTokenHeader  = "X-Amz-Client-Token"
	maxClientToken     = 64
)

// renameSource returns the key that a rename moves. Clients send KEY or /BUCKET/KEY. After any other leading slash
// there may be another bucket, or the slash may be the key's own, so a guess could move the wrong object.
func (c *call) renameSource() (string, error) {
	header := c.header(renameSourceHeader)
	escaped, namesBucket := strings.CutPrefix(header, "/"+c.bucketName+"/")
	if !namesBucket && strings.HasPrefix(header, "/") {
		return "", apierr.InvalidArgument("x-amz-rename-source", header, "A leading slash must be followed by this bucket's name. Spell a key's own as %2F")
	}
	key, err := url.QueryUnescape(escaped) // as in a copy, a plus is a space
	if err != nil || key == "" || !utf8.ValidString(key) || strings.Contains(header, "?versionId=") {
		return "", apierr.InvalidArgument("x-amz-rename-source", header, "The source must be a URL-encoded key of the same bucket")
	}
	return key, checkKey(key)
}

// noteRenameSource comes before anything that may refuse the rename, so that the access log shows what was tried.
func (c *call) noteRenameSource() {
	if key, err := c.renameSource(); err == nil {
		c.served.CopySource = c.bucketName[:min(len(c.bucketName), maxKeyBytes)] + "/" + key
	}
}

func (c *ownHandler) renameObject() error {
	order, err := c.renameOrder()
	if err != nil {
		return err
	}
	switch {
	case c.tookEffectEarlier():
	case c.isGuestWithoutListing(), // who must not learn whether the source exists
		!c.mayDateTarget(order.ToIf):
		err = apierr.AccessDenied()
	case c.caller.Controls(c.bucket) && c.mayMoveTags(order.From) && c.mayMoveACL():
		err = c.renameUnseen(order)
	default:
		err = c.renameAfterLooking(order)
	}
	if err != nil {
		return err
	}
	c.tellID(c.change.MadeID)
	return c.reply(http.StatusOK)
}

func (c *call) renameOrder() (object.Rename, error) {
	from, err := c.renameSource()
	if err != nil {
		return object.Rename{}, err
	}
	if c.r.ContentLength > 0 && c.header("X-Amz-Decoded-Content-Length") != "0" {
		return object.Rename{}, apierr.InvalidRequest("A rename has no body.")
	}
	order := object.Rename{From: from, FromIf: readCondition(c.r.Header, renameSourceHeader+"-"), To: c.key, ToIf: readCondition(c.r.Header, "")}
	token := c.header(clientTokenHeader)
	if len(token) > maxClientToken || strings.ContainsFunc(token, func(r rune) bool { return r < '!' || r > '~' }) {
		return order, apierr.InvalidArgument("x-amz-client-token", token, "A client token has up to 64 ASCII characters, and no space")
	}
	if token != "" {
		request := hashOf(fmt.Sprint(c.bucket.BucketRef), order.From, order.To, fmt.Sprint(order.FromIf), fmt.Sprint(order.ToIf))
		order.Token = object.ClientToken{Name: hashOf(c.caller.User.Name, token), Request: request}
	}
	return order, nil
}

// mayDateTarget fails for a condition that would tell a caller when an object was written that it may not read.
func (c *call) mayDateTarget(when object.Condition) bool {
	return when.ModifiedSince.IsZero() && when.UnmodifiedSince.IsZero() || c.caller.MayUse(c.bucketName, c.key, false, "GetObject")
}

func (c *call) mayMoveTags(from string) bool {
	return c.caller.MayUse(c.bucketName, from, false, "GetObjectTagging") && c.caller.MayUse(c.bucketName, c.key, false, "PutObjectTagging")
}

func (c *call) mayMoveACL() bool {
	return c.caller.MayUse(c.bucketName, c.key, false, "PutObjectAcl", "GetObject")
}

// renameUnseen moves whichever version the source has at the commit. As in copyUnseen, the KMS check may see an older one.
// Its client is not kept waiting with spaces meanwhile, since few clients look for an error in a rename's 200.
func (c *ownHandler) renameUnseen(order object.Rename) error {
	if c.kms.InUse() {
		source, err := c.store.Head(c.ctx, c.bucket.BucketRef, order.From)
		if err == nil {
			err = c.kms.Require(c.ctx, source)
		}
		if err != nil && !errors.Is(err, object.ErrNoSuchKey) { // the log may still know the token
			return err
		}
	}
	return c.change.Rename(c.ctx, c.bucket.BucketRef, order)
}

// renameAfterLooking is for a caller whose rights depend on the source's ACL or tags. It moves the very version that it
// saw. If that is gone it fails with object.ErrChanged, and serveRoute begins again.
func (c *ownHandler) renameAfterLooking(order object.Rename) error {
	seen, err := c.versionOf(c.source().resolveFor(order.From, acl.Read))
	switch {
	case errors.Is(err, object.ErrNoSuchKey): // the log may still know the token
		seen.Stamp = object.NoVersion
	case err != nil:
		return err
	case len(seen.Tags) > 0 && !c.mayMoveTags(order.From), seen.ACL != "" && !c.mayMoveACL():
		return apierr.AccessDenied()
	}
	if err := c.kms.Require(c.ctx, seen); err != nil {
		return err
	}
	order.FromIf.Stamp = seen.Stamp
	err = c.change.Rename(c.ctx, c.bucket.BucketRef, order)
	if errors.Is(err, object.ErrPreconditionFailed) {
		if now, _ := c.store.Head(c.ctx, c.bucket.BucketRef, order.From); now.Stamp != seen.Stamp {
			return object.ErrChanged
		}
	}
	return err
}

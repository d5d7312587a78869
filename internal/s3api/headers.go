package s3api

import (
	"cmp"
	"encoding/base64"
	"net/http"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/versity/versitygw/s3err"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/syntax"
)

const (
	metadataPrefix     = "x-amz-meta-"
	classHeader        = "x-amz-storage-class"
	maxMetadataBytes   = 2 << 10
	redirectHeader     = object.RedirectHeader
	defaultContentType = object.DefaultContentType
)

// contentHeaders are stored with an object, and a reader may override them.
func contentHeaders() [6]string {
	return [...]string{"Cache-Control", "Content-Disposition", "Content-Encoding", "Content-Language", "Content-Type", "Expires"}
}

// attributes gathers what a writer says about a new object.
func (c *ownHandler) attributes() (a object.Attributes, err error) {
	a.Headers = storedHeaders(c.r.Header)
	if to := a.Headers[redirectHeader]; to != "" && !validRedirect(to) {
		return a, s3err.GetAPIError(s3err.ErrInvalidRedirectLocation)
	}
	if class := c.header(classHeader); class != standardClass { // checkStorageClass has seen it
		a.StorageClass = class
	}
	a.Metadata, err = userMetadata(c.r.Header)
	if err != nil {
		return a, err
	}
	a.Tags, err = syntax.ParseTagHeader(c.header("X-Amz-Tagging"))
	if err != nil {
		return a, err
	}
	a.ACL, err = c.caller.InitialACL(c.r.Header, c.bucket)
	if err != nil {
		return a, err
	}
	asked := encryptionIn(c.r.Header)
	encryption, err := c.encryption.Settle(c.ctx, asked)
	if err != nil {
		return a, err
	}
	return c.inherit(a.WithEncryption(encryption))
}

// classOf spells a storage class for a document. A header is left out for STANDARD instead.
func classOf(a object.Attributes) string { return cmp.Or(a.StorageClass, standardClass) }

func validRedirect(to string) bool {
	return strings.HasPrefix(to, "/") || strings.HasPrefix(to, "http://") || strings.HasPrefix(to, "https://")
}

func storedHeaders(h http.Header) map[string]string {
	stored := map[string]string{}
	names := contentHeaders()
	for _, name := range append(names[:], redirectHeader) {
		value := joined(h, name)
		if name == "Content-Encoding" {
			value = withoutFraming(value)
		}
		if value != "" {
			stored[name] = storable(value)
		}
	}
	return stored
}

// withoutFraming drops aws-chunked, which describes the request and not the object.
func withoutFraming(encodings string) string {
	kept := slices.DeleteFunc(strings.Split(encodings, ","), func(e string) bool { return strings.TrimSpace(e) == "aws-chunked" })
	return strings.TrimSpace(strings.Join(kept, ","))
}

func userMetadata(h http.Header) (map[string]string, error) {
	metadata, size := metadataOf(h)
	if size > maxMetadataBytes {
		return nil, s3err.GetMetadataTooLargeErr(size, maxMetadataBytes)
	}
	return metadata, nil
}

// metadataOf returns the user metadata among headers, and its size as S3 counts it.
func metadataOf(h http.Header) (metadata map[string]string, size int) {
	metadata = map[string]string{}
	for header, values := range h {
		if name, ok := strings.CutPrefix(strings.ToLower(header), metadataPrefix); ok {
			value := strings.Join(values, ",")
			metadata[name] = storable(value)
			size = size + len(name) + len(value)
		}
	}
	return metadata, size
}

// storable keeps a header's value as it is if it is text. Otherwise it reads it
// as Latin-1 and encodes it by RFC 2047, as S3 does.
func storable(value string) string {
	if utf8.ValidString(value) {
		return value
	}
	var text []byte
	for _, b := range []byte(value) {
		text = utf8.AppendRune(text, rune(b))
	}
	return "=?UTF-8?B?" + base64.StdEncoding.EncodeToString(text) + "?="
}

// readCondition reads the four If-* headers whose names follow prefix. A date
// that cannot be read asks nothing, as HTTP has it.
func readCondition(h http.Header, prefix string) object.Condition {
	return object.Condition{
		Match:           parseETags(joined(h, prefix+"If-Match")),
		NoneMatch:       parseETags(joined(h, prefix+"If-None-Match")),
		ModifiedSince:   syntax.ParseTime(h.Get(prefix + "If-Modified-Since")),
		UnmodifiedSince: syntax.ParseTime(h.Get(prefix + "If-Unmodified-Since")),
	}
}

func (c *exchange) writeCondition() object.Condition {
	return object.Condition{Match: parseETags(joined(c.r.Header, "If-Match")), NoneMatch: parseETags(joined(c.r.Header, "If-None-Match"))}
}

// joined is the value of a header that is a list, and so may take several lines.
func joined(h http.Header, name string) string { return strings.Join(h.Values(name), ",") }

func parseETags(list string) (etags []string) {
	if list == "" {
		return nil
	}
	for etag := range strings.SplitSeq(list, ",") {
		etags = append(etags, unquoted(etag))
	}
	return etags
}

func unquoted(etag string) string { return strings.Trim(etag, "\" \t\r\n") }

func (c *exchange) comparesETags() bool {
	when := c.writeCondition()
	return when.Match != nil || slices.ContainsFunc(when.NoneMatch, func(etag string) bool { return etag != object.Any })
}

const (
	expectedOwner       = "X-Amz-Expected-Bucket-Owner"
	expectedSourceOwner = "X-Amz-Source-Expected-Bucket-Owner"
)

func (c *exchange) expected(b object.Bucket, header string) bool {
	want := c.header(header)
	return want == "" || want == b.Owner
}

func (c *exchange) asksForID() bool { return c.header(protocol.AskVersionHeader) != "" }

// tellID gives the id of the version that was read or made to a client that has asked for it.
func (c *exchange) tellID(id func() string) {
	if c.asksForID() {
		c.set(protocol.VersionHeader, id())
	}
}

func (c *exchange) setEncryption(a object.Attributes) {
	e := a.Encryption()
	c.set("x-amz-server-side-encryption", e.Algorithm)
	c.set("x-amz-server-side-encryption-aws-kms-key-id", e.KeyID)
}

func encryptionIn(h http.Header) object.Encryption {
	return object.Encryption{Algorithm: h.Get(object.EncryptionHeader), KeyID: h.Get(object.EncryptionKeyHeader)}
}

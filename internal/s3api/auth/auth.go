// Package auth finds out which access key signed an S3 request.
//
// It accepts Signature Versions 4 and 2, in the Authorization header or in a
// presigned URL. When Verify succeeds, the method, the path, the operation and
// every x-amz-* header are as the key's holder sent them, and the signature is
// still in date. Whether the body is too is settled as it is read: see
// [Identity]. Errors are S3's own, and never hold a secret.
package auth

import (
	"cmp"
	"net/http"
	"net/url"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
)

// maxSkew is how far a client's clock may be from ours.
const maxSkew = 15 * time.Minute

// Verifier checks signatures for one region.
type Verifier struct {
	Region string
	// Secret finds an access key's secret, given the session token that came with it, if any.
	// Its error is passed on.
	Secret func(accessKey, token string) (string, error)
	// STSPayload is set to check a call to STS, and is the SHA-256 of its body in hex. Such a
	// call must be signed in its header, with Version 4, and for that service. So no signature
	// that was made for S3 can be used to get a key.
	STSPayload string
}

// Request is an HTTP request with the parts that the caller has already parsed.
type Request struct {
	*http.Request
	Query url.Values
	// HostBucket is the bucket named by a virtual host, if any.
	HostBucket string
}

// Identity is the outcome of a successful check.
type Identity struct {
	// AccessKey is empty for a request that carries no signature.
	AccessKey string
	// Payload is what x-amz-content-sha256 promises of the body: a SHA-256 in
	// hex, UNSIGNED-PAYLOAD, a STREAMING-* encoding, or nothing.
	Payload string
	// Chain checks the chunks of a signed aws-chunked body. Only Version 4 has one.
	Chain *Chain
	// Presigned means that the signature was in the URL.
	Presigned bool
}

// Verify checks the request's signature, if it has one. The x-amz-* parameters
// of a presigned URL stand for headers, and are copied into r.Header.
func (v *Verifier) Verify(r Request, now time.Time) (Identity, error) {
	header := r.Header.Get("Authorization")
	queryV4 := r.Query.Has("X-Amz-Algorithm") || r.Query.Has("X-Amz-Signature") || r.Query.Has("X-Amz-Credential")
	queryV2 := r.Query.Has("AWSAccessKeyId") || r.Query.Has("Signature")
	scheme, rest, _ := strings.Cut(header, " ")
	switch {
	case header != "" && (queryV4 || queryV2):
		return Identity{}, s3err.InvalidArgumentError{
			ArgumentName: "Authorization",
			Description: "Only one auth mechanism allowed; only the X-Amz-Algorithm query parameter, " +
				"Signature query string parameter or the Authorization header should be specified",
		}
	case v.STSPayload != "" && (queryV4 || queryV2 || scheme == "AWS"):
		return Identity{}, s3err.GetAPIError(s3err.ErrAccessDenied)
	case queryV4:
		return presigned(v.presignedV4(r, now))
	case queryV2:
		return presigned(v.presignedV2(r, now))
	case header == "":
		return Identity{Payload: r.Header.Get(payloadHeader)}, nil
	case scheme == algorithmV4:
		return v.headerV4(r, rest, now)
	case scheme == "AWS":
		return v.headerV2(r, rest, now)
	}
	return Identity{}, s3err.GetInvalidArgumentErr(s3err.InvalidArgAuthorizationType, scheme)
}

func presigned(id Identity, err error) (Identity, error) {
	id.Presigned = err == nil
	return id, err
}

// secret finds the secret of the key that a request names. Every version signs the token, whether
// it is a header or a parameter.
func (v *Verifier) secret(r Request, accessKey string) (string, error) {
	return v.Secret(accessKey, cmp.Or(r.Header.Get(tokenHeader), r.Query.Get(tokenHeader)))
}

func (v *Verifier) service() string {
	if v.STSPayload != "" {
		return "sts"
	}
	return "s3"
}

// signedAt reads the time of a request that is signed in its header.
func signedAt(h http.Header, now time.Time) (time.Time, error) {
	stamp := h.Get("Date")
	if values, ok := h["X-Amz-Date"]; ok {
		stamp = values[0]
	}
	for _, layout := range []string{stampLayout, time.RFC1123, time.RFC1123Z} {
		at, err := time.Parse(layout, stamp)
		if err != nil || at.Unix() < 0 {
			continue
		}
		if now.Sub(at).Abs() > maxSkew {
			return at, s3err.GetRequestTimeTooSkewedErr(stamp, now.UTC().Format(time.RFC3339), int(maxSkew.Milliseconds()))
		}
		return at.UTC(), nil
	}
	return time.Time{}, s3err.GetAPIError(s3err.ErrMissingDateHeader)
}

// rawPath is the path as the client spelled it.
func rawPath(r Request) string {
	if path, _, _ := strings.Cut(r.RequestURI, "?"); strings.HasPrefix(path, "/") {
		return path
	}
	return r.URL.EscapedPath()
}

func isAmz(name string) bool {
	return len(name) >= 6 && strings.EqualFold(name[:6], "x-amz-")
}

// Escape percent-encodes all but unreserved characters and those in keep.
func Escape(s, keep string) string {
	const digits = "0123456789ABCDEF"
	out := make([]byte, 0, len(s))
	for _, c := range []byte(s) {
		plain := 'a' <= c && c <= 'z' || 'A' <= c && c <= 'Z' || '0' <= c && c <= '9' ||
			c == '-' || c == '_' || c == '.' || c == '~'
		if plain || strings.IndexByte(keep, c) >= 0 {
			out = append(out, c)
		} else {
			out = append(out, '%', digits[c>>4], digits[c&15])
		}
	}
	return string(out)
}

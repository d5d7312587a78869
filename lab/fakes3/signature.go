package fakes3

import (
	"cmp"
	"crypto/hmac"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	dateLayout      = "20060102T150405Z"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	maxSkew         = 15 * time.Minute
	maxPresignedAge = 7 * 24 * time.Hour
)

// verifier checks SigV4 by signing the request again, with the AWS SDK's signer.
type verifier struct {
	user   aws.Credentials
	region string
	signer *v4.Signer
}

func newVerifier(user aws.Credentials, region string) verifier {
	return verifier{user, region, v4.NewSigner(func(o *v4.SignerOptions) {
		o.DisableURIPathEscaping = true
		o.DisableHeaderHoisting = true
	})}
}

// signature is what a request claims about itself.
type signature struct {
	presigned   bool
	credential  string
	headers     []string
	value       string
	date        time.Time
	payloadHash string
}

func authorizationField(header, name string) string {
	_, rest, _ := strings.Cut(header, name+"=")
	value, _, _ := strings.Cut(rest, ",")
	return strings.TrimSpace(value)
}

func parseSignature(r *http.Request) (sig signature, err error) {
	var headers, date string
	if header := r.Header.Get("Authorization"); strings.HasPrefix(header, algorithm+" ") {
		sig.credential, sig.value = authorizationField(header, "Credential"), authorizationField(header, "Signature")
		headers, date = authorizationField(header, "SignedHeaders"), r.Header.Get("X-Amz-Date")
		sig.payloadHash = r.Header.Get("X-Amz-Content-Sha256")
		if sig.payloadHash == "" {
			return sig, newError(400, "InvalidRequest", "Missing required header: x-amz-content-sha256")
		}
	} else if query := r.URL.Query(); query.Get("X-Amz-Algorithm") == algorithm {
		sig.presigned, sig.credential, sig.value = true, query.Get("X-Amz-Credential"), query.Get("X-Amz-Signature")
		headers, date = query.Get("X-Amz-SignedHeaders"), query.Get("X-Amz-Date")
		sig.payloadHash = cmp.Or(r.Header.Get("X-Amz-Content-Sha256"), unsignedPayload)
	} else {
		return sig, accessDenied("The request is not signed with " + algorithm + ".")
	}
	sig.headers = strings.Split(headers, ";")
	if sig.date, err = time.Parse(dateLayout, date); err != nil {
		return sig, accessDenied("The request has no valid X-Amz-Date.")
	}
	return sig, nil
}

func (v verifier) verify(r *http.Request, now time.Time) (signature, error) {
	sig, err := parseSignature(r)
	if err != nil {
		return sig, err
	}
	accessKey, scope, _ := strings.Cut(sig.credential, "/")
	if accessKey != v.user.AccessKeyID {
		return sig, newError(403, "InvalidAccessKeyId", "The access key is unknown.")
	}
	if want := sig.date.Format("20060102") + "/" + v.region + "/s3/aws4_request"; scope != want {
		return sig, newError(400, "AuthorizationHeaderMalformed", "The credential's scope should be "+want)
	}
	if err := checkDate(r, sig, now); err != nil {
		return sig, err
	}
	for name := range r.Header {
		name = strings.ToLower(name)
		if strings.HasPrefix(name, "x-amz-") && name != "x-amz-content-sha256" && !slices.Contains(sig.headers, name) {
			return sig, accessDenied("The header " + name + " is not signed.")
		}
	}
	want, err := v.sign(r, sig)
	if err == nil && !hmac.Equal([]byte(want), []byte(sig.value)) {
		err = errSignature
	}
	return sig, err
}

func checkDate(r *http.Request, sig signature, now time.Time) error {
	age := now.Sub(sig.date)
	if age < -maxSkew || age > maxSkew && !sig.presigned {
		return newError(403, "RequestTimeTooSkewed", "The request's time is too far from the server's.")
	}
	if !sig.presigned {
		return nil
	}
	expires, err := strconv.ParseUint(r.URL.Query().Get("X-Amz-Expires"), 10, 32)
	life := time.Duration(expires) * time.Second
	if err != nil || life > maxPresignedAge {
		return newError(400, "AuthorizationQueryParametersError", "X-Amz-Expires must be at most a week, in seconds.")
	}
	if age > life {
		return accessDenied("Request has expired")
	}
	return nil
}

// sign returns the signature of a copy of r that has only the headers that its client signed.
func (v verifier) sign(r *http.Request, sig signature) (string, error) {
	query := r.URL.Query()
	query.Del("X-Amz-Signature")
	twin := &http.Request{Method: r.Method, Host: r.Host, Header: http.Header{}, URL: &url.URL{
		Host: r.Host, Path: r.URL.Path, RawPath: httpbinding.EscapePath(r.URL.Path, false), RawQuery: query.Encode(),
	}}
	for _, name := range sig.headers {
		switch {
		case name == "content-length" && r.ContentLength > 0:
			twin.ContentLength = r.ContentLength
		case name != "host":
			twin.Header[http.CanonicalHeaderKey(name)] = r.Header.Values(name)
		}
	}
	if !sig.presigned {
		err := v.signer.SignHTTP(r.Context(), v.user, twin, sig.payloadHash, "s3", v.region, sig.date)
		return authorizationField(twin.Header.Get("Authorization"), "Signature"), err
	}
	signed, _, err := v.signer.PresignHTTP(r.Context(), v.user, twin, sig.payloadHash, "s3", v.region, sig.date)
	_, value, _ := strings.Cut(signed, "X-Amz-Signature=")
	return value, err
}

package fakes3

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/smithy-go/encoding/httpbinding"
)

const (
	algorithm       = "AWS4-HMAC-SHA256"
	dateLayout      = "20060102T150405Z"
	unsignedPayload = "UNSIGNED-PAYLOAD"
	maxSkew         = 15 * time.Minute
	maxPresignedAge = 7 * 24 * time.Hour
)

// verifier checks SigV4. The AWS SDK's signer cannot do it by signing the request again, since it
// leaves out headers that other clients sign: an empty Content-Length, User-Agent, Expect and more.
type verifier struct {
	user   aws.Credentials
	region string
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
	if want := v.scope(sig.date); scope != want {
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
	if !hmac.Equal([]byte(v.sign(sig.date, algorithm, hashOf(canonicalRequest(r, sig)))), []byte(sig.value)) {
		return sig, errSignature
	}
	return sig, nil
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

func (v verifier) scope(date time.Time) string {
	return date.Format("20060102") + "/" + v.region + "/s3/aws4_request"
}

// sign returns the signature of a request, a chunk or a trailer, as kind says.
func (v verifier) sign(date time.Time, kind string, lines ...string) string {
	scope := v.scope(date)
	text := strings.Join(append([]string{kind, date.Format(dateLayout), scope}, lines...), "\n")
	key := []byte("AWS4" + v.user.SecretAccessKey)
	for _, step := range append(strings.Split(scope, "/"), text) {
		mac := hmac.New(sha256.New, key)
		mac.Write([]byte(step))
		key = mac.Sum(nil)
	}
	return hex.EncodeToString(key)
}

func hashOf(text []byte) string {
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:])
}

func canonicalRequest(r *http.Request, sig signature) []byte {
	query := r.URL.Query()
	query.Del("X-Amz-Signature")
	for _, values := range query {
		slices.Sort(values)
	}
	lines := []string{r.Method, httpbinding.EscapePath(r.URL.Path, false), strings.ReplaceAll(query.Encode(), "+", "%20")}
	for _, name := range sig.headers {
		values := r.Header.Values(name)
		switch name { // net/http takes these out of the headers
		case "host":
			values = []string{r.Host}
		case "transfer-encoding":
			values = r.TransferEncoding
		}
		words := strings.FieldsFunc(strings.Join(values, ","), func(c rune) bool { return c == ' ' })
		lines = append(lines, name+":"+strings.Join(words, " "))
	}
	return []byte(strings.Join(append(lines, "", strings.Join(sig.headers, ";"), sig.payloadHash), "\n"))
}

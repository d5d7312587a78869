package backing

// This file sends the requests that name one key: PUT, GET and HEAD.
//
// They are nearly all that a node asks of the bucket. The SDK's client builds and walks some forty middlewares for each,
// which takes seven times as long as signing it. So here the SDK only says where the bucket is, signs, and reads errors.
// See journal/write-path-cores.md.

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"

	awsxml "github.com/aws/aws-sdk-go-v2/aws/protocol/xml"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
	smithyauth "github.com/aws/smithy-go/auth"
	"github.com/aws/smithy-go/encoding/httpbinding"
	smithyhttp "github.com/aws/smithy-go/transport/http"
)

const (
	// A write's checksum is signed and covers its body, so hashing that again for the signature would only cost time.
	unsignedPayload  = "UNSIGNED-PAYLOAD"
	ownerHeader      = "X-Amz-Expected-Bucket-Owner"
	expirationHeader = "X-Amz-Expiration"
	// longestError is the most that is read of an error's document.
	longestError = 64 << 10
)

// location is where a bucket's objects are, and what their requests are signed for.
type location struct {
	root            url.URL
	service, region string
}

// locate applies the SDK's rules for endpoints, which also know access points.
func locate(c Config) (location, error) {
	where := s3.EndpointParameters{Bucket: &c.Bucket, Region: &c.Region}
	if c.Endpoint != "" {
		where.Endpoint, where.ForcePathStyle = &c.Endpoint, new(true)
	}
	found, err := s3.NewDefaultEndpointResolverV2().ResolveEndpoint(context.Background(), where)
	if err != nil {
		return location{}, err
	}
	schemes, _ := smithyauth.GetAuthOptions(&found.Properties)
	for _, scheme := range schemes {
		service, _ := smithyhttp.GetSigV4SigningName(&scheme.SignerProperties)
		if region, ok := smithyhttp.GetSigV4SigningRegion(&scheme.SignerProperties); ok {
			return location{found.URI, service, region}, nil
		}
	}
	return location{}, fmt.Errorf("%w: %s is not one bucket in one region", ErrRejected, c.Bucket)
}

// of returns an object's URL.
func (l location) of(key string) *url.URL {
	target := l.root
	target.RawPath = strings.TrimSuffix(target.EscapedPath(), "/") + "/" + httpbinding.EscapePath(key, false)
	target.Path = strings.TrimSuffix(target.Path, "/") + "/" + key
	return &target
}

// request sends one request for a key, with a body unless that is nil. It returns only an answer that is a success,
// and the caller must close that. Its errors are like the SDK's, so Classify knows them.
func (b *S3) request(ctx context.Context, method, key string, header http.Header, body *loan) (*http.Response, error) {
	where, err := b.location()
	if err != nil {
		return nil, err
	}
	credentials, err := b.config.Credentials.Retrieve(ctx)
	if err != nil {
		return nil, err
	}
	header.Set("X-Amz-Content-Sha256", unsignedPayload)
	if b.config.Owner != "" {
		header.Set(ownerHeader, b.config.Owner)
	}
	r := (&http.Request{Method: method, URL: where.of(key), Header: header}).WithContext(ctx)
	r.URL.RawQuery = operationOf(method)
	if body != nil && body.size > 0 {
		r.Body, r.ContentLength = body, body.size
	}
	if err := b.signer.SignHTTP(ctx, credentials, r, unsignedPayload, where.service, where.region, b.transport.clock.Told()); err != nil {
		return nil, err
	}
	answer, err := b.sender.Do(r)
	if err != nil {
		// The cause of the context's end may be another request's refusal, and must not pass for this one's.
		return nil, cmp.Or(ctx.Err(), err)
	}
	if answer.StatusCode/100 != 2 {
		return nil, refusalIn(answer)
	}
	return answer, nil
}

// operationOf returns the query by which the SDK names an operation in a server's logs.
func operationOf(method string) string {
	switch method {
	case http.MethodPut:
		return "x-id=PutObject"
	case http.MethodGet:
		return "x-id=GetObject"
	}
	return ""
}

// refusalIn reads and closes an answer that is no success.
func refusalIn(answer *http.Response) error {
	defer answer.Body.Close()
	said, _ := awsxml.GetErrorResponseComponents(io.LimitReader(answer.Body, longestError), true) // without a document, the status must do
	code := cmp.Or(said.Code, strings.ReplaceAll(http.StatusText(answer.StatusCode), " ", ""))
	return &smithyhttp.ResponseError{Response: &smithyhttp.Response{Response: answer}, Err: &smithy.GenericAPIError{Code: code, Message: said.Message}}
}

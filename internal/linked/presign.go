package linked

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"strconv"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/internal/protocol"
)

var errUnsettled = errors.New("other bytes could yet pass for this version of a linked object")

// Presign returns an address at which an agent can read a range of one version by itself. The signature covers the range
// and the ETag, and the agent checks the answer as readRange would. An object that is young, or has no ETag, gets none.
func (b *Bucket) Presign(ctx context.Context, encodedOrigin string, first, length int64) (protocol.Address, error) {
	var o origin
	if err := json.Unmarshal([]byte(encodedOrigin), &o); err != nil {
		return protocol.Address{}, err
	}
	now := b.clock.now()
	marks := http.Header{"Etag": {o.ETag}, "Last-Modified": {o.Modified}, "Date": {now.UTC().Format(http.TimeFormat)}}
	if b.clock.last.Load() == nil || o.Doubt != "" || b.isYoung(o.Key, marks) || time.Now().Before(b.settlesAt(o)) {
		return protocol.Address{}, errUnsettled
	}
	bytes := fmt.Sprintf("%d-%d", first, first+length-1)
	a := protocol.Address{
		Length: length,
		Header: map[string]string{"Range": "bytes=" + bytes, "If-Match": o.ETag},
		Expect: map[string]string{"ETag": o.ETag, "Last-Modified": o.Modified, "X-Amz-Version-Id": "", "Content-Range": fmt.Sprintf("bytes %s/%d", bytes, o.Size)},
	}
	if o.versioned() {
		a.Expect["X-Amz-Version-Id"] = o.VersionID
	}
	if b.requesterPays.Load() {
		a.Header[PayerHeader] = requester
	}
	if b.Anonymous {
		a.URL = b.urlOf(o.Key, nil).String()
		return a, nil
	}
	// now is up to a second behind the bucket's time, and never ahead.
	life := url.Values{"X-Amz-Expires": {strconv.Itoa(int(protocol.AddressLife.Seconds()))}}
	request := &http.Request{Method: http.MethodGet, URL: b.urlOf(o.Key, life), Header: http.Header{}}
	for name, value := range a.Header {
		request.Header.Set(name, value)
	}
	key, err := b.credentials.Retrieve(ctx)
	if err != nil {
		return protocol.Address{}, err
	}
	a.URL, _, err = b.signer.PresignHTTP(ctx, key, request, unsignedBody, "s3", b.Region, now, func(o *v4.SignerOptions) { o.DisableHeaderHoisting = true })
	return a, err
}

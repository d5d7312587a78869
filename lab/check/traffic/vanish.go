package traffic

// This file has the requests of slow clients that never finish. They are not on the record,
// and their errors are ignored: the crowd counts those that got as far as being slow. A PUT
// names a hot key, so that if one did take effect, that key's readers would find a version
// that nobody wrote.

import (
	"bytes"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/lab/check/history"
)

const (
	uploadKey    = "crowd/parts"
	documentSize = 6_000_000
)

func (c *Crowd) endpoint() string {
	return slices.Concat(c.target.Agents, c.target.Endpoints)[c.gateway]
}

func (c *Crowd) beginUpload(ctx context.Context) error {
	ctx, w := startWatch(ctx)
	defer w.stop()
	answer, err := c.gateways[c.gateway].CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: &c.bucket, Key: new(uploadKey)})
	if err == nil {
		c.uploadID = aws.ToString(answer.UploadId)
	}
	return err
}

func (c *Crowd) getAndVanish(key string, part span, p *pace) {
	response, err := c.send(http.MethodGet, key, http.Header{"Range": {part.header()}}, nil, 0)
	if err != nil {
		return
	}
	defer response.Body.Close()
	if response.StatusCode == http.StatusPartialContent {
		p.body = response.Body
		_, _ = io.Copy(io.Discard, p)
	}
}

func (c *Crowd) sendAndVanish(habit Habit, p *pace) {
	method, target, header, size := http.MethodPut, hotKey(0), http.Header{}, int64(crowdBody)
	p.body = section(history.NewContent(0, size), 0, size)
	switch habit {
	case StoppingPart:
		target = uploadKey + "?partNumber=1&uploadId=" + url.QueryEscape(c.uploadID)
	case StoppingLinkedPut:
		target = c.linkedSources() + "0"
	case StoppingXML:
		method = http.MethodPost
		target = "?delete"
		size = documentSize
		p.stopAt %= size
	case StoppingChunks:
		header.Set("Content-Encoding", "aws-chunked")
		header.Set("X-Amz-Content-Sha256", "STREAMING-UNSIGNED-PAYLOAD-TRAILER")
		header.Set("X-Amz-Trailer", "x-amz-checksum-crc32")
		header.Set("X-Amz-Decoded-Content-Length", fmt.Sprint(size))
		p.body = chunksWithoutEnd(p.body, size)
		size *= 2 // more than the framing needs
	}
	if response, err := c.send(method, target, header, p, size); err == nil {
		response.Body.Close()
	}
}

func chunksWithoutEnd(body io.Reader, size int64) io.Reader {
	const chunk = 64 * kiB
	var framed []io.Reader
	for ; size > 0; size -= chunk {
		length := min(size, chunk)
		framed = append(framed, strings.NewReader(fmt.Sprintf("%x\r\n", length)), io.LimitReader(body, length), strings.NewReader("\r\n"))
	}
	return io.MultiReader(framed...)
}

// send signs a request, and sends it on a connection that breaks when the crowd leaves.
func (c *Crowd) send(method, target string, header http.Header, body io.Reader, size int64) (*http.Response, error) {
	address := c.endpoint() + "/" + *c.bucketOf(target) + "/" + target
	request, err := http.NewRequestWithContext(c.leaving, method, address, body)
	if err != nil {
		return nil, err
	}
	request.Header = header
	request.ContentLength = size
	return c.target.sendSigned(request)
}

func (c *Crowd) sendPartOfAHead(member *client) {
	scheme, address, _ := strings.Cut(c.endpoint(), "://")
	dial := new(net.Dialer).DialContext
	if scheme == "https" {
		dial = (&tls.Dialer{Config: &tls.Config{RootCAs: c.target.Roots}}).DialContext
	}
	conn, err := dial(c.leaving, "tcp", address)
	if err != nil {
		return
	}
	defer conn.Close()
	head := append([]byte("PUT /bucket/key HTTP/1.1\r\nPadding: "), bytes.Repeat([]byte("x"), 30*kiB)...)
	if _, err := conn.Write(head[:member.random.IntN(len(head))]); err == nil {
		c.slowed.Add(1)
		<-c.leaving.Done()
	}
}

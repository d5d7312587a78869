package test

import (
	"bufio"
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	signer "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"mayfly/lab/cluster/labtest"
)

func TestABadUploadGetsS3sErrorAndLeavesThePreviousVersion(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, "--profile=brief")
	previous, body := randomBytes(12*mb), randomBytes(12*mb)
	gateway(c, 0).makeBucket(t)
	must(t, gateway(c, 0).put(t.Context(), "key", previous))
	otherMD5 := md5.Sum(previous)

	for _, test := range []struct {
		name, code    string
		secret        string // in place of the right one
		header, value string
		withheld      int // bytes promised and never sent
	}{
		{name: "signature", code: "SignatureDoesNotMatch", secret: "not the secret"},
		{name: "payload hash", code: "XAmzContentSHA256Mismatch", header: "X-Amz-Content-Sha256", value: fmt.Sprintf("%x", sha256.Sum256(previous))},
		{name: "MD5", code: "BadDigest", header: "Content-Md5", value: base64.StdEncoding.EncodeToString(otherMD5[:])},
		{name: "CRC32", code: "BadDigest", header: "X-Amz-Checksum-Crc32", value: "AAAAAA=="},
		{name: "one byte short", code: "IncompleteBody", withheld: 1},
		{name: "cut in half", code: "IncompleteBody", withheld: 6 * mb},
	} {
		t.Run(test.name, func(t *testing.T) {
			request, err := http.NewRequest(http.MethodPut, c.S3[0]+"/"+bucket+"/key", nil)
			must(t, err)
			request.ContentLength = int64(len(body))
			request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
			if test.header != "" {
				request.Header.Set(test.header, test.value)
			}
			keys := aws.Credentials{AccessKeyID: c.AccessKey, SecretAccessKey: cmp.Or(test.secret, c.SecretKey)}
			must(t, signer.NewSigner().SignHTTP(t.Context(), keys, request, request.Header.Get("X-Amz-Content-Sha256"), "s3", c.Region, time.Now()))

			if answer := sendRaw(t, request, body[:len(body)-test.withheld]); !bytes.Contains(answer, []byte("<Code>"+test.code+"</Code>")) {
				t.Errorf("want %s, got:\n%s", test.code, answer)
			}
			must(t, gateway(c, 1).holds(t.Context(), "key", previous))
		})
	}
}

// sendRaw sends a body that need not match its length, which net/http refuses to do.
func sendRaw(t *testing.T, request *http.Request, body []byte) (answer []byte) {
	t.Helper()
	conn, err := net.Dial("tcp", request.Host)
	must(t, err)
	defer conn.Close()
	conn.SetDeadline(time.Now().Add(patience))
	request.Header.Set("Content-Length", strconv.FormatInt(request.ContentLength, 10))
	go func() { // the server may answer before it has read it all
		fmt.Fprintf(conn, "%s %s HTTP/1.1\r\nHost: %s\r\n", request.Method, request.URL.RequestURI(), request.Host)
		request.Header.Write(conn)
		io.WriteString(conn, "\r\n")
		conn.Write(body)
		conn.(*net.TCPConn).CloseWrite()
	}()
	response, err := http.ReadResponse(bufio.NewReader(conn), request)
	must(t, err)
	answer, err = io.ReadAll(response.Body)
	must(t, err)
	return answer
}

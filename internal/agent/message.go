package agent

import (
	"bytes"
	"encoding/xml"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"strconv"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/versity/versitygw/s3err"

	"mayfly/internal/agent/uploader"
	"mayfly/internal/cluster/network"
	"mayfly/internal/protocol"
)

// request is what the agent sends to a gateway, but for a body that it streams.
type request struct {
	method, target, host string
	header               http.Header
	chunked              bool   // the streamed body has no length
	body                 string // of one of the agent's own calls

	part    uploader.Part    // the multipart upload and the part that a client's request names, if it does
	arrived time.Time        // at the agent
	toSign  *url.URL         // the target, if each try is to be signed with the agent's key
	lent    *aws.Credentials // the key with which this try was
}

// forwarded returns a client's request with everything that a signature may cover
// left as it was: even the Host, which names the agent.
func forwarded(r *http.Request) request {
	header := maps.Clone(r.Header)
	maps.DeleteFunc(header, func(name string, _ []string) bool { return strings.HasPrefix(name, protocol.HeaderPrefix) })
	header[protocol.TimedHeader] = []string{"1"}
	return request{method: r.Method, target: r.RequestURI, host: r.Host, header: header, chunked: r.ContentLength < 0, part: partOf(r), arrived: time.Now()}
}

// with returns a copy that has one more header.
func (r request) with(name, value string) request {
	r.header = maps.Clone(r.header)
	r.header.Set(name, value)
	return r
}

func (r request) encode() []byte {
	b := bytes.NewBuffer(make([]byte, 0, 1024+len(r.body)))
	fmt.Fprintf(b, "%s %s HTTP/1.1\r\nHost: %s\r\n", r.method, r.target, r.host)
	if r.chunked {
		b.WriteString("Transfer-Encoding: chunked\r\n")
	}
	_ = r.header.Write(b) // a buffer takes everything
	b.WriteString("\r\n")
	b.WriteString(r.body)
	return b.Bytes()
}

// copyHeaders gives the client a gateway's headers, spelt as the gateway spelt them.
// Reading them changed their case, and clients mind: htslib looks for "ETag", and
// boto3 keeps the case of x-amz-meta-* names.
func copyHeaders(w http.ResponseWriter, answer *http.Response) {
	if timed, ok := w.(*timedAnswer); ok {
		timed.toStranger = answer.Header.Get(protocol.StrangerHeader) != ""
	}
	header := w.Header()
	header["Content-Type"] = nil // or net/http would guess one
	for name, values := range answer.Header {
		switch {
		case strings.HasPrefix(name, protocol.HeaderPrefix), name == "Connection":
		case name == "Date" && answer.StatusCode != http.StatusForbidden && answer.Header.Get(protocol.LateHeader) == "":
			// An SDK sets its signing clock by this header, and takes the agent for one server.
			// Gateways' clocks may differ, so the agent's own dates the answer. A refusal that a wrong
			// clock can cause keeps the gateway's, by which the client can get past it.
		case strings.HasPrefix(name, "X-Amz-"):
			header[strings.ToLower(name)] = values
		case name == "Etag":
			header["ETag"] = values
		default:
			header[name] = values
		}
	}
}

// relayBody passes on a body as it comes.
// A long copy sends spaces to show life, so each part is flushed.
func relayBody(w http.ResponseWriter, body io.Reader) error {
	buffer := make([]byte, smallBuffer)
	for {
		n, readErr := body.Read(buffer)
		if _, err := w.Write(buffer[:n]); n > 0 && err != nil {
			return err
		}
		if readErr == io.EOF {
			return nil
		}
		if readErr != nil {
			return readErr
		}
		_ = http.NewResponseController(w).Flush() // a dead connection fails the next write
	}
}

// refuse gives the client an error of the agent's own, in S3's form.
func refuse(w http.ResponseWriter, r *http.Request, status int, code, message string) {
	document := s3err.APIError{HTTPStatusCode: status, Code: code, Description: message}.XMLBody("", "")
	w.Header().Set("Content-Type", "application/xml")
	w.Header().Set("Content-Length", strconv.Itoa(len(document)))
	network.ShowFailure(w, r, status)
	w.WriteHeader(status)
	if r.Method != http.MethodHead {
		_, _ = w.Write(document) // a client that has left needs no answer
	}
}

// refusal words a gateway's error for the log.
func refusal(address string, answer *http.Response, body []byte) error {
	return fmt.Errorf("gateway %s answered %d %s", address, answer.StatusCode, errorCode(body))
}

func errorCode(body []byte) string {
	var document struct{ Code string }
	_ = xml.Unmarshal(body, &document) // anything else has no code
	return document.Code
}

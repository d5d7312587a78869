package s3api

import (
	"bufio"
	"bytes"
	"net/http"
	"net/textproto"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/s3api/payload"
)

// modelRequests returns a request with every field set for each operation of the SDK in go.mod. The SDK ships them for its own tests.
func modelRequests(t *testing.T) map[string]*http.Request {
	client := reflect.TypeFor[*s3.Client]()
	dir, err := exec.Command("go", "list", "-f", "{{.Dir}}", client.Elem().PkgPath()).Output()
	if err != nil {
		t.Fatal(err)
	}
	requests := map[string]*http.Request{}
	for method := range client.Methods() {
		if method.Name == "Options" || method.Name == "SelectObjectContent" { // no operation, and one without such a request
			continue
		}
		text, err := os.ReadFile(filepath.Join(strings.TrimSpace(string(dir)), "request_snapshot", method.Name+".request.snap"))
		if err != nil {
			t.Fatal(err)
		}
		line, rest, _ := bytes.Cut(text, []byte("\n\n"))
		verb, target, _ := strings.Cut(string(line), " ")
		r := &http.Request{Method: verb}
		if r.URL, err = url.Parse(target); err != nil {
			t.Fatal(err)
		}
		header, err := textproto.NewReader(bufio.NewReader(bytes.NewReader(append(rest, "\n\n"...)))).ReadMIMEHeader()
		if err != nil {
			t.Fatal(method.Name, err)
		}
		r.Header = http.Header(header)
		requests[method.Name] = r
	}
	return requests
}

// If this fails after an upgrade of the SDK, read what the new name means, and add it to vocabulary.go or absent.go.
func TestAllThatTheSDKKnowsIsSorted(t *testing.T) {
	server := &Server{routes: routes(), vocabulary: newVocabulary()}
	// These have no subresource or do not look like changes, and are refused even so.
	otherServices := []string{"CreateSession", "ListDirectoryBuckets", "WriteGetObjectResponse", "GetObjectTorrent"}
	headers := 0
	for name, r := range modelRequests(t) {
		if slices.Contains(otherServices, name) {
			continue
		}
		c := &call{Server: server, exchange: &exchange{r: r, query: r.URL.Query()}, key: strings.TrimPrefix(r.URL.Path, "/")}
		c.handler = c.handlerFor("")
		if name != "ListBuckets" {
			c.bucketName = "bucket"
		}
		route, err := c.findRoute()
		if err != nil { // it is refused whole, which is right for a change that we do not make
			if r.Method == http.MethodGet {
				t.Errorf("%s has no answer", name)
			}
			continue
		}
		operation := route.operation(r.Header)
		for parameter := range c.query {
			if !slices.Contains([]string{route.subresource, "x-id", "versionId"}, parameter) && !server.vocabulary.parameters[operation].has(parameter) {
				t.Errorf("the parameter %s of %s is not sorted", parameter, name)
			}
		}
		for header := range r.Header {
			headers++
			if treated, _ := server.vocabulary.treatmentOf(operation, strings.ToLower(header)); treated == unsorted {
				t.Errorf("the header %s of %s is not sorted", header, name)
			}
			if _, _, err := payload.ChecksumHeader(http.Header{header: {""}}); err != nil {
				t.Errorf("the checksum %s of %s is unknown", header, name)
			}
		}
	}
	if headers < 300 {
		t.Errorf("only %d headers were found in the SDK", headers)
	}
}

// ServedSubresources is for the tests outside this package.
func ServedSubresources() (all []string) {
	for _, r := range routes() {
		if r.subresource != "" {
			all = append(all, r.subresource)
		}
	}
	return all
}

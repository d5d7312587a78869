package s3answer

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/iotest"
)

const declaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"

func failure(code string) string { return declaration + " <Error><Code>" + code + "</Code></Error>" }

func answerTo(request string, status int, header string, body io.Reader) *http.Response {
	method, target, _ := strings.Cut(request, " ")
	r := httptest.NewRequest(strings.Replace(method, "COPY", "PUT", 1), target, nil)
	if method == "COPY" {
		r.Header.Set("X-Amz-Copy-Source", "b/source")
	}
	return &http.Response{Request: r, StatusCode: status, Header: http.Header{header: {"x"}}, ContentLength: -1, Body: io.NopCloser(body)}
}

func corrected(t *testing.T, request string, status int, header, body string) (int, string) {
	answer := answerTo(request, status, header, strings.NewReader(body))
	if err := Correct(answer, strings.Contains(request, "/key")); err != nil {
		t.Fatal(err)
	}
	read, _ := io.ReadAll(answer.Body)
	return answer.StatusCode, string(read)
}

func TestOnlyAnAnswerWithItsProofIsASuccess(t *testing.T) {
	for _, c := range []struct {
		request      string
		status       int
		header, body string
	}{
		{"GET /key", 200, "Etag", ""},
		{"GET /key", 200, "Etag", failure("which a user has stored")},
		{"GET /key", 206, "Content-Range", " "},
		{"HEAD /key", 200, "Last-Modified", ""},
		{"PUT /key?x-id=PutObject", 200, "Etag", ""},
		{"PUT /key?partNumber=1&uploadId=u", 200, "Etag", ""},
		{"COPY /key", 200, "", "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>"},
		{"POST /key?uploads", 200, "", "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"},
		{"POST /key?uploadId=u", 200, "", declaration + "  <CompleteMultipartUploadResult><Key>\x01</Key><ETag>e</ETag></CompleteMultipartUploadResult>"},
		{"POST /?delete", 200, "", "<DeleteResult><Error><Code>AccessDenied</Code></Error></DeleteResult>"},
		{"DELETE /key", 204, "", ""},
		{"GET /?list-type=2", 200, "", "<ListBucketResult>" + strings.Repeat("<Contents/>", mostRead) + "</ListBucketResult>"},
		{"GET /key?tagging", 200, "", declaration + "<Tagging/>"},
		{"GET /?policy", 200, "", "{}"},
	} {
		if status, body := corrected(t, c.request, c.status, c.header, c.body); status != c.status || body != c.body {
			t.Errorf("%s: a success becomes %d %.100q", c.request, status, body)
		}
		for _, hollow := range []string{"", declaration + "   ", failure("InternalError"), "<html>Sign in</html>"} {
			if status, body := corrected(t, c.request, 200, "", hollow); status != 500 || !strings.Contains(body, "<Code>InternalError</Code>") {
				t.Errorf("%s: %q becomes %d %q", c.request, hollow, status, body)
			}
		}
	}
}

func TestAnErrorInsideA200GetsItsOwnStatus(t *testing.T) {
	for _, request := range []string{"PUT /key", "PUT /key?tagging", "POST /key?uploadId=u"} {
		if status, body := corrected(t, request, 200, "Etag", failure("PreconditionFailed")); status != 412 || body != failure("PreconditionFailed") {
			t.Errorf("%s: %d %q", request, status, body)
		}
	}
}

func TestSomeSuccessesHaveNothingToShow(t *testing.T) {
	for _, request := range []string{"HEAD /", "PUT /key?tagging", "POST /key?restore"} {
		if status, _ := corrected(t, request, 200, "", ""); status != 200 {
			t.Errorf("%s: %d", request, status)
		}
	}
}

func TestABodyThatBreaksOffIsAnError(t *testing.T) {
	answer := answerTo("POST /key?uploadId=u", 200, "", io.MultiReader(strings.NewReader(declaration), iotest.ErrReader(io.ErrUnexpectedEOF)))
	if err := Correct(answer, true); !errors.Is(err, io.ErrUnexpectedEOF) {
		t.Error(err)
	}
}

// Package s3answer tells an S3 server's successes from its failures, which a status of 200 alone does not.
//
// S3 may send that status before it has done the work. If the work then fails, the body is an error
// document, or it ends before any document has begun. So a success counts only with its proof:
//
//	a read of an object             the headers that describe it
//	a write of an object or a part  its ETag
//	a copy, a Complete              a document with an ETag
//	the start of an upload          a document with its id
//	a DELETE                        the status 204
//	a batch delete, any other read  a document
//
// No success has an error document. See journal/bugs/empty-200-passes-for-success.md.
package s3answer

import (
	"bytes"
	"io"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// mostRead bounds how much of a body is held while its proof is looked for.
const mostRead = 64 << 10

const unproven = "<Error><Code>InternalError</Code><Message>The server sent the status of a success, but nothing that shows one.</Message></Error>"

// Correct gives an answer that only looks like a success the status and the error document of a failure. Without a
// code that says otherwise that is a 500, so the request may or may not have been carried out.
//
// ofKey says that the request names a key, and not just a bucket. After an error the body has been closed.
func Correct(answer *http.Response, ofKey bool) error {
	if answer.StatusCode/100 != 2 || isObject(answer) {
		return nil
	}
	var b body
	if answer.ContentLength != 0 && answer.Request.Method != http.MethodHead {
		if err := b.peek(answer, proofElement(answer.Request)); err != nil {
			answer.Body.Close()
			return err
		}
	}
	switch {
	case b.root == "Error":
		setStatus(answer, statusOf(b.code))
	case !b.proves(answer, ofKey):
		setStatus(answer, http.StatusInternalServerError)
		answer.ContentLength = int64(len(unproven))
		answer.Header.Set("Content-Length", strconv.Itoa(len(unproven)))
		answer.Body = readCloser{strings.NewReader(unproven), answer.Body}
	}
	return nil
}

// isObject reports whether an answer to a read describes an object. Its body may then be anything, even an error document.
func isObject(answer *http.Response) bool {
	r, h := answer.Request, answer.Header
	if r.Method != http.MethodGet && r.Method != http.MethodHead {
		return false
	}
	return h.Get("Etag") != "" || h.Get("Content-Range") != "" || h.Get("Last-Modified") != "" && !r.URL.Query().Has("attributes")
}

// proofElement returns the element that the document of a success has, or "" if none is needed.
func proofElement(r *http.Request) string {
	switch {
	case r.Method == http.MethodPost && r.URL.Query().Has("uploads"):
		return "UploadId"
	case r.Method == http.MethodPost && r.URL.Query().Has("uploadId"), r.Method == http.MethodPut && r.Header.Get("X-Amz-Copy-Source") != "":
		return "ETag"
	}
	return ""
}

// body is what the start of an answer's body has shown.
type body struct {
	blank    bool   // it has spaces or XML's declaration, and then ends
	other    bool   // it is not XML, as a bucket's policy is not
	root     string // its first element
	code     string // of an error
	hasProof bool
}

func (b body) proves(answer *http.Response, ofKey bool) bool {
	r := answer.Request
	query := r.URL.Query()
	query.Del("x-id") // the SDK's name for the operation
	switch {
	case b.blank, strings.EqualFold(b.root, "html"):
		return false
	case proofElement(r) != "":
		return b.hasProof
	case r.Method == http.MethodHead:
		// A server of plain files may tell only a size.
		kind := answer.Header.Get("Content-Type")
		return !ofKey || answer.ContentLength > 0 && !strings.Contains(kind, "xml") && !strings.Contains(kind, "html")
	case r.Method == http.MethodGet:
		return b.root != "" || b.other
	case r.Method == http.MethodDelete:
		return answer.StatusCode == http.StatusNoContent
	case r.Method == http.MethodPost && query.Has("delete"):
		return b.root != ""
	case r.Method == http.MethodPut && ofKey && (len(query) == 0 || query.Has("partNumber")):
		return answer.Header.Get("Etag") != ""
	}
	return true // a change of settings, whose success has nothing to show
}

// peek reads no further than it must, and leaves the body to be read from its start.
func (b *body) peek(answer *http.Response, proof string) error {
	rest := answer.Body
	read := make([]byte, 0, 512)
	for enough := false; !enough && len(read) < mostRead; {
		read = slices.Grow(read, 1)
		n, err := rest.Read(read[len(read):cap(read)])
		if err != nil && err != io.EOF {
			return err
		}
		read = read[:len(read)+n]
		enough = b.parse(read, proof) || err == io.EOF
	}
	answer.Body = readCloser{io.MultiReader(bytes.NewReader(read), rest), rest}
	return nil
}

// firstElement is no job for an XML parser, since S3's documents have keys with characters that XML forbids.
var firstElement = regexp.MustCompile(`<([A-Za-z][\w:]*)[\s/>]`)

// parse reports whether the start of a body is enough to judge it by.
func (b *body) parse(start []byte, proof string) (enough bool) {
	text := bytes.TrimLeft(start, " \t\r\n\ufeff")
	*b = body{other: len(text) > 0 && text[0] != '<'}
	if b.other {
		return true
	}
	root := firstElement.FindSubmatch(text)
	if root == nil {
		b.blank = len(start) > 0
		return false
	}
	b.root = string(root[1])
	if b.root == "Error" {
		b.code = valueOf("Code", text)
		return b.code != ""
	}
	b.hasProof = proof == "" || valueOf(proof, text) != ""
	return b.hasProof
}

// valueOf returns "" unless the text has the whole element.
func valueOf(element string, text []byte) string {
	_, rest, _ := bytes.Cut(text, []byte("<"+element+">"))
	if value, _, whole := bytes.Cut(rest, []byte("</"+element+">")); whole {
		return string(value)
	}
	return ""
}

// statusOf returns the status that S3 gives an error when it finds that in time.
func statusOf(code string) int {
	switch code {
	case "InvalidPart", "InvalidPartOrder", "EntityTooSmall", "BadDigest", "InvalidRequest":
		return http.StatusBadRequest
	case "AccessDenied":
		return http.StatusForbidden
	case "NoSuchUpload", "NoSuchKey":
		return http.StatusNotFound
	case "ConditionalRequestConflict":
		return http.StatusConflict
	case "PreconditionFailed":
		return http.StatusPreconditionFailed
	}
	return http.StatusInternalServerError
}

func setStatus(answer *http.Response, status int) {
	answer.StatusCode = status
	answer.Status = strconv.Itoa(status) + " " + http.StatusText(status)
}

type readCloser struct {
	io.Reader
	io.Closer
}

package protocol

import "bytes"

// LateDocument returns the end of an answer that began with 200 and an XML declaration, before its outcome was known.
// The status and the document are those that it would have had otherwise.
func LateDocument(status int, document []byte) []byte {
	if bytes.HasPrefix(document, []byte("<?xml")) {
		_, document, _ = bytes.Cut(document, []byte("?>"))
	}
	if status/100 == 2 {
		return document
	}
	// Some clients read any document after a 200 as the result. That must fail, or a move deletes its source.
	// minio-go cannot read a date in this form. botocore can, and must: it looks for the error only afterwards.
	return bytes.Replace(document, []byte("</Error>"), []byte("<LastModified>Thu, 01 Jan 1970 00:00:00 GMT</LastModified></Error>"), 1)
}

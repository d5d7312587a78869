package auth

import (
	"net/http"
	"slices"
	"strings"

	"github.com/versity/versitygw/s3err"
	"golang.org/x/net/http/httpguts"
)

// StandsForHeader reports whether a parameter of a presigned URL is part of the signature,
// or is a header in disguise. Verify has dealt with those.
func StandsForHeader(parameter string) bool {
	return isHeader(parameter) || parameter == "AWSAccessKeyId" || parameter == "Signature" || parameter == "Expires"
}

// isHeader knows the headers that SDKs move into the URL when they presign it.
func isHeader(parameter string) bool {
	switch strings.ToLower(parameter) {
	case "content-type", "content-md5", "cache-control":
		return true
	}
	return isAmz(parameter)
}

// hoist turns the parameters of a presigned URL into the headers they stand for.
//
// Only what could have been sent as a header is accepted. Version 2 signs "name:value"
// lines, so a parameter with a line break or a colon in it could swallow its neighbours:
// the signed text would be the same, and they would no longer be asked for.
func hoist(r Request) error {
	hoisted := http.Header{}
	for name, values := range r.Query {
		if !isHeader(name) {
			continue
		}
		header := http.CanonicalHeaderKey(name)
		malformed := !httpguts.ValidHeaderFieldName(name) ||
			slices.ContainsFunc(values, func(value string) bool { return !httpguts.ValidHeaderFieldValue(value) })
		if malformed || hoisted[header] != nil {
			return s3err.InvalidArgumentError{ArgumentName: Escape(name, ""), Description: "The parameter is repeated, or is not a valid header"}
		}
		hoisted[header] = values
	}
	for header, values := range hoisted {
		// A request that says two things is refused, or it could be logged as one and served as the other.
		// Only the URL's promise about the payload is ever read.
		sent := allLines(r.Header, header)
		given := sent != "" || isAmz(header) && r.Header[header] != nil // curl drops a type by sending an empty one
		if given && sent != strings.Join(values, ",") && header != payloadHeader {
			return s3err.GetAPIError(s3err.ErrSignatureDoesNotMatch)
		}
		r.Header[header] = values
	}
	return nil
}

// dropEmptyChecksum forgets a checksum that says nothing of the body. SDKs presign a PUT
// with the CRC of no bytes, which is zero, and Amazon ignores it. Any other is enforced.
func dropEmptyChecksum(r Request) {
	for name, values := range r.Query {
		lower := strings.ToLower(name)
		isZeroCRC := strings.HasPrefix(lower, "x-amz-checksum-crc") && strings.Trim(values[0], "A=") == ""
		if isZeroCRC || lower == "x-amz-sdk-checksum-algorithm" {
			r.Header.Del(name)
		}
	}
}

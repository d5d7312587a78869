package auth

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha1"
	"encoding/base64"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/versity/versitygw/s3err"
)

// Version 2 is here because boto3 presigns with it unless told otherwise.

func (v *Verifier) headerV2(r Request, authorization string, now time.Time) (Identity, error) {
	accessKey, signature, ok := strings.Cut(authorization, ":")
	if !ok {
		return Identity{}, s3err.InvalidArgumentError{
			ArgumentName: "Authorization",
			Description:  "AWS authorization header is invalid.  Expected AwsAccessKeyId:signature",
		}
	}
	if _, err := signedAt(r.Header, now); err != nil {
		return Identity{}, err
	}
	id, err := v.checkV2(r, accessKey, r.Header.Get("Date"), signature)
	if err != nil && r.Header.Get("X-Amz-Date") != "" {
		// The specification leaves the date's line empty in this case; boto3 does not.
		return v.checkV2(r, accessKey, "", signature)
	}
	return id, err
}

func (v *Verifier) presignedV2(r Request, now time.Time) (Identity, error) {
	expires := r.Query.Get("Expires")
	end, err := strconv.ParseInt(expires, 10, 64)
	if err != nil || !r.Query.Has("AWSAccessKeyId") || !r.Query.Has("Signature") {
		return Identity{}, s3err.APIError{Code: "AccessDenied", HTTPStatusCode: http.StatusForbidden,
			Description: "Query-string authentication requires the Signature, Expires and AWSAccessKeyId parameters"}
	}
	if now.Unix() >= end {
		return Identity{}, s3err.GetAPIError(s3err.ErrExpiredPresignRequest)
	}
	if isListing(r) {
		return Identity{}, s3err.APIError{Code: "InvalidRequest", HTTPStatusCode: http.StatusBadRequest,
			Description: "Signature Version 2 does not cover a listing's prefix, so whoever holds this URL could list everything. Presign it with Version 4."}
	}
	if err := hoist(r); err != nil { // before the check, which covers them as headers
		return Identity{}, err
	}
	return v.checkV2(r, r.Query.Get("AWSAccessKeyId"), expires, r.Query.Get("Signature"))
}

// isListing reports whether a request lists buckets, objects, versions or uploads. One without
// a prefix counts too: nothing shows whether it had one when it was signed.
func isListing(r Request) bool {
	key := strings.TrimPrefix(r.URL.Path, "/")
	if r.HostBucket == "" {
		_, key, _ = strings.Cut(key, "/")
	}
	for name := range r.Query {
		if signedInV2(name) && !hasValueInV2(name) && name != "versions" && name != "uploads" {
			return false // it asks for one of the bucket's settings
		}
	}
	return r.Method == http.MethodGet && key == ""
}

func (v *Verifier) checkV2(r Request, accessKey, date, signature string) (Identity, error) {
	secret, err := v.secret(r, accessKey)
	if err != nil {
		return Identity{}, err
	}
	if name := swallowingParameter(r); name != "" {
		return Identity{}, s3err.InvalidArgumentError{ArgumentName: Escape(name, ""), Description: "Signature Version 2 cannot tell this parameter from other parts of a request"}
	}
	head := r.Method + "\n" + allLines(r.Header, "Content-Md5") + "\n" + allLines(r.Header, "Content-Type") + "\n" +
		date + "\n" + amzHeadersV2(r.Header)
	var toSign string
	for _, path := range pathsV2(r) {
		toSign = head + path + subresourcesV2(r)
		mac := hmac.New(sha1.New, []byte(secret))
		mac.Write([]byte(toSign))
		if hmac.Equal([]byte(base64.StdEncoding.EncodeToString(mac.Sum(nil))), []byte(signature)) {
			return Identity{AccessKey: accessKey, Payload: cmp.Or(r.Header.Get(payloadHeader), Unsigned)}, nil
		}
	}
	return Identity{}, s3err.GetSignatureDoesNotMatchErr(accessKey, toSign, signature, "", "", "")
}

// pathsV2 lists the spellings of the resource that a client may have signed.
func pathsV2(r Request) []string {
	paths := []string{rawPath(r)}
	if r.HostBucket != "" {
		paths[0] = "/" + r.HostBucket + paths[0]
	} else if paths[0] != "/" && strings.Count(paths[0], "/") == 1 {
		paths = append(paths, paths[0]+"/")
	}
	// boto3 1.26 takes the parameter that selects an operation for part of the path as well.
	if first, _, _ := strings.Cut(r.URL.RawQuery, "&"); first == "list-type=2" || !strings.Contains(first, "=") && signedInV2(first) {
		paths = append(paths, paths[0]+"?"+first)
	}
	return paths
}

// allLines is a header as it is signed. A line that was left out could be added by anybody.
func allLines(h http.Header, name string) string { return strings.Join(h.Values(name), ",") }

func amzHeadersV2(h http.Header) string {
	values := map[string]string{}
	for name := range h {
		if isAmz(name) {
			values[strings.ToLower(name)] = allLines(h, name)
		}
	}
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(values)) {
		b.WriteString(name + ":" + values[name] + "\n")
	}
	return b.String()
}

func subresourcesV2(r Request) string {
	var signed []string
	for _, name := range slices.Sorted(maps.Keys(r.Query)) {
		if !signedInV2(name) {
			continue
		}
		for _, value := range r.Query[name] {
			if value == "" {
				signed = append(signed, name)
			} else {
				signed = append(signed, name+"="+value)
			}
		}
	}
	if len(signed) == 0 {
		return ""
	}
	return "?" + strings.Join(signed, "&")
}

// swallowingParameter returns a signed parameter that reads as more than itself, if there is one.
func swallowingParameter(r Request) string {
	for name, values := range r.Query {
		if signedInV2(name) && slices.ContainsFunc(values, func(value string) bool { return swallows(name, value) }) {
			return name
		}
	}
	return ""
}

// swallows reports whether a parameter's signed text could have been made for something else.
//
// Version 2 signs parameters unescaped, on its last line. So "?response-expires=0&tagging" has
// the same signature as a download whose one parameter has the value "0&tagging". Worse, whoever
// chooses the type of a presigned upload can spell a whole other request in it, and hide
// the real one's lines in a value. With no line break in any part, each line has one meaning.
func swallows(name, value string) bool {
	if strings.ContainsAny(name, "&=?\n") || strings.Contains(value, "\n") || value != "" && !hasValueInV2(name) {
		return true
	}
	for _, rest := range strings.Split(value, "&")[1:] {
		if swallowed, _, _ := strings.Cut(rest, "="); signedInV2(swallowed) {
			return true
		}
	}
	return false
}

func hasValueInV2(name string) bool {
	return slices.Contains([]string{"partNumber", "select-type", "uploadId", "versionId"}, name) || strings.HasPrefix(name, "response-")
}

// signedInV2 must cover every parameter that selects an operation we serve:
// any other can be added to a presigned URL by whoever holds it.
func signedInV2(name string) bool {
	switch name {
	case "abac", "accelerate", "acl", "analytics", "annotation", "attributes", "cors", "delete", "encryption",
		"intelligent-tiering", "inventory", "legal-hold", "lifecycle", "location", "logging", "metadataConfiguration",
		"metadataTable", "metrics", "notification", "object-lock", "ownershipControls", "partNumber", "policy", "policyStatus",
		"publicAccessBlock", "renameObject", "replication", "requestPayment", "restore", "retention", "select", "select-type", "tagging",
		"torrent", "uploadId", "uploads", "versionId", "versioning", "versions", "website":
		return true
	}
	return strings.HasPrefix(name, "response-")
}

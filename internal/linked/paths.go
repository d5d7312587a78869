package linked

// This file checks what a client can have passed on, as a server that keeps files would take it.
//
// To S3, "/b" and "a/../b" are keys like any other, and an upload's id is only a name. Such a server
// joins either to a path. The rules hold for every link, so that a wrong "is_s3" opens no way out of a bucket.

import (
	"net/http"
	"path"
	"slices"
	"strings"
	"unicode"
)

// serverFolder is where versitygw keeps the parts of all uploads, inside the bucket.
const serverFolder = ".sgwtmp"

// asPath is what a key means to a server that keeps its objects as files, also on Windows.
func asPath(key string) string { return path.Clean("./" + strings.ReplaceAll(key, `\`, "/")) }

// leavesBucket reports whether a key, taken as a path, names something other than one of the bucket's objects.
func leavesBucket(key string) bool {
	first, _, _ := strings.Cut(asPath(key), "/")
	return key != "" && (first == "." || first == ".." || first == serverFolder) || hasAmbiguousDotDot(key)
}

// hasAmbiguousDotDot reports whether a key has a ".." that leads elsewhere on a server to which a backslash is no slash.
func hasAmbiguousDotDot(key string) bool {
	return strings.Contains(key, `\`) && slices.Contains(strings.Split(strings.ReplaceAll(key, `\`, "/"), "/"), "..")
}

// frozen reports whether a key may name an object under an immutable prefix.
func (l Link) frozen(key string) bool {
	return l.immutable(key) || l.immutable(asPath(key)) || strings.HasSuffix(key, "/") && l.immutable(asPath(key)+"/")
}

// covers reports whether a key is sure to name an object under an immutable prefix.
func (l Link) covers(key string) bool { return l.immutable(key) && l.immutable(asPath(key)) }

// plainID reports whether an upload's id, taken as a path, is one name in one folder, even if it is
// decoded once more. An empty one is not: a server might then act on the object instead.
func plainID(id string) bool {
	return strings.Trim(id, ". ") != "" && !strings.ContainsAny(id, `/\%`) && !strings.ContainsFunc(id, unicode.IsControl)
}

// checkPaths refuses a request that might lead elsewhere than it says. A listing's other markers are
// only compared with keys, and may be any key that S3 holds.
func (r Request) checkPaths() error {
	marker := r.Query.Get("upload-id-marker")
	switch {
	case leavesBucket(r.Key), leavesBucket(r.Query.Get("prefix") + "x"): // a prefix's last part is only the start of a name
		return Refusal{http.StatusForbidden, "AccessDenied", "Some servers would take this key for a path that leads out of the bucket."}
	case r.Query.Has("uploadId") && !plainID(r.Query.Get("uploadId")):
		return errNoSuchUpload
	case marker != "" && !plainID(marker):
		return Refusal{http.StatusBadRequest, "InvalidArgument", "The upload-id-marker is not the id of an upload."}
	}
	return nil
}

package linked

// This file checks what a client can have passed on, as a server that keeps files would take it.
//
// To S3, "/b" and "a/../b" are keys like any other, and an upload's id is only a name. Such a server
// joins either to a path. We cannot tell which kind a link leads to, so a rule has to hold for both.

import (
	"context"
	"errors"
	"net/http"
	"path"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"mayfly/internal/object"
)

// serverFolder is where versitygw keeps the parts of all uploads, inside the bucket.
const serverFolder = ".sgwtmp"

// asPath is what a key means to a server that keeps its objects as files, also on Windows.
func asPath(key string) string { return path.Clean("./" + strings.ReplaceAll(key, `\`, "/")) }

// CheckDistinct refuses a copy between two spellings of one file, since a move would then delete that. Servers differ in
// which spellings those are, and any folder may be a symbolic link, so it looks whether both show one version.
// See journal/bugs/linked-move-to-another-spelling.md.
func (b *Bucket) CheckDistinct(ctx context.Context, from, to string) error {
	if !b.keepsFiles.Load() || from == to || !strings.EqualFold(path.Base(asPath(from)), path.Base(asPath(to))) {
		return nil
	}
	before, err := b.Lookup(ctx, to)
	if errors.Is(err, object.ErrNoSuchKey) || statusOf(err) != 0 { // the source could be read
		return nil
	}
	if err != nil {
		return err
	}
	source, err := b.Lookup(ctx, from)
	if err != nil {
		return err
	}
	target, err := b.Lookup(ctx, to)
	if err != nil && !errors.Is(err, object.ErrNoSuchKey) {
		return err
	}
	if err == nil && target.origin.marks == source.origin.marks {
		return b.checkBothListed(ctx, from, to) // they may be twins of one second
	}
	if err == nil && target.origin.marks == before.origin.marks {
		return nil
	}
	return b.Confirm(ctx, source) // or they may differ only because the file has been written meanwhile
}

// checkBothListed gives the listing only what two keys share as a prefix, since a server repeats the spelling of that.
func (b *Bucket) checkBothListed(ctx context.Context, one, other string) error {
	shared := one
	for !strings.HasPrefix(other, shared) {
		shared = withoutLastRune(shared)
	}
	for _, key := range []string{one, other} {
		listed, err := b.isListed(ctx, shared, key)
		if err != nil {
			return err
		}
		if !listed {
			return Refusal{http.StatusBadRequest, "InvalidRequest", "The linked bucket takes both keys for the same object."}
		}
	}
	return nil
}

func (b *Bucket) isListed(ctx context.Context, prefix, key string) (bool, error) {
	for after := withoutLastRune(key); ; {
		keys, truncated, err := b.listKeys(ctx, object.Query{Prefix: prefix, After: after, Limit: object.MaxPage})
		if err != nil || !truncated {
			return slices.Contains(keys, key), err
		}
		last := keys[len(keys)-1]
		if last >= key || last <= after {
			return slices.Contains(keys, key), nil
		}
		after = last
	}
}

func withoutLastRune(text string) string {
	_, size := utf8.DecodeLastRuneInString(text)
	return text[:len(text)-size]
}

// leavesBucket reports whether a key, taken as a path, names something other than one of the bucket's objects.
func leavesBucket(key string) bool {
	first, _, _ := strings.Cut(asPath(key), "/")
	return key != "" && (first == "." || first == ".." || first == serverFolder) || climbsUnclearly(key)
}

// climbsUnclearly reports whether a key has a ".." that leads elsewhere on a server to which a backslash is no slash.
func climbsUnclearly(key string) bool {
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
		return Refusal{http.StatusNotFound, "NoSuchUpload", "The specified upload does not exist."}
	case marker != "" && !plainID(marker):
		return Refusal{http.StatusBadRequest, "InvalidArgument", "The upload-id-marker is not the id of an upload."}
	}
	return nil
}

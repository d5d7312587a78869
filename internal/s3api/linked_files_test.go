package s3api_test

import (
	"bytes"
	"crypto/md5"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"mayfly/internal/base/knownissue"
)

// The folder "latest" is a symbolic link to "run", which a listing does not follow.
func TestALinkedObjectIsNotCopiedOntoItselfThroughASymbolicLink(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/run/x", "only").is("200")
	c.do("PUT /refs/other/x", "other").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if r.Method != http.MethodHead || r.URL.Path != "/refs/latest/x" {
			return false
		}
		maps.Copy(w.Header(), c.direct.do("HEAD /refs/run/x", "").header)
		w.Header().Set("Server", "VERSITYGW")
		return true
	})
	c.do("HEAD /refs/absent", "").is("404")
	for target, want := range map[string]string{"latest/x": "400 InvalidRequest", "other/x": "200", "new/x": "200"} {
		c.do("PUT /refs/"+target, "", "X-Amz-Copy-Source: /refs/run/x").is(want)
	}
}

// Over a page of keys lie between "twin/shard_" and the target.
func TestALinkedObjectIsCopiedOverItsTwinInALargeFolder(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	c.do("PUT /refs/run/shard_2", "same").is("200")
	c.direct.do("PUT /refs/twin/shard_2", "same").is("200")
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		switch {
		case r.URL.Query().Get("start-after") == "twin/shard_":
			fmt.Fprint(w, "<ListBucketResult><IsTruncated>true</IsTruncated><Contents><Key>twin/shard_1999</Key></Contents></ListBucketResult>")
		case r.Method == http.MethodHead && r.URL.Path == "/refs/twin/shard_2":
			maps.Copy(w.Header(), c.direct.do("HEAD /refs/run/shard_2", "").header)
			w.Header().Set("Server", "VERSITYGW")
		default:
			return false
		}
		return true
	})
	c.do("HEAD /refs/absent", "").is("404")
	c.do("PUT /refs/twin/shard_2", "", "X-Amz-Copy-Source: /refs/run/shard_2").is("200")
}

// readAmidAPublication reads a key whose first GET finds the old file under the new ETag, as do the HEADs before it.
func readAmidAPublication(t *testing.T, size int, age time.Duration) error {
	c := newLinkRig(t)
	old, next := bytes.Repeat([]byte("o"), size), bytes.Repeat([]byte("n"), size)
	now := time.Now()
	var published atomic.Bool
	c.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		if r.URL.Path != "/refs/k" {
			return false
		}
		file, date := next, now.Add(-3*time.Second)
		if !published.Load() {
			file, date = old, now.Add(-age)
			published.Store(r.Method == http.MethodGet)
		}
		w.Header().Set("ETag", fmt.Sprintf(`"%x"`, md5.Sum(next)))
		http.ServeContent(w, r, "", date, bytes.NewReader(file))
		return true
	})
	if got := c.do("GET /refs/k", "").is("200"); !strings.HasPrefix(got.body, "n") {
		return errors.New("the old bytes came under the new ETag")
	}
	return nil
}

func TestASmallLinkedObjectIsNotServedUnderTheNextVersionsETag(t *testing.T) {
	t.Parallel()
	for _, age := range []time.Duration{time.Minute, time.Hour} { // the first is passed on, and the second is for memory
		if err := readAmidAPublication(t, 1000, age); err != nil {
			t.Errorf("at the age of %v, %v", age, err)
		}
	}
}

func TestALargeLinkedObjectIsNotServedUnderTheNextVersionsETag(t *testing.T) {
	t.Parallel()
	knownissue.Expect(t, "bugs/linked-sidecar-etag-before-bytes.md", readAmidAPublication(t, 1<<20, time.Minute))
}

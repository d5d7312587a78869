package s3api_test

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/base/knownissue"
)

// twinBucket has two uploads of each key, which began in one second and have one ETag. The second is open until complete is called.
type twinBucket struct {
	*linkRig
	first, second string
	began         time.Time

	mu        sync.Mutex
	completed bool
	listings  int
	// listing, if set, answers a listing of uploads first, and reports whether it has.
	listing func(http.ResponseWriter, *http.Request) bool
	// breaks has the next GET break half way, and the second upload be completed then, unless it is abandoned.
	breaks, abandoned bool
}

func newTwinBucket(t *testing.T, age time.Duration) *twinBucket {
	b := &twinBucket{linkRig: newLinkRig(t), first: strings.Repeat("a", 100_000), second: strings.Repeat("b", 100_000), began: time.Now().Add(-age)}
	b.onRequest(func(w http.ResponseWriter, r *http.Request) bool {
		time.Sleep(10 * time.Millisecond)
		b.mu.Lock()
		if r.URL.Query().Has("uploads") {
			defer b.mu.Unlock()
			b.listings++
			if b.listing == nil || !b.listing(w, r) {
				b.list(w, false, "k")
			}
			return true
		}
		var body io.ReadSeeker = strings.NewReader(map[bool]string{false: b.first, true: b.second}[b.completed])
		if r.Method == http.MethodGet && b.breaks {
			body = io.NewSectionReader(strings.NewReader(b.first[:50_000]), 0, 100_000)
			b.breaks = false
			b.completed = !b.abandoned
		}
		b.mu.Unlock()
		w.Header().Set("ETag", `"0123456789abcdef0123456789abcdef-1"`)
		w.Header().Set("Content-Type", "text/plain")
		http.ServeContent(w, r, "", b.began, body)
		return true
	})
	return b
}

func (b *twinBucket) list(w io.Writer, truncated bool, key string) {
	upload := fmt.Sprintf("<Upload><Key>%s</Key><Initiated>%s</Initiated></Upload>", key, b.began.UTC().Format(time.RFC3339))
	if b.completed {
		upload = ""
	}
	fmt.Fprintf(w, "<ListMultipartUploadsResult><IsTruncated>%v</IsTruncated>%s</ListMultipartUploadsResult>", truncated, upload)
}

func (b *twinBucket) change(change func()) {
	b.mu.Lock()
	defer b.mu.Unlock()
	change()
}

func (b *twinBucket) expectListings(t *testing.T, want int) {
	t.Helper()
	b.change(func() {
		if b.listings != want {
			t.Errorf("the bucket has listed its uploads %d times, want %d", b.listings, want)
		}
	})
}

// joins reports whether a download that breaks half way ends with bytes of both.
func (b *twinBucket) joins() bool {
	b.change(func() { b.breaks = true })
	got, err := io.ReadAll(b.open("GET /refs/k").Body)
	return err == nil && len(got) == len(b.first) && string(got) != b.first && string(got) != b.second
}

func TestALinkedDownloadJoinsNoTwoUploadsOfOneSecond(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		if newTwinBucket(t, time.Hour).joins() {
			t.Error("the download has bytes of both")
		}
	})
}

func TestALinkedDownloadThatBeginsInItsObjectsSecondJoinsNoTwoVersions(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		if newTwinBucket(t, 0).joins() {
			failure = fmt.Errorf("the download has bytes of both")
		}
	})
	knownissue.Expect(t, "bugs/resumed-young-download-joins-twins.md", failure)
}

func TestALinkedDownloadIsResumedBesideAnAbandonedUploadOfItsKey(t *testing.T) {
	t.Parallel()
	var failure error
	synctest.Test(t, func(t *testing.T) {
		b := newTwinBucket(t, time.Hour)
		b.change(func() { b.breaks, b.abandoned = true, true })
		if got, err := io.ReadAll(b.open("GET /refs/k").Body); string(got) != b.first {
			failure = fmt.Errorf("the download ends after %d bytes: %v", len(got), err)
		}
	})
	knownissue.Expect(t, "bugs/abandoned-upload-breaks-a-linked-download.md", failure)
}

func TestAnUploadWithAnOpenRivalIsNotKept(t *testing.T) {
	t.Parallel()
	for name, listing := range map[string]func(*twinBucket, http.ResponseWriter, *http.Request) bool{
		"the rival is listed": func(*twinBucket, http.ResponseWriter, *http.Request) bool { return false },
		"it is beyond the first page": func(b *twinBucket, w http.ResponseWriter, r *http.Request) bool {
			if !r.URL.Query().Has("prefix") {
				b.list(w, true, "a")
			}
			return !r.URL.Query().Has("prefix")
		},
		"the listing fails": func(_ *twinBucket, w http.ResponseWriter, _ *http.Request) bool {
			refuse(w, http.StatusInternalServerError, "InternalError")
			return true
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				b := newTwinBucket(t, time.Hour)
				b.change(func() { b.listing = func(w http.ResponseWriter, r *http.Request) bool { return listing(b, w, r) } })
				for range 3 {
					b.do("GET /refs/k", "").holds(b.first)
					time.Sleep(time.Minute)
				}
				b.change(func() { b.breaks = true })
				if got, err := io.ReadAll(b.open("GET /refs/k").Body); err == nil && string(got) != b.first && string(got) != b.second {
					t.Error("the download has bytes of both")
				}
				b.do("GET /refs/k", "").holds(b.second)
				time.Sleep(time.Minute)
			})
		})
	}
}

func TestAnAnswerIsNotClearedByALaterListing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		b := newTwinBucket(t, time.Hour)
		b.change(func() {
			b.listing = func(http.ResponseWriter, *http.Request) bool {
				b.completed = true
				return false
			}
		})
		b.do("GET /refs/k", "").holds(b.second)
	})
}

func TestOneListingServesAllOlderUploads(t *testing.T) {
	t.Parallel()
	for _, refuses := range []bool{false, true} {
		synctest.Test(t, func(t *testing.T) {
			b := newTwinBucket(t, time.Hour)
			b.change(func() {
				b.listing = func(w http.ResponseWriter, _ *http.Request) bool {
					if refuses {
						refuse(w, http.StatusNotImplemented, "NotImplemented")
					}
					return refuses
				}
			})
			for _, key := range []string{"a", "b", "a", "c"} {
				b.do("GET /refs/"+key, "").holds(b.first)
			}
			b.expectListings(t, 1)
		})
	}
}

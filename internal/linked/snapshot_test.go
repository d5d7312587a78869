package linked

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/object"
)

// keepNotes gives a link a catalog's notes, and returns how to count them.
func keepNotes(b *Bucket) (count func() int) {
	var mu sync.Mutex
	notes := map[string]string{}
	b.set.config.Note = func(_ context.Context, name string) (string, error) {
		mu.Lock()
		defer mu.Unlock()
		return notes[name], nil
	}
	b.set.config.ReplaceNote = func(_ context.Context, name, old, text string) error {
		mu.Lock()
		defer mu.Unlock()
		if notes[name] != old && notes[name] != text {
			return object.ErrPreconditionFailed
		}
		notes[name] = text
		if text == "" {
			delete(notes, name)
		}
		return nil
	}
	b.set.config.SetNote = func(ctx context.Context, name, text string) error {
		return b.set.config.ReplaceNote(ctx, name, "", text)
	}
	return func() int {
		mu.Lock()
		defer mu.Unlock()
		return len(notes)
	}
}

// versionKeeper is versitygw with one key. The first change that it accepts takes a while, and the others take no time.
type versionKeeper struct {
	size          int64
	id, status    string // of the key's first version, and of the bucket's versioning
	marked        bool   // that version is under a delete marker
	takes         time.Duration
	mu            sync.Mutex
	begun, landed int
	deleted       bool // by the change that landed last
}

func (k *versionKeeper) serve(conn net.Conn) {
	defer conn.Close()
	r, err := http.ReadRequest(bufio.NewReader(conn))
	if err != nil {
		return
	}
	if _, err := io.Copy(io.Discard, r.Body); err != nil {
		return
	}
	k.mu.Lock()
	status, id, size, body := 200, k.id, int64(0), "<a/>"
	if k.landed > 0 {
		id = "later"
	}
	absent := k.marked && k.landed == 0 || k.deleted
	switch reads := r.Method == http.MethodHead || r.Method == http.MethodGet; {
	case r.URL.Query().Has("versioning"):
		body = "<a><Status>" + k.status + "</Status></a>"
	case r.URL.Query().Has("versions"):
		body = fmt.Sprintf("<a><Version><Key>k</Key><ETag>old</ETag><Size>%d</Size></Version></a>", k.size)
	case r.URL.Path != "/refs/k":
	case reads && absent:
		status = 404
	case reads:
		size = k.size
	case r.Header.Get("If-None-Match") != "":
		status = 412
	default:
		k.begun++
		if k.begun == 1 {
			k.mu.Unlock()
			time.Sleep(k.takes)
			k.mu.Lock()
		}
		k.landed++
		k.deleted = r.Method == http.MethodDelete
	}
	k.mu.Unlock()
	fmt.Fprintf(conn, "HTTP/1.1 %d -\r\nServer: VERSITYGW\r\nETag: old\r\nX-Amz-Version-Id: %s\r\nContent-Length: %d\r\nConnection: close\r\n\r\n%s",
		status, id, max(size, int64(len(body))), body)
}

// nextChangeAfter has one change fail, and returns for how long another is refused. The lock is free at once.
func (k *versionKeeper) nextChangeAfter(t *testing.T, first, next string) (refused time.Duration) {
	synctest.Test(t, func(t *testing.T) {
		b := linkTo(t, "http://bucket", pipeTo(k.serve), nil)
		countNotes := keepNotes(b)
		start := time.Now()
		if err := putAndBatch[first](t.Context(), b, patientClient()); !errors.Is(err, object.ErrBusy) {
			t.Errorf("the slow change got %v", err)
		}
		for putAndBatch[next](t.Context(), b, patientClient()) != nil && time.Since(start) < 2*k.takes {
			time.Sleep(5 * time.Second)
		}
		refused = time.Since(start)
		if countNotes() > 0 {
			t.Error("a note is left")
		}
		time.Sleep(k.takes)
	})
	return refused
}

func TestNoChangeIsAcknowledgedWhileALargeVersionIsSavedForAnEarlierOne(t *testing.T) {
	const size, takes = 14e9, 5 * time.Minute
	for _, order := range [][2]string{{"put", "batch"}, {"batch", "put"}} {
		for name, k := range map[string]*versionKeeper{
			"a version": {id: "first"}, "a file from before the versioning": {status: "Enabled"}, "a deleted version": {marked: true},
		} {
			if k.marked && order[0] != "put" {
				continue
			}
			k.size, k.takes = size, takes
			if refused := k.nextChangeAfter(t, order[0], order[1]); refused < takes || refused > takes+10*time.Second {
				t.Errorf("%s over %s took %v, and the next change succeeded after %v", order[0], name, takes, refused)
			}
		}
	}
}

func TestALostChangeHoldsUpItsKeyOnlyForAsLongAsAVersionMayTakeToSave(t *testing.T) {
	for most, k := range map[time.Duration]*versionKeeper{
		30 * time.Second: {size: 50e6, id: "first"},
		31 * time.Second: {size: 14e9}, // without versioning
		16 * time.Minute: {size: 14e9, id: "first"},
	} {
		k.takes = time.Hour
		if refused := k.nextChangeAfter(t, "put", "put"); refused > most {
			t.Errorf("a key of %d bytes was refused for %v", k.size, refused)
		}
	}
}

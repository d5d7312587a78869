package s3api_test

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/linked"
	"mayfly/internal/object"
)

// beginOnFiles uploads so many parts of the key k, to a bucket that says it is versitygw.
func (rig *linkRig) beginOnFiles(parts int) (upload, list string) {
	rig.onRequest(func(w http.ResponseWriter, _ *http.Request) bool {
		w.Header().Set("Server", "VERSITYGW")
		return false
	})
	upload = "/refs/k?uploadId=" + rig.do("POST /refs/k?uploads", "").all("UploadId")
	for i := range parts {
		rig.do(fmt.Sprint("PUT ", upload, "&partNumber=", i+1), "part").is("200")
		list += fmt.Sprintf("<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", i+1, etagOf("part"))
	}
	return upload, "<CompleteMultipartUpload>" + list + "</CompleteMultipartUpload>"
}

// completeInDoubt leaves a Complete on its way, with its lock lapsed.
func (rig *linkRig) completeInDoubt(upload, list string) {
	rig.holdBack("POST")
	rig.do("POST "+upload, list).is("503 ServiceUnavailable")
	rig.locks.lapse()
}

// stallAt sends a change, and keeps the first request of it that matches waiting, until resume.
func (rig *linkRig) stallAt(line, body string, matches func(*http.Request) bool) (resume func()) {
	stalled, resumed, ended := make(chan struct{}), make(chan struct{}), make(chan struct{})
	var taken atomic.Bool
	rig.onRequest(func(_ http.ResponseWriter, r *http.Request) bool {
		if matches(r) && !taken.Swap(true) {
			close(stalled)
			<-resumed
		}
		return false
	})
	go func() {
		defer close(ended)
		rig.do(line, body)
	}()
	<-stalled
	return func() {
		close(resumed)
		<-ended
	}
}

func TestACompleteThatHasLostItsLockLeavesALaterOnesNote(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	first, firstList := c.beginOnFiles(1)
	later, laterList := c.beginOnFiles(30)
	resume := c.stallAt("POST "+first, firstList, func(r *http.Request) bool { return r.Method == "POST" })
	c.locks.lapse()
	c.completeInDoubt(later, laterList)
	resume()
	c.do("DELETE /refs/k", "").is("204")
	c.direct.do("GET "+later, "").is("404 NoSuchUpload")
}

func TestAChangeThatLostItsLockWhileItEndedAJoinLeavesALaterOnesNote(t *testing.T) {
	t.Parallel()
	c := newLinkRig(t)
	first, firstList := c.beginOnFiles(1)
	later, laterList := c.beginOnFiles(30)
	c.completeInDoubt(first, firstList)
	resume := c.stallAt("DELETE /refs/k", "", func(r *http.Request) bool { return r.URL.Query().Has("uploadId") })
	c.locks.lapse()
	c.completeInDoubt(later, laterList)
	resume()
	c.do("DELETE /refs/k", "").is("204")
	c.direct.do("GET "+later, "").is("404 NoSuchUpload")
}

// holdingARemoval keeps the first removal of a Complete's note from the log, and gives what delivers it.
func holdingARemoval(t *testing.T) (rig *linkRig, deliver func()) {
	held := make(chan func() error, 1)
	var taken atomic.Bool
	rig = newLinkRig(t, func(c *linked.Config) {
		replace := c.ReplaceNote
		c.ReplaceNote = func(ctx context.Context, name, old, text string) error {
			if !strings.HasPrefix(name, "joining") || text != "" || taken.Swap(true) {
				return replace(ctx, name, old, text)
			}
			held <- func() error { return replace(t.Context(), name, old, text) }
			return errors.New("no answer")
		}
	})
	return rig, func() {
		if err := (<-held)(); !errors.Is(err, object.ErrPreconditionFailed) {
			t.Errorf("the late removal gives %v", err)
		}
	}
}

func TestARemovalThatIsHeldOnItsWayToTheLogLeavesALaterOnesNote(t *testing.T) {
	t.Parallel()
	c, deliver := holdingARemoval(t)
	first, firstList := c.beginOnFiles(1)
	later, laterList := c.beginOnFiles(30)
	c.do("POST "+first, firstList).is("200")
	c.completeInDoubt(later, laterList)
	deliver()
	c.do("DELETE /refs/k", "").is("204")
	c.direct.do("GET "+later, "").is("404 NoSuchUpload")
}

func TestARemovalThatIsHeldOnItsWayToTheLogLeavesTheNoteOfItsCompletesRepeat(t *testing.T) {
	t.Parallel()
	c, deliver := holdingARemoval(t)
	upload, list := c.beginOnFiles(30)
	c.do("POST "+upload, list).is("400 EntityTooSmall")
	c.completeInDoubt(upload, list)
	deliver()
	c.do("DELETE /refs/k", "").is("204")
	c.direct.do("GET "+upload, "").is("404 NoSuchUpload")
}

package linked

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/object"
)

func TestA200WithoutItsProofIsNoSuccess(t *testing.T) {
	for _, hollow := range []string{"", "<Error><Code>InternalError</Code></Error>"} {
		var asked atomic.Int64
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			switch tagging := r.URL.Query().Has("tagging"); {
			case r.Method == http.MethodPut, r.Method == http.MethodDelete, tagging && asked.Add(1) == 1:
				_, _ = io.WriteString(w, hollow)
			case tagging:
				_, _ = io.WriteString(w, "<Tagging><TagSet><Tag><Key>a</Key><Value>b</Value></Tag></TagSet></Tagging>")
			default:
				w.Header().Set("ETag", `"1"`)
			}
		}))
		defer server.Close()
		b := linkTo(t, server.URL, new(net.Dialer).DialContext, nil)
		for _, method := range []string{http.MethodPut, http.MethodDelete} {
			_, err := b.Change(t.Context(), Request{Method: method, Key: method}, bodyOf(strings.NewReader(""), 0), patientClient())
			if !errors.Is(err, object.ErrUnavailable) {
				t.Errorf("%s, answered with %q: %v", method, hollow, err)
			}
		}
		if tags, err := b.Tags(t.Context(), "k"); err != nil || tags["a"] != "b" {
			t.Errorf("after the answer %q the tags are %v (%v)", hollow, tags, err)
		}
	}
}

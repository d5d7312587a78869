package agent

import (
	"net/http"
	"net/http/httptest"
	"testing"
)

func TestAGatewaysDateReachesTheClientOnlyWithARefusal(t *testing.T) {
	const date = "Mon, 01 Jan 2001 00:00:00 GMT"
	for status, want := range map[int]string{http.StatusOK: "", http.StatusNotFound: "", http.StatusForbidden: date} {
		w := httptest.NewRecorder()
		copyHeaders(w, &http.Response{StatusCode: status, Header: http.Header{"Date": {date}}})
		if got := w.Header().Get("Date"); got != want {
			t.Errorf("an answer of %d is dated %q, want %q", status, got, want)
		}
	}
}

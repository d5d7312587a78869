package cluster

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// The body is no fault, so a request that gets through is answered 400.
func TestNoWebPageReachesTheLabAPI(t *testing.T) {
	for header, want := range map[[2]string]int{
		{"User-Agent", "curl"}:                 http.StatusBadRequest,
		{"Origin", "http://elsewhere.example"}: http.StatusForbidden,
		{"Origin", "null"}:                     http.StatusForbidden,
		{"Sec-Fetch-Site", "cross-site"}:       http.StatusForbidden,
		{"Sec-Fetch-Site", "same-site"}:        http.StatusForbidden, // another port of this machine
		{"Host", "rebound.example:9100"}:       http.StatusForbidden,
	} {
		request, answer := httptest.NewRequest(http.MethodPost, "http://127.0.0.1:9100/faults", strings.NewReader("?")), httptest.NewRecorder()
		if header[0] == "Host" {
			request.Host = header[1]
		} else {
			request.Header.Set(header[0], header[1])
		}
		new(cluster).api().ServeHTTP(answer, request)
		if answer.Code != want {
			t.Errorf("%v: got %d, want %d", header, answer.Code, want)
		}
	}
}

package network

import (
	"net/http"
	"strings"
)

// ShowFailure closes the connection after an answer by which htslib may learn that its write has failed. htslib
// reports a failed close only if errno is set, and it is once its Abort has had to connect again. A Complete may fail
// inside a 200. Reading a Content-Length clears errno again, so the answer to an Abort that fails has none.
// Call it just before the status is sent.
func ShowFailure(w http.ResponseWriter, r *http.Request, status int) {
	if !strings.Contains(r.URL.RawQuery, "uploadId=") || !strings.Contains(r.UserAgent(), "htslib") {
		return
	}
	failed := status >= http.StatusMultipleChoices
	if failed || r.Method == http.MethodPost {
		w.Header().Set("Connection", "close")
	}
	if failed && r.Method == http.MethodDelete {
		w.Header().Del("Content-Length")
		w.Header().Set("Transfer-Encoding", "identity") // net/http then ends the body by closing
	}
}

package network

import (
	"net/http"
	"strings"
)

// ShowFailure closes the connection after an answer by which htslib may learn that its write has failed. htslib
// reports a failed close only if errno is set, and it is once its Abort has had to connect again. A Complete may fail
// inside a 200. Call it before the status is sent.
func ShowFailure(w http.ResponseWriter, r *http.Request, status int) {
	mayFail := r.Method == http.MethodPost || r.Method == http.MethodPut && status != http.StatusOK
	if mayFail && strings.Contains(r.URL.RawQuery, "uploadId=") && strings.Contains(r.UserAgent(), "htslib") {
		w.Header().Set("Connection", "close")
	}
}

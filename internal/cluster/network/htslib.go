package network

import (
	"net/http"
	"strings"
)

// tooLargeANumber fits no 64 bits. libcurl ignores it as a Retry-After, but reading it leaves errno at ERANGE.
const tooLargeANumber = "99999999999999999999"

// ShowFailure lets htslib report that the end of its write was refused. It then sends an Abort, and reports the
// failure only if errno is set after that, which no HTTP status does. Two things do:
//
//   - The Abort has to connect again. So a refusal closes its connection, as does a Complete, which may fail inside a 200.
//   - The Abort's answer has tooLargeANumber. That also passes a proxy, and follows the Content-Length, whose reading
//     clears errno.
//
// Call it just before the status is sent.
func ShowFailure(w http.ResponseWriter, r *http.Request, status int) {
	if !strings.Contains(r.URL.RawQuery, "uploadId=") || !strings.Contains(r.UserAgent(), "htslib") {
		return
	}
	if status >= http.StatusMultipleChoices || r.Method == http.MethodPost {
		w.Header().Set("Connection", "close")
	}
	if r.Method == http.MethodDelete {
		w.Header().Set("Retry-After", tooLargeANumber)
	}
}

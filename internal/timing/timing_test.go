package timing

import (
	"net/http"
	"strings"
	"testing"
	"unsafe"
)

func TestACutNameKeepsNoLongerTextInMemory(t *testing.T) {
	long := "bkt/" + strings.Repeat("x", 30_000)
	timed := Of(&http.Request{Method: http.MethodGet}, nil, long).WithHost(long)
	for _, kept := range []string{timed.Name, timed.Host} {
		if len(kept) > MaxName || unsafe.StringData(kept) == unsafe.StringData(long) {
			t.Errorf("a text of %d bytes is a part of the request's", len(kept))
		}
	}
}

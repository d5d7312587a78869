package connlimit

import (
	"net/http"
	"syscall"
	"testing"
)

// It lowers the whole process's limit for a moment, so it does not run in parallel.
func TestAServerTakesFewerConnectionsThanItHasDescriptors(t *testing.T) {
	var usual syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 1024, Max: usual.Max}); err != nil {
		t.Fatal(err)
	}
	large, small := prepare(&http.Server{}, nil, 16<<10), prepare(&http.Server{}, nil, 100)
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &usual); err != nil {
		t.Fatal(err)
	}
	if large.limit != 512 || small.limit != 100 {
		t.Errorf("with 1,024 descriptors, the limits are %d and %d", large.limit, small.limit)
	}
}

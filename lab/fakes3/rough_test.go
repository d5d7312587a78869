package fakes3_test

import (
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
)

func TestUnderRoughSomePagesAreShortAndSome200sAreFailures(t *testing.T) {
	t.Parallel()
	config := newConfig(t)
	config.Profile = "rough"
	f := startWith(t, config)
	for _, key := range strings.Split("abcdefgh", "") {
		f.do("PUT", key, nil)
	}
	var short, hollow atomic.Int64
	var clients sync.WaitGroup
	for range 100 {
		clients.Go(func() {
			for try := 0; try < 100 && short.Load()*hollow.Load() == 0; try++ {
				answer, err := http.DefaultClient.Do(f.request("GET", "?list-type=2", nil))
				if err != nil || answer.StatusCode != http.StatusOK {
					t.Errorf("%v, %v", answer, err)
					return
				}
				page, _ := io.ReadAll(answer.Body)
				answer.Body.Close()
				if !strings.Contains(string(page), "<ListBucketResult") {
					hollow.Add(1)
				} else if strings.Contains(string(page), "<IsTruncated>true") {
					short.Add(1)
				}
			}
		})
	}
	if clients.Wait(); short.Load()*hollow.Load() == 0 {
		t.Errorf("%d pages were short, and %d answers had none", short.Load(), hollow.Load())
	}
}

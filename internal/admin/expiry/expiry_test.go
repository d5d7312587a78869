package expiry

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestAPreviewGoesByTheStoresClockOverAllPages(t *testing.T) {
	now := time.Date(2020, 1, 2, 12, 0, 0, 0, time.UTC)
	entry := func(key string, age time.Duration) string {
		return fmt.Sprintf("<Contents><Key>%s</Key><Size>10</Size><LastModified>%s</LastModified></Contents>", key, now.Add(-age).Format(time.RFC3339))
	}
	pages := map[string]string{
		"":     entry("a%01+b", 6*time.Hour) + entry("c", 6*time.Hour-time.Second) + "<IsTruncated>true</IsTruncated><NextContinuationToken>next</NextContinuationToken>",
		"next": entry("d", 100*time.Hour),
	}
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		w.Header().Set("Date", now.Format(http.TimeFormat))
		fmt.Fprintf(w, "<ListBucketResult>%s</ListBucketResult>", pages[r.URL.Query().Get("continuation-token")])
	}))
	defer store.Close()
	target := Target{Client: s3.New(s3.Options{BaseEndpoint: &store.URL, Region: "us-east-1", UsePathStyle: true}), Bucket: "runs"}
	got, err := target.Preview(t.Context(), 6, 1, func(int64) {})
	if want := (Preview{Now: Count{2, 20}, Later: Count{1, 10}, Keys: []string{"a\x01 b"}}); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, %v; want %+v", got, err, want)
	}
}

func TestNoRuleIsSentForAPrefixThatXMLWouldChange(t *testing.T) {
	var sent atomic.Int32
	store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			sent.Add(1)
		}
	}))
	defer store.Close()
	client := s3.New(s3.Options{BaseEndpoint: &store.URL, Region: "us-east-1", UsePathStyle: true})
	for prefix, fits := range map[string]bool{"a\x01/": false, "a\xff/": false, "a\uffff/": false, "a\ufffd/": true, "<é & \r\n\t>": true, "": true} {
		err := Target{Client: client, Bucket: "runs", Prefix: prefix}.Set(t.Context(), 2)
		if rules := sent.Swap(0); (err == nil) != fits || (rules == 1) != fits {
			t.Errorf("%q: %d rules were sent, and the error is %v", prefix, rules, err)
		}
	}
}

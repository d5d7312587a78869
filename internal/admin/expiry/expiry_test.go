package expiry

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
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

func TestSetGoesByWhatTheOtherRulesMean(t *testing.T) {
	const (
		hour  = "<ID>mayfly-hours=1 old</ID><Status>Enabled</Status>"
		tag   = "<Tag><Key>a</Key><Value>b</Value></Tag>"
		abort = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	)
	for _, c := range []struct{ prefix, rule, want string }{
		{"", hour + "<Filter/>", "replaced"},
		{"", hour + "<Prefix/>", "replaced"},
		{"a/", hour + "<Prefix>a/</Prefix>" + abort, "replaced"},
		{"a/", hour + "<Filter><And><Prefix>a/</Prefix></And></Filter>", "replaced"},
		{"a/", hour + "<Filter><And><Prefix>a/</Prefix>" + tag + "</And></Filter>", "kept and named"},
		{"", hour + "<Filter>" + tag + "</Filter>", "kept and named"},
		{"a/", hour + "<Prefix>a/b/</Prefix>", "kept and named"},
		{"a/", hour + "<Prefix>b/</Prefix>", "kept"},
		{"a/", "<ID>old</ID><Status>Disabled</Status><Filter/>", "kept"},
		{"a/", hour + "<Filter/>", "refused and named"},
		{"a/", "<ID>old</ID><Status>Enabled</Status><Prefix>a/</Prefix>", "refused and named"},
	} {
		written := make(chan string, 1)
		store := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if body, _ := io.ReadAll(r.Body); r.Method == http.MethodPut {
				written <- string(body)
			} else if r.URL.Query().Has("lifecycle") {
				fmt.Fprintf(w, "<LifecycleConfiguration><Rule>%s<Expiration><Days>1</Days></Expiration></Rule></LifecycleConfiguration>", c.rule)
			}
		}))
		t.Cleanup(store.Close)
		target := Target{Client: s3.New(s3.Options{BaseEndpoint: &store.URL, Region: "us-east-1", UsePathStyle: true}), Bucket: "runs", Prefix: c.prefix}
		got := "refused"
		if target.Set(t.Context(), 720) == nil {
			rules := <-written
			got = "replaced"
			if strings.Contains(rules, "<Days>1</Days>") {
				got = "kept"
			}
			if strings.Contains(rules, abort) != strings.Contains(c.rule, abort) {
				t.Errorf("%s no longer aborts uploads: %s", c.rule, rules)
			}
		}
		preview, err := target.Preview(t.Context(), 720, 0, func(int64) {})
		if strings.Contains(fmt.Sprint(preview), "old") {
			got += " and named"
		}
		if got != c.want || err != nil {
			t.Errorf("for the prefix %q, %s is %s (%v), want %s", c.prefix, c.rule, got, err, c.want)
		}
	}
}

package backing_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"mayfly/internal/backing"
)

func TestOnlyRulesThatWouldTakeTheStoresObjectsStopWrites(t *testing.T) {
	const on, expire = "<Status>Enabled</Status>", "<Expiration><Days>30</Days></Expiration>"
	to := func(class string) string {
		return "<Transition><Days>0</Days><StorageClass>" + class + "</StorageClass></Transition>"
	}
	under := func(prefix string) string { return "<Filter><Prefix>" + prefix + "</Prefix></Filter>" }
	for rule, harmful := range map[string]bool{
		on + expire:                                 true,
		on + "<Filter/>" + expire:                   true,
		on + "<Prefix>l</Prefix>" + expire:          true,
		on + under("log/0") + expire:                true,
		on + under("a") + expire:                    true,
		on + under("3f/") + expire:                  true,
		on + to("GLACIER"):                          true,
		on + to("STANDARD_IA") + to("DEEP_ARCHIVE"): true,
		on + "<Expiration><Date>2031-01-01T00:00:00Z</Date></Expiration>":                                              true,
		on + "<Filter><And><Prefix>0</Prefix><ObjectSizeGreaterThan>9</ObjectSizeGreaterThan></And></Filter>" + expire: true,

		"<Status>Disabled</Status>" + expire:                                     false,
		on + under("logs/") + expire:                                             false,
		on + under("access/") + expire:                                           false,
		on + "<Prefix>tmp</Prefix>" + expire:                                     false,
		on + to("GLACIER_IR"):                                                    false,
		on + to("INTELLIGENT_TIERING"):                                           false,
		on + "<Filter><Tag><Key>a</Key><Value>b</Value></Tag></Filter>" + expire: false,
		on + "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>":                          false,
		on + "<NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays></NoncurrentVersionExpiration>":                 false,
		on + "<AbortIncompleteMultipartUpload><DaysAfterInitiation>1</DaysAfterInitiation></AbortIncompleteMultipartUpload>": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			b := serve(t, func(w http.ResponseWriter, _ *http.Request) {
				fmt.Fprintf(w, "<LifecycleConfiguration><Rule><ID>tidy</ID>%s</Rule></LifecycleConfiguration>", rule)
			})
			l := backing.LifecycleOf(b)
			l.Read(t.Context())
			if err := l.AllowWrite(); (err != nil) != harmful || harmful && !strings.Contains(err.Error(), "tidy") {
				t.Errorf("%s: %v", rule, err)
			}
		})
	}
}

func TestWithoutTheRightToReadRulesTheHeaderStopsWritesUntilItGoes(t *testing.T) {
	for _, prefix := range []string{"", "log/", "3f/"} {
		synctest.Test(t, func(t *testing.T) {
			var ruled atomic.Bool
			b := serve(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				switch {
				case r.URL.Query().Has("lifecycle"):
					w.WriteHeader(http.StatusForbidden)
				case r.URL.Query().Has("list-type"):
					fmt.Fprint(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>log/1</Key></Contents></ListBucketResult>")
				case ruled.Load() && strings.HasPrefix(r.URL.Path, "/bucket/"+prefix):
					w.Header().Set("x-amz-expiration", `expiry-date="Fri, 23 Dec 2033 00:00:00 GMT", rule-id="tidy"`)
				}
			})
			l := backing.LifecycleOf(b)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go l.Watch(ctx, b)
			expect := func(refused bool, when string) {
				t.Helper()
				if err := l.AllowWrite(); (err != nil) != refused {
					t.Errorf("a rule for %q, %s: %v", prefix, when, err)
				}
			}
			expect(false, "before it is set")
			ruled.Store(true)
			if prefix == "3f/" {
				_ = b.Put(ctx, "3f/segment", backing.AnyEncryption, []byte("x"))
			}
			time.Sleep(12 * time.Second)
			for range 60 {
				expect(true, "while it stands")
				time.Sleep(time.Second)
			}
			ruled.Store(false)
			time.Sleep(5 * time.Second)
			expect(false, "after it has gone")
		})
	}
}

// Members write some folders, and a gateway gets no answer about those unless it asks.
func TestWithoutTheRightToReadRulesARuleForAnyFolderIsFound(t *testing.T) {
	for _, folder := range []string{"checkpoints/", "checkpoint-parts/", "epochs/"} {
		synctest.Test(t, func(t *testing.T) {
			b := serve(t, func(w http.ResponseWriter, r *http.Request) {
				_, _ = io.Copy(io.Discard, r.Body)
				switch query := r.URL.Query(); {
				case query.Has("lifecycle"):
					w.WriteHeader(http.StatusForbidden)
				case query.Has("list-type"):
					fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>%s1</Key></Contents></ListBucketResult>", query.Get("prefix"))
				case strings.HasPrefix(r.URL.Path, "/bucket/"+folder):
					w.Header().Set("x-amz-expiration", `expiry-date="Fri, 23 Dec 2033 00:00:00 GMT", rule-id="tidy"`)
				}
			})
			l := backing.LifecycleOf(b)
			ctx, stop := context.WithCancel(t.Context())
			defer stop()
			go l.Watch(ctx, b)
			time.Sleep(3 * time.Minute)
			if l.Err() == nil {
				t.Errorf("a rule for %s goes unnoticed", folder)
			}
		})
	}
}

func TestAnArchivingRuleIsNotForgottenWhenItsReadingIsRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var status, listings atomic.Int32
		b := serve(t, func(w http.ResponseWriter, r *http.Request) {
			switch query := r.URL.Query(); {
			case query.Has("lifecycle"):
				w.WriteHeader(int(status.Load()))
				fmt.Fprint(w, map[int32]string{
					http.StatusOK:        "<LifecycleConfiguration><Rule><Status>Enabled</Status><Transition><StorageClass>GLACIER</StorageClass></Transition></Rule></LifecycleConfiguration>",
					http.StatusForbidden: "<Error><Code>AccessDenied</Code></Error>",
					http.StatusNotFound:  "<Error><Code>NoSuchLifecycleConfiguration</Code></Error>",
				}[status.Load()])
			case query.Has("list-type"):
				listings.Add(1)
				fmt.Fprintf(w, "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>%s1</Key></Contents></ListBucketResult>", query.Get("prefix"))
			}
		})
		l := backing.LifecycleOf(b)
		for _, answer := range []int32{http.StatusOK, http.StatusForbidden, http.StatusForbidden, http.StatusForbidden, http.StatusNotFound} {
			status.Store(answer)
			l.Read(t.Context())
			if err := l.Err(); (err == nil) != (answer == http.StatusNotFound) {
				t.Errorf("after a %d the verdict is %v", answer, err)
			}
		}
		if listings.Load() != 4 {
			t.Errorf("three refused readings took %d listings, and the log's should be listed once", listings.Load())
		}
	})
}

func TestIntelligentTieringStopsWritesOnlyWithAnArchiveTierForTheStoresObjects(t *testing.T) {
	for tiers, harmful := range map[string]bool{
		"<Status>Enabled</Status>":                                       true,
		"<Status>Disabled</Status>":                                      false,
		"<Status>Enabled</Status><Filter><Prefix>tmp/</Prefix></Filter>": false,
	} {
		synctest.Test(t, func(t *testing.T) {
			l := backing.LifecycleOf(serve(t, func(w http.ResponseWriter, r *http.Request) {
				if r.URL.Query().Has("lifecycle") {
					fmt.Fprint(w, "<Rules><Rule><Status>Enabled</Status><Transition><StorageClass>INTELLIGENT_TIERING</StorageClass></Transition></Rule></Rules>")
				} else {
					fmt.Fprintf(w, "<List><IntelligentTieringConfiguration>%s</IntelligentTieringConfiguration></List>", tiers)
				}
			}))
			if l.Read(t.Context()); (l.Err() != nil) != harmful {
				t.Errorf("%s: %v", tiers, l.Err())
			}
		})
	}
}

package main

// These tests give the operator's commands the slips that people make.

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"

	"mayfly/internal/linked"
	"mayfly/internal/s3api/users"
)

// said returns all that a command printed, and whether it failed.
func said(ctx context.Context, args ...string) (text string, failed bool) {
	var out strings.Builder
	err := run(ctx, args, &out, &out)
	return out.String(), err != nil
}

func expectRefusal(t *testing.T, want string, args ...string) {
	t.Helper()
	if text, failed := said(t.Context(), args...); !failed || !strings.Contains(text, want) {
		t.Errorf("%q: failed is %v, with %q; want a refusal with %q", args, failed, text, want)
	}
}

func expectOutput(t *testing.T, want string, args ...string) {
	t.Helper()
	if text, failed := said(t.Context(), args...); failed || !strings.Contains(text, want) {
		t.Errorf("%q: failed is %v, with %q; want %q", args, failed, text, want)
	}
}

// asSavedOnWindows returns ASCII text as Notepad and PowerShell write it.
func asSavedOnWindows(text string) []string {
	text = strings.ReplaceAll(text, "\n", "\r\n")
	return []string{"\uFEFF" + text, "\xff\xfe" + strings.Join(strings.Split(text, ""), "\x00") + "\x00"}
}

// bucketWith serves listings of some keys, and counts the PUTs that it gets.
func bucketWith(t *testing.T, keys ...string) (endpoint string, puts *atomic.Int32) {
	t.Setenv("AWS_ACCESS_KEY_ID", "key")
	t.Setenv("AWS_SECRET_ACCESS_KEY", "secret")
	puts = new(atomic.Int32)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPut {
			puts.Add(1)
			w.Header().Set("ETag", `"1"`)
			return
		}
		io.WriteString(w, "<ListBucketResult><IsTruncated>false</IsTruncated>")
		for _, key := range keys {
			if strings.HasPrefix(key, r.URL.Query().Get("prefix")) {
				fmt.Fprintf(w, "<Contents><Key>%s</Key></Contents>", key)
			}
		}
		io.WriteString(w, "</ListBucketResult>")
	}))
	t.Cleanup(server.Close)
	return server.URL, puts
}

func TestASlipInAFlagIsNamed(t *testing.T) {
	endpoint, _ := bucketWith(t)
	admin := "--admin-url=" + endpoint
	withoutScheme := strings.TrimPrefix(endpoint, "http://")
	expectRefusal(t, "comma", "quota", admin, "--bucket=b", "--bytes=1,5TB")
	expectRefusal(t, "--pin", "warm", admin, "s3://b/", "--pin=-1h")
	expectRefusal(t, "https://HOST:PORT", "status", "--admin-url", withoutScheme)
	expectRefusal(t, "https://HOST:PORT", "expire", "s3://b/", "--after=6h", "--endpoint", withoutScheme)
	expectRefusal(t, "--disk-limit", "catalog", "--disk-limit=50", "--name=a", "--dir", t.TempDir(), "--members=a=127.0.0.1:1",
		"--backing-bucket=b", "--backing-endpoint", withoutScheme) // which would end the member if the limit did not
	for _, bucket := range []string{"s3://store", "store/", "store/folder"} {
		expectRefusal(t, "name alone", "export", "--backing-endpoint", endpoint, "--backing-bucket", bucket)
	}
}

func TestAConfigFileIsReadWholeOrRefused(t *testing.T) {
	for _, saved := range asSavedOnWindows("{\n\"log-level\": \"loud\"\n}\n") {
		expectRefusal(t, "loud", "version", "--config", writeFile(t, saved))
	}
	for text, want := range map[string]string{
		"{\n\"function-budget\": null}":    `null within "/function-budget" in line 2`,
		"{\"domain\": [\"a\",\n\nnull]}":   `null within "/domain/1" in line 3`,
		"null":                             "null",
		"{\n\n\"nmae\": 1}":                `"nmae" in line 3`,
		"{\n\"log-level\": \"loud\"}":      "--log-level: config file, line 2",
		"{\n\"zone\": \"a\"\n\"name\": 1}": "line 3",
	} {
		expectRefusal(t, want, "version", "--config", writeFile(t, text))
	}
	expectRefusal(t, "duplicate", "version", "--config", writeFile(t, `{"internal-tls": true, "internal-tls": false}`))
	expectRefusal(t, "after top-level value", "version", "--config", writeFile(t, `{"region": "a"}, "internal-tls": true}`))
}

func TestUsageLeavesTheTargetOfABackupAloneInASharedConfigFile(t *testing.T) {
	log := writeFile(t, `{"time":"2027-01-01T00:00:00Z","user":"ada","operation":"GetObject","bytes_read":7}`+"\n")
	expectOutput(t, " 7 B", "usage", log, "--config", writeFile(t, `{"to": "my-backup"}`))
	expectRefusal(t, "not a time", "usage", log, "--config", writeFile(t, `{"to": "2027-13-01"}`))
}

func TestUsageCountsEachLogOnceAndRefusesOtherFiles(t *testing.T) {
	const line = `{"time":"2027-01-01T00:00:00Z","user":"ada","operation":"GetObject","bytes_read":7}` + "\n"
	log := writeFile(t, line+line)
	expectOutput(t, " 14 B", "usage", log, log)
	for _, saved := range asSavedOnWindows(line + line) {
		expectOutput(t, " 14 B", "usage", writeFile(t, saved))
	}
	expectOutput(t, "1 are damaged", "usage", log, writeFile(t, ""), writeFile(t, line[:20]))
	expectRefusal(t, "not an access log", "usage", log, writeFile(t, "level=INFO msg=starting\nlevel=INFO msg=ready\n"))
	expectRefusal(t, "zcat", "usage", log, writeFile(t, "\x1f\x8b\x08"))
}

func TestExpireSaysWhenItsPrefixMatchesNothing(t *testing.T) {
	endpoint, _ := bucketWith(t, "work/a")
	expectOutput(t, `No key begins with "work/*"`, "expire", "s3://b/work/*", "--after=6h", "--endpoint", endpoint)
	expectOutput(t, `"keys": []`, "expire", "s3://b/work/*", "--after=6h", "--endpoint", endpoint, "--json")
}

func TestRestoreSaysWhatTheBucketHolds(t *testing.T) {
	const run, mark = "backups/00000000000000000001", "marks/1"
	for want, keys := range map[string][]string{"a new, empty store": {"photos/cat.jpg"}, "the backup or store in": {run, mark}} {
		endpoint, _ := bucketWith(t, keys...)
		expectRefusal(t, want, "restore", "--backing-bucket=b", "--backing-endpoint", endpoint)
		expectOutput(t, want, "restore", "--backing-bucket=b", "--backing-endpoint", endpoint, "--accept-loss")
	}
	for want, keys := range map[int32][]string{1: nil, 2: {run, mark}} { // the record, and for an old state a pause of its rules
		endpoint, puts := bucketWith(t, keys...)
		text, _ := said(t.Context(), "restore", "--backing-bucket=b", "--backing-endpoint", endpoint, "--accept-loss")
		if puts.Load() != want || strings.Contains(text, "paused") != (want == 2) {
			t.Errorf("with %q it stores %d objects, and says %q", keys, puts.Load(), text)
		}
	}
	unfinished, puts := bucketWith(t, run)
	expectRefusal(t, "finish copying it or backing it up", "restore", "--backing-bucket=b", "--backing-endpoint", unfinished, "--accept-loss")
	if puts.Load() > 0 {
		t.Error("an unfinished backup was accepted")
	}
}

func TestAnInterruptedCommandSaysSo(t *testing.T) {
	endpoint, _ := bucketWith(t)
	ctx, interrupt := context.WithCancel(t.Context())
	interrupt()
	text, failed := said(ctx, "export", "--backing-bucket=b", "--backing-endpoint", endpoint, "s3://runs", t.TempDir())
	if !failed || !strings.Contains(text, "export was interrupted") {
		t.Errorf("failed is %v, with %q", failed, text)
	}
}

func TestUsageWarnsIfOnlyTheEndOfItsPeriodHasABill(t *testing.T) {
	const request = `{"time":"2027-01-01T00:00:00Z","user":"ada","operation":"GetObject"}` + "\n"
	bill := func(time string) string { return `{"time":"` + time + `","spent":{}}` + "\n" }
	expectOutput(t, "no bill before 2027-01-20T00:00:00Z", "usage", writeFile(t, request+bill("2027-01-20T00:00:00Z")))
	if text, _ := said(t.Context(), "usage", writeFile(t, request+bill("2027-01-01T00:00:10Z"))); strings.Contains(text, "Warning") {
		t.Errorf("a whole log gets %q", text)
	}
}

func TestACatalogThatDoesNotAnswerComesWithWhatToCheck(t *testing.T) {
	endpoint, _ := bucketWith(t)
	ctx, cancel := context.WithCancel(t.Context())
	cancel() // which spares the test the wait
	text, _ := said(ctx, "fsck", "--backing-bucket=b", "--backing-endpoint", endpoint, "--etcd", endpoint)
	if !strings.Contains(text, "--internal-tls") {
		t.Errorf("it says %q", text)
	}
}

func TestAFaultInTheUsersOrLinksFileComesWithItsLine(t *testing.T) {
	const user, link = `{"name": "a", "access_key": "k", "secret_key": "s"}`, `{"bucket": "one", "readers": ["a"]}`
	for _, second := range []string{user, `{"name": "b"}`, `{"name": 7}`, `{"name": null}`, `{"name" "b"}`} {
		if _, err := users.Load(writeFile(t, "[\n"+user+",\n"+second+"]")); !strings.Contains(fmt.Sprint(err), "line 3") {
			t.Errorf("the user %s: %v", second, err)
		}
	}
	for _, second := range []string{link, `{"bucket": "two"}`, `{"bucket": "two", "users": "a"}`, `{"bucket": "two*", "readers": ["a"]}`} {
		if _, err := linked.Load(writeFile(t, "[\n"+link+",\n"+second+"]")); !strings.Contains(fmt.Sprint(err), "line 3") {
			t.Errorf("the link %s: %v", second, err)
		}
	}
}

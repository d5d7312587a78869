package mount

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"

	"mayfly/internal/base/knownissue"
	"mayfly/internal/mount/remote"
	"mayfly/internal/protocol"
)

// treeAt returns a tree whose agent is a stand-in. It keeps no connection open, so that a test may use a fake clock.
func treeAt(t *testing.T, agent http.HandlerFunc) *tree {
	server := httptest.NewUnstartedServer(agent)
	server.Config.SetKeepAlivesEnabled(false)
	server.Start()
	t.Cleanup(server.Close)
	config := aws.Config{BaseEndpoint: &server.URL, Region: "us-east-1", Credentials: credentials.NewStaticCredentialsProvider("key", "secret", "")}
	return newTree(remote.New(config, "bucket", true), "", nil, slog.New(slog.DiscardHandler))
}

func refuse(w http.ResponseWriter, code string) {
	w.Header().Set(protocol.TriesHeader, protocol.NoTry)
	w.WriteHeader(http.StatusServiceUnavailable)
	fmt.Fprintf(w, "<Error><Code>%s</Code></Error>", code)
}

// The kernel sends the lookups of one name in turn.
func TestLookupsOfOneNameWaitOutAnOutageTogether(t *testing.T) {
	var healed atomic.Bool
	tree := treeAt(t, func(w http.ResponseWriter, _ *http.Request) {
		if w.Header().Set("ETag", `"1"`); !healed.Load() {
			refuse(w, "ServiceUnavailable")
		}
	})
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		for range 8 {
			if _, err := tree.lookup(t.Context(), "reference"); !errors.Is(err, syscall.EIO) {
				t.Fatal(err)
			}
		}
		if took := time.Since(began); took < 25*time.Second || took > 35*time.Second {
			t.Errorf("the lookups took %v", took)
		}
		healed.Store(true)
		time.Sleep(time.Second)
		if _, err := tree.lookup(t.Context(), "reference"); err != nil {
			t.Error(err)
		}
	})
}

func TestAChangeOutwaitsTheLockOfADeadGateway(t *testing.T) {
	var unlocked, hiccups atomic.Bool
	tree := treeAt(t, func(w http.ResponseWriter, _ *http.Request) {
		if w.Header().Set("ETag", `"1"`); hiccups.Swap(false) {
			refuse(w, "ServiceUnavailable")
		} else if !unlocked.Load() {
			refuse(w, "SlowDown")
		}
	})
	synctest.Test(t, func(t *testing.T) {
		time.AfterFunc(45*time.Second, func() { hiccups.Store(true) })
		time.AfterFunc(time.Minute, func() { unlocked.Store(true) })
		if _, err := tree.mkdir(t.Context(), "d/", 0o755); err != nil {
			t.Error(err)
		}
	})
}

// The kernel asks for this if the key is replaced between its two lookups.
func TestARenameOntoItselfDoesNothing(t *testing.T) {
	tree := treeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set("ETag", `"1"`); r.Method != http.MethodHead {
			t.Errorf("the mount sent a %s", r.Method)
		}
	})
	if _, err := tree.lookup(t.Context(), "status"); err != nil {
		t.Fatal(err)
	}
	var err error
	if !endsWithin(time.Minute, inBackground(func() { err = tree.rename(t.Context(), tree.node(1).(*folder), "status", "status", true) })) {
		t.Fatal("the rename hangs")
	}
	if err != nil || tree.named("status").isUnlinked() {
		t.Error("the file has lost its name:", err)
	}
}

func TestAServerThatNeitherEncodesKeysNorGivesETags(t *testing.T) {
	tree := treeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if w.Header().Set(protocol.VersionHeader, "mayfly-1"); r.Method == http.MethodGet {
			_, _ = io.WriteString(w, "<ListBucketResult><Contents><Key>CD4+T.fq</Key></Contents><Contents><Key>top5%.tsv</Key></Contents></ListBucketResult>")
		}
	})
	entries, err := tree.node(1).(*folder).list(t.Context())
	if len(entries) != 4 || entries[2].name != "CD4+T.fq" || entries[3].name != "top5%.tsv" {
		t.Errorf("the folder has %v (%v)", entries, err)
	}
	if f, err := tree.lookupFile(t.Context(), "CD4+T.fq"); f == nil {
		t.Error("the file is not found:", err)
	}
}

// Such a gateway would take a new file, and refuse every change of it at the close.
func TestNothingIsOpenedForWritingThroughAnOlderGateway(t *testing.T) {
	tree := treeAt(t, func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get(protocol.KeepHeader) != "" {
			w.WriteHeader(http.StatusNotImplemented)
			fmt.Fprint(w, "<Error><Code>NotImplemented</Code></Error>")
		}
	})
	if _, err := tree.create(t.Context(), "out", 0o644); !errors.Is(err, syscall.EOPNOTSUPP) {
		t.Error(err)
	}
}

// The gateway dies after it has been let through, and before it has sent anything.
func TestALinkedCreationOutlastsItsGateway(t *testing.T) {
	var died atomic.Bool
	tree := treeAt(t, func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.Method == http.MethodHead:
			w.WriteHeader(http.StatusNotFound)
		case !died.Swap(true):
			w.Header().Set(protocol.TriesHeader, protocol.UnnamedTry)
			w.WriteHeader(http.StatusServiceUnavailable)
		default:
			w.Header().Set("ETag", `"1"`)
		}
	})
	var failure error
	synctest.Test(t, func(t *testing.T) { _, failure = tree.symlink(t.Context(), "new", "target") })
	if failure != nil && !errors.Is(failure, syscall.EIO) {
		t.Fatal(failure)
	}
	knownissue.Expect(t, "bugs/linked-creation-is-not-repeated.md", failure)
}

func TestALinkedRenameWithoutAnIdKeepsItsVersion(t *testing.T) {
	var renamed atomic.Pointer[http.Header]
	tree := treeAt(t, func(w http.ResponseWriter, r *http.Request) {
		switch copied := renamed.Load(); {
		case r.Method == http.MethodHead && copied != nil:
			for _, name := range []string{"mode", "mtime", protocol.WriteName} {
				w.Header().Set("X-Amz-Meta-"+name, copied.Get("X-Amz-Meta-"+name))
			}
			w.Header().Set("ETag", `"whole"`)
			w.Header().Set(protocol.VersionHeader, "mayfly-2")
		case r.Header.Get("X-Amz-Meta-"+protocol.WriteName) == "":
			w.WriteHeader(http.StatusNotImplemented)
			fmt.Fprint(w, "<Error><Code>NotImplemented</Code></Error>")
		default:
			renamed.Store(new(r.Header.Clone()))
			fmt.Fprint(w, "<RenameObjectResult/>")
		}
	})
	inParts := remote.Version{ID: "mayfly-1", ETag: `"parts-2"`, Attributes: remote.Attributes{Mode: syscall.S_IFREG | 0o644, Modified: time.Unix(1, 0)}}
	moved, err := tree.bucket.Rename(t.Context(), "log", "rotated", inParts, false)
	if err != nil {
		t.Fatal(err)
	}
	var failure error
	if moved.ID != "mayfly-2" {
		failure = errors.New("the mount takes its own copy for another's")
	}
	knownissue.Expect(t, "bugs/linked-rename-loses-its-version.md", failure)
}

// Another machine has removed the folder, which looked empty, and has written a file of its name.
func TestNothingIsMadeInAFolderThatAFileHides(t *testing.T) {
	tree := treeAt(t, func(w http.ResponseWriter, r *http.Request) {
		switch w.Header().Set("ETag", `"1"`); {
		case r.URL.Query().Get("prefix") == "out":
			fmt.Fprint(w, "<ListBucketResult><Contents><Key>out</Key></Contents></ListBucketResult>")
		case r.Method == http.MethodGet:
			fmt.Fprint(w, "<ListBucketResult/>")
		}
	})
	var failure error
	if _, err := tree.symlink(t.Context(), "out/result", "target"); err == nil {
		failure = errors.New("out/result is made, although out is a file")
	}
	knownissue.Expect(t, "bugs/file-hides-a-later-close.md", failure)
}

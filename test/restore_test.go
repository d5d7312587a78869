package test

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/identity/lineage"
	"mayfly/internal/metadata/recovery/salvage"
	"mayfly/lab/cluster/harness"
	"mayfly/lab/cluster/labapi"
	"mayfly/lab/cluster/labtest"
)

// notedStore has two keys, and members that have noted both. All its nodes have been killed.
type notedStore struct {
	t       *testing.T
	c       *harness.Cluster
	e       endpoint
	dir     string
	notes   []string // the members' files
	earlier []string // the bucket's keys before the second write
}

func newNotedStore(t *testing.T) notedStore {
	t.Parallel()
	s := notedStore{t: t, dir: t.TempDir()}
	s.c = labtest.StartIn(t, s.dir, "--max-instances=0")
	s.e = gateway(s.c, 0)
	s.e.makeBucket(t)
	for i := range 3 {
		args := strayLike(t, s.c, fmt.Sprint("catalog-", i)).args
		s.notes = append(s.notes, filepath.Join(flagValue(args, "--dir"), "history"))
	}
	must(t, s.e.put(t.Context(), "earlier", []byte("earlier")))
	s.awaitNotes()
	s.earlier = storedKeys(t, s.c, s.c.Backing.Bucket, "")
	must(t, s.e.put(t.Context(), "later", []byte("later")))
	s.awaitNotes()
	s.killAll()
	return s
}

func flagValue(args []string, name string) string {
	for i, arg := range args {
		if value, joined := strings.CutPrefix(arg, name+"="); joined {
			return value
		} else if arg == name {
			return args[i+1]
		}
	}
	return ""
}

func (s notedStore) lastEntry() (last uint64) {
	for _, key := range storedKeys(s.t, s.c, s.c.Backing.Bucket, history.LogPrefix) {
		number, _ := history.NumberIn(key, history.LogPrefix)
		last = max(last, number)
	}
	return last
}

// awaitNotes lists the log at each try, since a gateway that has refused a request may add an entry of its own.
func (s notedStore) awaitNotes() {
	labtest.Eventually(s.t, patience, func() error {
		want := s.lastEntry()
		for _, file := range s.notes {
			if got := notedEntry(file); got != want {
				return fmt.Errorf("%s has entry %d, and the log ends at %d", file, got, want)
			}
		}
		return nil
	})
}

func (s notedStore) awaitText(file, want string) {
	s.t.Helper()
	labtest.Eventually(s.t, patience, func() error {
		text, err := os.ReadFile(file)
		if err == nil && !strings.Contains(string(text), want) {
			err = fmt.Errorf("%s lacks %s", file, want)
		}
		return err
	})
}

func (s notedStore) killAll() {
	inject(s.t, s.c, labapi.Fault{Role: labapi.RoleGateway, Action: labapi.Kill, Count: labapi.All})
	inject(s.t, s.c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Count: labapi.All})
}

// putBack leaves the bucket only these keys, and returns a function that undoes that.
func (s notedStore) putBack(kept []string) (undo func()) {
	taken := map[string][]byte{}
	surplus := func() []string {
		return slices.DeleteFunc(storedKeys(s.t, s.c, s.c.Backing.Bucket, ""), func(key string) bool { return slices.Contains(kept, key) })
	}
	for keys := surplus(); len(keys) > 0; keys = surplus() { // a killed node's last request may land after a listing
		for _, key := range keys {
			object, err := backing(s.c).GetObject(s.t.Context(), &s3.GetObjectInput{Bucket: &s.c.Backing.Bucket, Key: &key})
			must(s.t, err)
			taken[key], err = io.ReadAll(object.Body)
			must(s.t, errors.Join(err, object.Body.Close()))
			lose(s.t, s.c, key)
		}
	}
	return func() {
		for key, data := range taken {
			plant(s.t, s.c, s.c.Backing.Bucket, key, data)
		}
	}
}

func (s notedStore) expectRefusals() {
	s.t.Helper()
	for _, err := range []error{s.e.holds(s.t.Context(), "later", nil), s.e.put(s.t.Context(), "new", nil)} {
		if httpStatus(err) != http.StatusServiceUnavailable {
			s.t.Errorf("a bucket that lacks an acknowledged write gives %v", err)
		}
	}
}

func (s notedStore) awaitObjection() {
	s.t.Helper()
	labtest.Eventually(s.t, patience, func() error {
		_, reason := fetch(strings.TrimSuffix(s.c.Metrics[0], "metrics") + "readyz")
		if !strings.Contains(reason, "has seen entry") || !strings.Contains(reason, "mayfly restore") {
			return errors.New(reason)
		}
		return nil
	})
}

func restoreOnPurpose(t *testing.T, c *harness.Cluster) {
	t.Helper()
	command := exec.CommandContext(t.Context(), filepath.Join(labtest.Bin(t), "mayfly"), "restore", "--accept-loss",
		"--backing-endpoint", c.Backing.Endpoint, "--backing-bucket", c.Backing.Bucket)
	command.Env = append(os.Environ(), "AWS_ACCESS_KEY_ID="+c.Backing.AccessKey, "AWS_SECRET_ACCESS_KEY="+c.Backing.SecretKey)
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("restore: %v: %s", err, output)
	}
}

func TestOneMembersNoteStopsARebuildFromABucketThatWasPutBack(t *testing.T) {
	s := newNotedStore(t)
	must(t, os.Remove(s.notes[0]))
	must(t, os.Truncate(s.notes[1], 40))
	undo := s.putBack(s.earlier)
	must(t, s.c.API.Heal(t.Context()))
	s.awaitObjection()
	s.expectRefusals()
	undo()
	s.e.eventuallyHolds(t, "later", []byte("later"))
	expectNoCrashes(t, s.c)
}

func TestMembersOpenNoNewStoreInABucketThatWasEmptied(t *testing.T) {
	s := newNotedStore(t)
	must(t, os.Remove(s.notes[0]))
	undo := s.putBack(nil)
	must(t, s.c.API.Heal(t.Context()))
	s.awaitText(filepath.Join(s.dir, "logs", "catalog-0.log"), "mayfly restore")
	s.expectRefusals()
	if keys := storedKeys(t, s.c, s.c.Backing.Bucket, "epochs/"); len(keys) > 0 {
		t.Errorf("the members have written %v", keys)
	}
	s.killAll()
	undo()
	must(t, s.c.API.Heal(t.Context()))
	s.e.eventuallyHolds(t, "later", []byte("later"))
}

// Salvage is the other way to give the notes up. Either must also void a note that comes back on an old disk.
func TestABucketThatWasPutBackOnPurposeIsServed(t *testing.T) {
	for name, accept := range map[string]func(notedStore){
		"restore": func(s notedStore) { restoreOnPurpose(s.t, s.c) },
		"salvage": func(s notedStore) { must(s.t, direct(s.t, s.c, s.c.Etcd, new(any), "salvage", "--accept-loss")) },
	} {
		t.Run(name, func(t *testing.T) {
			s := newNotedStore(t)
			old, err := os.ReadFile(s.notes[0])
			must(t, err)
			s.putBack(s.earlier)
			must(t, s.c.API.Heal(t.Context()))
			s.awaitObjection()
			accept(s)
			s.e.eventuallyHolds(t, "earlier", []byte("earlier"))
			expectGone(t, s.e, "later")

			s.killAll()
			must(t, os.WriteFile(s.notes[0], old, 0o600))
			must(t, s.c.API.Heal(t.Context()))
			s.e.eventuallyHolds(t, "earlier", []byte("earlier"))
			must(t, s.e.put(t.Context(), "new", nil))
			s.awaitNotes()
			expectNoCrashes(t, s.c)
		})
	}
}

func TestAMemberThatComesTooLateKeepsItsNoteAndExits(t *testing.T) {
	s := newNotedStore(t)
	note, err := os.ReadFile(s.notes[2])
	must(t, err)
	for _, file := range s.notes {
		must(t, os.Remove(file))
	}
	s.putBack(s.earlier)
	must(t, s.c.API.Heal(t.Context()))
	s.e.eventuallyHolds(t, "earlier", []byte("earlier"))

	member := strayLike(t, s.c, "catalog-2")
	inject(t, s.c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Names: []string{"catalog-2"}})
	must(t, os.WriteFile(s.notes[2], note, 0o600))
	member.expectExit(t, nil, "has seen store", "mayfly restore")
	s.awaitText(s.notes[2], string(note))
}

func TestMembersThatAreKilledRightAfterAWriteRememberIt(t *testing.T) {
	s := newNotedStore(t)
	must(t, s.c.API.Heal(t.Context()))
	s.e.eventuallyHolds(t, "later", []byte("later"))
	for i := range 20 { // a note that follows by the clock would now and then be up to date after one
		want := s.lastEntry() + 1
		must(t, s.e.put(t.Context(), fmt.Sprint(i), nil))
		if !slices.ContainsFunc(s.notes, func(file string) bool { return notedEntry(file+".latest") >= want }) {
			t.Fatalf("entry %d was acknowledged before any member had noted it", want)
		}
	}
	before := storedKeys(t, s.c, s.c.Backing.Bucket, "")
	must(t, s.e.put(t.Context(), "last", nil))
	s.killAll()
	s.putBack(before)
	must(t, s.c.API.Heal(t.Context()))
	s.awaitObjection()
	s.expectRefusals()
}

func TestNoWriteIsAcknowledgedBeforeMostMembersHaveSyncedTheirNotes(t *testing.T) {
	s := newNotedStore(t)
	must(t, s.c.API.Heal(t.Context()))
	s.e.eventuallyHolds(t, "later", []byte("later"))
	must(t, s.e.put(t.Context(), "first", nil))
	s.awaitNotes()
	for i := range 20 {
		want := s.lastEntry() + 1
		must(t, s.e.put(t.Context(), fmt.Sprint(i), nil))
		if synced := slices.DeleteFunc(slices.Clone(s.notes), func(file string) bool { return syncedEntry(file) < want }); len(synced) < 2 {
			t.Fatalf("entry %d was acknowledged when only %q had it", want, synced)
		}
	}
}

// syncedEntry returns the last entry in the slots that a member writes only to sync them. Those are all but the first.
func syncedEntry(file string) (number uint64) {
	text, _ := os.ReadFile(file + ".latest")
	for at := 64 << 10; at < len(text); at += 64 << 10 {
		var note lineage.Note
		_ = json.NewDecoder(bytes.NewReader(text[at:])).Decode(&note)
		number = max(number, note.Number)
	}
	return number
}

// notedEntry returns 0 unless the file holds a note.
func notedEntry(file string) uint64 {
	var note lineage.Note
	text, _ := os.ReadFile(file)
	_ = json.NewDecoder(bytes.NewReader(text)).Decode(&note)
	return note.Number
}

func TestTheRestoreOfOneFailoverAdmitsNoSecond(t *testing.T) {
	s := newNotedStore(t)
	serveAfterRestore := func(use func() error) {
		restoreOnPurpose(t, s.c)
		must(t, s.c.API.Heal(t.Context()))
		labtest.Eventually(t, patience, use)
		s.awaitNotes()
		s.killAll()
	}
	original := s.putBack(nil)
	serveAfterRestore(func() error {
		_, err := s.e.CreateBucket(t.Context(), &s3.CreateBucketInput{Bucket: new(bucket)})
		return err
	})
	other := s.putBack(nil)
	original()
	serveAfterRestore(func() error { return s.e.put(t.Context(), "back", nil) })
	s.putBack(nil)
	other()
	must(t, s.c.API.Heal(t.Context()))
	s.awaitText(filepath.Join(s.dir, "logs", "catalog-0.log"), "mayfly restore")
	s.expectRefusals()
}

func TestMembersRefuseACopyThatHasGoneItsOwnWayBeyondACheckpoint(t *testing.T) {
	s := newNotedStore(t)
	note, err := os.ReadFile(s.notes[0])
	must(t, err)
	for _, file := range s.notes {
		must(t, os.Remove(file))
	}
	s.putBack(s.earlier)
	must(t, s.c.API.Heal(t.Context()))
	s.e.eventuallyHolds(t, "earlier", []byte("earlier"))
	for range 5 {
		must(t, s.e.put(t.Context(), "drill", nil))
	}
	lose(t, s.c, history.Numbered(history.CopyPrefix, s.lastEntry()))
	labtest.Eventually(t, patience, func() error { return direct(t, s.c, s.c.Etcd, new(any), "fsck", "--repair") })
	if len(storedKeys(t, s.c, s.c.Backing.Bucket, history.ManifestPrefix)) == 0 {
		t.Fatal("the repair has written no checkpoint")
	}
	s.killAll()
	for _, file := range s.notes {
		must(t, os.RemoveAll(file+".latest"))
		must(t, os.WriteFile(file, note, 0o600))
	}
	must(t, s.c.API.Heal(t.Context()))
	s.awaitObjection()
	s.expectRefusals()
}

func TestAKeyInDoubtIsRefusedUntilItsOwnerPicks(t *testing.T) {
	t.Parallel()
	ctx, c := t.Context(), labtest.Start(t, "--max-instances=0")
	e := gateway(c, 0)
	e.makeBucket(t)
	first, second := randomBytes(mb), randomBytes(mb)
	must(t, e.put(ctx, "sure", first))
	must(t, e.put(ctx, "k", first))
	e.makeBucket(t) // any entry settles the writes before it
	kept := len(storedKeys(t, c, c.Backing.Bucket, "log/"))
	_, err := e.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("backup"), CopySource: new(bucket + "/k")})
	must(t, err)
	e.makeBucket(t)
	ofTheCopy := storedKeys(t, c, c.Backing.Bucket, "log/")[kept:]
	must(t, e.put(ctx, "k", second))
	must(t, e.put(ctx, "unwanted", nil))
	inject(t, c, labapi.Fault{Role: labapi.RoleCatalog, Action: labapi.Kill, Count: labapi.All})
	for _, lost := range ofTheCopy {
		lose(t, c, lost, strings.Replace(lost, "log/", "log-copies/", 1))
	}
	must(t, c.API.Heal(ctx))
	var report salvage.Salvaged
	labtest.Eventually(t, patience, func() error { return direct(t, c, c.Etcd, &report, "salvage", "--accept-loss") })
	if got := fmt.Sprint(report.Doubts); got != "[{pipeline k [.salvaged/k/1 .salvaged/k/2]} {pipeline unwanted [.salvaged/unwanted/1]}]" {
		t.Fatalf("the doubts are %s", got)
	}
	e.eventuallyHolds(t, "sure", first)
	must(t, e.holds(ctx, ".salvaged/k/1", first))

	_, copying := e.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("copy"), CopySource: new(bucket + "/k")})
	_, creating := e.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("k"), IfNoneMatch: new("*")})
	_, deleting := e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("k"), IfMatch: new(`"in-doubt"`)})
	_, tagging := e.PutObjectTagging(ctx, &s3.PutObjectTaggingInput{Bucket: new(bucket), Key: new("k"), Tagging: &types.Tagging{TagSet: []types.Tag{}}})
	for i, err := range []error{e.holds(ctx, "k", nil), copying, creating, deleting, tagging} {
		if httpStatus(err) != http.StatusForbidden || !strings.Contains(err.Error(), ".salvaged/") {
			t.Errorf("request %d for a key in doubt gives %v", i, err)
		}
	}
	if _, err := e.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: new("k")}); httpStatus(err) != http.StatusForbidden {
		t.Errorf("a HEAD gives %v", err)
	}

	_, err = e.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("k"), CopySource: new(bucket + "/.salvaged/k/2")})
	must(t, err)
	for _, key := range []string{".salvaged/k/1", ".salvaged/k/2", "unwanted"} {
		_, err := e.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
		must(t, err)
		expectGone(t, e, key)
	}
	must(t, e.holds(ctx, "k", second))
	must(t, direct(t, c, c.Etcd, new(fsckFindings), "fsck"))
	expectNoCrashes(t, c)
}

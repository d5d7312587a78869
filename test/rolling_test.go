package test

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"

	"mayfly/internal/metadata/catalog"
	"mayfly/lab/cluster/labtest"
)

// buildLater builds a program of this format and the next level, to whose judge a PUT means something else: it gives the
// object metadata that names the store's level. It raises that level only at a PUT of the key "raise".
func buildLater(t *testing.T) (program string) {
	dir := t.TempDir()
	replaced := map[string]string{}
	for i, edit := range []struct{ file, old, new string }{
		{"catalog/level.go", "const Level = ", "const Level = 1 + "},
		{"catalog/judge.go", "max(s.head.Level, j.level)", "max(s.head.Level, min(j.level, Level-1))"},
		{"catalog/ops_object.go", "func (o Put) apply(s *state) error {", `func (o Put) apply(s *state) error {
			o.Version.Metadata = map[string]string{"level": string(rune('0' + s.head.Level))}
			if o.Version.Key == "raise" { s.head.Level = Level }`},
	} {
		file, err := filepath.Abs("../internal/metadata/" + edit.file)
		must(t, err)
		source, err := os.ReadFile(file)
		if err != nil || strings.Count(string(source), edit.old) != 1 {
			t.Fatalf("%s does not hold %q exactly once: %v", file, edit.old, err)
		}
		replaced[file] = filepath.Join(dir, fmt.Sprint(i, ".go"))
		must(t, os.WriteFile(replaced[file], []byte(strings.Replace(string(source), edit.old, edit.new, 1)), 0o600))
	}
	overlay, err := json.Marshal(map[string]any{"Replace": replaced})
	must(t, err)
	must(t, os.WriteFile(filepath.Join(dir, "overlay.json"), overlay, 0o600))
	program = filepath.Join(dir, "later")
	build := exec.Command("go", "build", "-overlay", filepath.Join(dir, "overlay.json"), "-ldflags=-s -w", "-o", program, "../cmd/mayfly")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("%v: %s", err, output)
	}
	return program
}

// verdicts holds, for each key, the metadata that it was first seen with: "" if this build judged its PUT.
type verdicts struct {
	mu     sync.Mutex
	byKey  map[string]string
	counts map[string]int
}

func levelOf(ctx context.Context, e endpoint, key string) (string, error) {
	head, err := e.HeadObject(ctx, &s3.HeadObjectInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return "", err
	}
	return head.Metadata["level"], nil
}

func (v *verdicts) gather(ctx context.Context, e endpoint, prefix string) {
	for n := 0; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		n++
		key := fmt.Sprint(prefix, n)
		if e.put(ctx, key, nil) != nil {
			continue
		}
		if level, err := levelOf(ctx, e, key); err == nil {
			v.mu.Lock()
			v.byKey[key] = level
			v.counts[level]++
			v.mu.Unlock()
		}
	}
}

func (v *verdicts) count(level string) int {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.counts[level]
}

func (v *verdicts) awaitMore(t *testing.T, level string) {
	t.Helper()
	want := v.count(level) + 10
	labtest.Eventually(t, patience, func() error {
		if v.count(level) < want {
			return fmt.Errorf("too few PUTs are judged with the level %q", level)
		}
		return nil
	})
}

func (u *upgrade) awaitVotes(members ...int) {
	for _, i := range members {
		labtest.Eventually(u.t, patience, func() error {
			if _, status := fetch(u.url(2380+i) + "/status"); !strings.Contains(status, `"led":true`) {
				return fmt.Errorf("the member says %q", status)
			}
			return nil
		})
	}
}

// rollMembers replaces one member after another, each once the last votes again. So there is no rebuild.
func (u *upgrade) rollMembers(program string) {
	before := u.epochKeys()
	for i := range 3 {
		u.member(i, program)
		u.awaitVotes(i)
	}
	if after := u.epochKeys(); len(after) != len(before) {
		u.t.Errorf("the catalog has been rebuilt: %v", after)
	}
}

func awaitLevel(t *testing.T, e endpoint, want int) {
	t.Helper()
	labtest.Eventually(t, patience, func() error {
		if err := e.put(t.Context(), "last", nil); err != nil {
			return err
		}
		if level, err := levelOf(t.Context(), e, "last"); level != fmt.Sprint(want) {
			return fmt.Errorf("the level is %q, want %d: %v", level, want, err)
		}
		return nil
	})
}

func TestTwoBuildsThatJudgeDifferentlyShareAStoreUnderLoad(t *testing.T) {
	t.Parallel()
	later := buildLater(t)
	u := &upgrade{site: newSite(t), running: map[int]func(){}}
	u.startBucket("mayfly")
	u.startAll("mayfly")
	u.client(9000).makeBucket(t)
	ways := []endpoint{u.client(9000), u.client(9001)}
	seen := &verdicts{byKey: map[string]string{}, counts: map[string]int{}}

	u.expectNoLoss(ways, func() {
		var writers sync.WaitGroup
		defer writers.Wait()
		ctx, stop := context.WithCancel(t.Context())
		defer stop()
		for i, e := range ways {
			writers.Go(func() { seen.gather(ctx, e, fmt.Sprint("judged/", i, "/")) })
		}
		seen.awaitMore(t, "")
		u.gateway(0, later)
		u.rollMembers(later)
		seen.awaitMore(t, fmt.Sprint(catalog.Level))

		// The upgrade is taken back, and this build replays what the later one has judged.
		u.stop(2380, 2381, 2382)
		for i := range 3 {
			u.member(i, "mayfly")
		}
		seen.awaitMore(t, "")
	})
	for key, want := range seen.byKey {
		if got, err := levelOf(t.Context(), ways[1], key); err != nil || got != want {
			t.Errorf("%s was judged with the level %q, and now has %q: %v", key, want, got, err)
		}
	}

	u.rollMembers(later)
	awaitLevel(t, ways[0], catalog.Level)
	must(t, ways[0].put(t.Context(), "raise", nil))
	awaitLevel(t, ways[0], catalog.Level+1)
	u.stop(2380)
	u.expectLaterVersionNeeded("mayfly", memberArguments(0))
	if _, err := levelOf(t.Context(), ways[1], "last"); httpStatus(err) != 503 {
		t.Errorf("a gateway of the lower level gives %v", err)
	}
	ways[0].eventuallyHolds(t, "last", nil)
}

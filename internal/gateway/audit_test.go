package gateway

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"mayfly/internal/base/bytesize"
	"mayfly/internal/s3api"
)

func openTrail(path string, limit bytesize.Size) (*auditTrail, error) {
	g := &gateway{registry: prometheus.NewRegistry(), logger: slog.New(slog.DiscardHandler)}
	g.config.Operators = OperatorFlags{AccessLog: path, AccessLogLimit: limit}
	return g.openAuditTrail()
}

func TestTheAccessLogIsRotatedWithinItsLimit(t *testing.T) {
	const limit = 20 << 20
	dir := t.TempDir()
	a, err := openTrail(filepath.Join(dir, "access.jsonl"), limit)
	if err != nil {
		t.Fatal(err)
	}
	defer a.file.Close()
	for i := range 3 * limit >> 20 {
		if _, err := a.file.Write(bytes.Repeat([]byte{byte(i)}, 1<<20)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Millisecond) // rotated files are named by the millisecond
	}
	var kept []byte
	for began := time.Now(); kept == nil || len(kept) > limit; time.Sleep(10 * time.Millisecond) { // old files go in the background
		if time.Since(began) > 10*time.Second {
			t.Fatalf("%d bytes are kept", len(kept))
		}
		kept = []byte{}
		files, _ := os.ReadDir(dir) // in the order of their age
		for _, file := range files {
			text, _ := os.ReadFile(filepath.Join(dir, file.Name()))
			kept = append(kept, text...)
			if info, err := file.Info(); err == nil && info.Mode().Perm() != 0o600 {
				t.Fatalf("%s has the mode %v", file.Name(), info.Mode())
			}
		}
	}
	if len(kept) < limit/2 || kept[len(kept)-1] != 3*limit>>20-1 || int(kept[0]) != (3*limit-len(kept))>>20 {
		t.Errorf("the %d bytes that are kept are not the latest", len(kept))
	}
}

// Rotation renames whatever is at the path, even a folder or /dev/stdout.
func TestTheAccessLogMustBeAFile(t *testing.T) {
	folder := filepath.Join(t.TempDir(), "logs")
	if err := os.Mkdir(folder, 0o700); err != nil {
		t.Fatal(err)
	}
	_, err := openTrail(folder, 10e9)
	if info, _ := os.Stat(folder); err == nil || !info.IsDir() {
		t.Errorf("got %v, and the path now has the mode %v", err, info.Mode())
	}
}

func TestAGatewayOutlivesTheReaderOfItsAccessLog(t *testing.T) {
	if os.Getenv("LOG_TO_A_BROKEN_PIPE") != "" {
		a, _ := openTrail("-", 10e9)
		a.record(s3api.Served{})
		ended, end := context.WithCancel(t.Context())
		end()
		_ = a.run(ended)
		os.Exit(0)
	}
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	reader.Close()
	defer writer.Close()
	process := exec.Command(os.Args[0], "-test.run="+t.Name())
	process.Env = []string{"LOG_TO_A_BROKEN_PIPE=1"}
	process.Stdout = writer
	if err := process.Run(); err != nil {
		t.Error(err)
	}
}

func TestNeitherATornLineNorALargeBatchCostsTheLogAnotherLine(t *testing.T) {
	path := filepath.Join(t.TempDir(), "access.jsonl")
	writing := os.WriteFile(path, []byte(`{"torn`), 0o600)
	file, err := openLogFile(path, 2*smallestLogMiB)
	if err != nil || writing != nil {
		t.Fatal(err, writing)
	}
	defer file.Close()
	const count = 9000 // which is more than a file holds
	line := strings.Repeat("x", 999) + "\n"
	if _, err := (inPieces{file}).Write([]byte(strings.Repeat(line, count))); err != nil {
		t.Fatal(err)
	}
	var whole int
	paths, _ := filepath.Glob(filepath.Join(filepath.Dir(path), "*"))
	for _, path := range paths {
		text, _ := os.ReadFile(path)
		for got := range strings.Lines(string(text)) {
			if got == line {
				whole++
			}
		}
	}
	if whole != count {
		t.Errorf("%d of %d lines are whole", whole, count)
	}
}

func TestTheAccessLogTakesOverNoOtherFile(t *testing.T) {
	for text, isALog := range map[string]bool{
		"": true, "\x00\x00": true, "torn\n" + `{"time":"2027`: true, `{"name": "users"}`: false, "notes\n": false,
	} {
		path := filepath.Join(t.TempDir(), "file")
		writing := os.WriteFile(path, []byte(text), 0o600)
		file, err := openLogFile(path, 2*smallestLogMiB)
		if (err == nil) != isALog || writing != nil {
			t.Errorf("with %q: %v, %v", text, err, writing)
		}
		if err == nil {
			file.Close()
		}
	}
}

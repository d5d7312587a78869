package fakelambda

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"net"
	"net/http"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/alecthomas/kong"
	"github.com/aws/aws-sdk-go-v2/aws"
	awshttp "github.com/aws/aws-sdk-go-v2/aws/transport/http"
	"github.com/aws/aws-sdk-go-v2/service/lambda"
	"github.com/aws/aws-sdk-go-v2/service/lambda/types"

	"mayfly/lab/fakelambda/ledger"
)

const probeVariable = "MAYFLY_TEST_PROBE"

// TestMain builds the probe. Started again by a test, this program is the scheduler, so the
// tests see it only from outside.
func TestMain(m *testing.M) {
	if os.Getenv(probeVariable) != "" {
		var command Command
		kong.Parse(&command)
		ctx, stop := signal.NotifyContext(context.Background(), syscall.SIGTERM)
		defer stop()
		if err := command.Run(ctx); err != nil {
			log.Fatal(err)
		}
		return
	}
	dir, err := os.MkdirTemp("", "probe")
	if err != nil {
		log.Fatal(err)
	}
	defer os.RemoveAll(dir)
	build := exec.Command("go", "build", "-o", dir, "./testdata/probe")
	build.Env = append(os.Environ(), "CGO_ENABLED=0")
	if output, err := build.CombinedOutput(); err != nil {
		log.Fatalf("%v: %s", err, output)
	}
	os.Setenv(probeVariable, filepath.Join(dir, "probe"))
	m.Run()
}

// order and report are the probe's payload and reply.
type order struct {
	Do, Address string
	N           int
}

type report struct {
	PID, N                  int
	Text                    string
	ErrorType, ErrorMessage string
}

// standIn is a running scheduler.
type standIn struct {
	*ledger.Ledger
	t       testing.TB
	process *exec.Cmd
	lambda  *lambda.Client
	control Client
}

// start runs a scheduler in the brief profile with no random faults, unless flags say otherwise.
func start(t testing.TB, flags ...string) *standIn {
	book, err := ledger.New()
	must(t, err)
	return startOn(t, book, flags...)
}

func startOn(t testing.TB, book *ledger.Ledger, flags ...string) *standIn {
	process := exec.Command(os.Args[0], append([]string{"--listen=127.0.0.1:0", "--control-listen=127.0.0.1:0",
		"--program", os.Getenv(probeVariable), "--ledger", book.Path(),
		"--profile=brief", "--seed=1", "--kill-rate=0", "--duplicate-rate=0"}, flags...)...)
	process.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	stderr, err := process.StderrPipe()
	must(t, err)
	must(t, process.Start())
	t.Cleanup(func() {
		if process.ProcessState == nil {
			process.Process.Signal(syscall.SIGTERM)
			must(t, process.Wait()) // a data race shows here
		}
	})
	lines := bufio.NewReader(stderr)
	greeting, _ := lines.ReadString('\n')
	addresses := regexp.MustCompile(`lambda=(\S+) control=(\S+)`).FindStringSubmatch(greeting)
	if addresses == nil {
		t.Fatalf("the scheduler said %q", greeting)
	}
	go io.Copy(os.Stderr, lines)
	client := lambda.New(lambda.Options{
		BaseEndpoint: aws.String("http://" + addresses[1]), Region: "us-east-1", Retryer: aws.NopRetryer{},
		HTTPClient: awshttp.NewBuildableClient().WithTransportOptions(func(transport *http.Transport) {
			transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.MaxConnsPerHost = 0, 1000, 0
		}),
	})
	return &standIn{book, t, process, client, Client{"http://" + addresses[2]}}
}

func (s *standIn) try(ctx context.Context, function string, o order) (r report, err error) {
	payload, _ := json.Marshal(o)
	output, err := s.lambda.Invoke(ctx, &lambda.InvokeInput{FunctionName: &function, Payload: payload})
	if err != nil {
		return r, err
	}
	if err := json.Unmarshal(output.Payload, &r); err != nil {
		return r, err
	}
	if (output.FunctionError != nil) != (r.ErrorType != "") {
		return r, fmt.Errorf("function error %v with payload %s", output.FunctionError, output.Payload)
	}
	return r, nil
}

func (s *standIn) invoke(function string, o order) report {
	s.t.Helper()
	r, err := s.try(s.t.Context(), function, o)
	must(s.t, err)
	return r
}

// begin starts an invocation and returns once it is running.
func (s *standIn) begin(ctx context.Context, function string, o order) <-chan report {
	before, done := s.Stats().Running, make(chan report, 1)
	go func() {
		r, _ := s.try(ctx, function, o)
		done <- r
	}()
	eventually(s.t, "the invocation runs", func() bool { return s.Stats().Running > before })
	return done
}

func (s *standIn) names() (names []string) {
	for _, in := range s.Instances() {
		names = append(names, in.Name)
	}
	return names
}

// inject and undo act on every instance.
func (s *standIn) inject(action string) {
	must(s.t, s.control.Inject(s.t.Context(), action, s.names()))
}
func (s *standIn) undo(action string) { must(s.t, s.control.Undo(s.t.Context(), action, s.names())) }

func throttleReason(err error) types.ThrottleReason {
	if throttle, ok := errors.AsType[*types.TooManyRequestsException](err); ok {
		return throttle.Reason
	}
	return ""
}

// state is the kernel's letter for a process: T is stopped, and X is gone or a zombie.
func state(pid int) byte {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	if _, rest, found := strings.Cut(string(stat), ") "); found && rest[0] != 'Z' {
		return rest[0]
	}
	return 'X'
}

// listen returns an address for the probe to dial, and a way to accept its connections.
func listen(t testing.TB) (string, func() net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener.Addr().String(), func() net.Conn {
		conn, err := listener.Accept()
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		return conn
	}
}

// drain reads for a while, and reports how much came and whether the peer closed.
func drain(conn net.Conn, wait time.Duration) (n int64, closed bool) {
	conn.SetReadDeadline(time.Now().Add(wait))
	n, err := io.Copy(io.Discard, conn)
	return n, !errors.Is(err, os.ErrDeadlineExceeded)
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for start := time.Now(); !holds(); time.Sleep(time.Millisecond) {
		if time.Since(start) > 20*time.Second {
			t.Fatalf("still waiting until %s", what)
		}
	}
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func equal[T comparable](t testing.TB, what string, got, want T) {
	t.Helper()
	if got != want {
		t.Errorf("%s: got %v, want %v", what, got, want)
	}
}

func within[T ~int | ~int64 | ~float64](t testing.TB, what string, got, least, most T) {
	t.Helper()
	if got < least || got > most {
		t.Errorf("%s: got %v, want %v to %v", what, got, least, most)
	}
}

// Command apart runs each test of a package in a process of its own: go test -exec 'go run mayfly/test/apart 16'.
// The number says how many tests run at once, over all the packages of that go test.
//
// Under the race detector, the tests of one process hold each other up for seconds, which a test on the real clock takes
// for a fault. Apart they do not, and those that cannot share a process run side by side too. See journal/test-suite.md.
package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// coresEach is the most that one test uses, and so the number of its subtests that run at once.
const coresEach = 4

var testName = regexp.MustCompile(`(?m)^(Test|Fuzz|Example)\w*$`)

// program is a package's test program, with the arguments that go test has for it.
type program struct {
	path string
	args []string
}

func (p program) run(args ...string) ([]byte, error) {
	command := exec.Command(p.path, slices.Concat(p.args, args)...)
	command.Env = append(os.Environ(),
		fmt.Sprint("GOMAXPROCS=", min(coresEach, runtime.NumCPU())),
		"GORACE=atexit_sleep_ms=0 "+os.Getenv("GORACE")) // or each process would end with a second's sleep
	return command.CombinedOutput()
}

// selection splits the pattern of -run into that for tests, and the rest, which is for their subtests.
func (p program) selection() (tests, subtests string) {
	tests = "."
	for _, arg := range p.args {
		if pattern, ok := strings.CutPrefix(arg, "-test.run="); ok {
			tests, _, _ = strings.Cut(pattern, "/")
			subtests = pattern[len(tests):]
		}
	}
	return tests, subtests
}

type outcome struct {
	output []byte
	err    error
}

// runEach prints each test's output whole, as it ends.
func (p program) runEach(places int, out io.Writer) error {
	tests, subtests := p.selection()
	listing, err := p.run("-test.list=" + tests)
	if err != nil {
		return fmt.Errorf("listing the tests: %w\n%s", err, listing)
	}
	names := testName.FindAllString(string(listing), -1)
	waiting := make(chan string, len(names))
	for _, name := range names {
		waiting <- name
	}
	close(waiting)

	outcomes := make(chan outcome)
	for number := range places {
		place, err := p.openPlace(number)
		if err != nil {
			return err
		}
		go func() {
			defer place.Close() // which passes it on to another package
			locked := syscall.Flock(int(place.Fd()), syscall.LOCK_EX)
			for name := range waiting {
				output, err := p.run("-test.run=^" + name + "$" + subtests)
				if err = errors.Join(locked, err); err != nil {
					err = fmt.Errorf("FAIL: %s: %w", name, err)
				}
				outcomes <- outcome{output, err}
			}
		}()
	}
	var failures []error
	for range names {
		o := <-outcomes
		_, err := out.Write(o.output)
		failures = append(failures, o.err, err)
	}
	return errors.Join(failures...)
}

// openPlace opens a file whose lock lets one test run. It is in the folder in which go test builds all its packages.
func (p program) openPlace(number int) (*os.File, error) {
	return os.Create(filepath.Join(filepath.Dir(p.path), "..", fmt.Sprint("place-", number)))
}

func run(args []string, out io.Writer) error {
	if len(args) < 2 {
		return errors.New("usage: go test -exec 'apart TESTS_AT_ONCE'")
	}
	places, err := strconv.Atoi(args[0])
	if err != nil || places < 1 {
		return fmt.Errorf("%q is no number of tests to run at once", args[0])
	}
	return program{args[1], args[2:]}.runEach(places, out)
}

func main() {
	if err := run(os.Args[1:], os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

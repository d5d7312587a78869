// Command skips runs go test with its arguments, and prints what that would. It also lists the tests that
// were skipped, and fails if one has a reason that is not known here, so that no test stops running unnoticed.
package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// excuses are the words by which a skip is known.
var excuses = []string{
	// The test shows a known issue.
	"expected failure (journal/",

	// It needs a flag, or another target of the Makefile runs it.
	"pass -catalog-objects=",
	"pass -few-cores=",
	"pass -keys=",
	"no -earlier programs were given",
	"runs without the race detector only",
	"needs the runtime of make simulate",

	// It depends on the machine, or on the checkout.
	"needs the project's history",
	"partition_test.go:", // these filters need root
	"and so root",
	"needs /dev/fuse",
	"this kernel ",
	"this processor has no AVX-512",
	"only on linux/amd64",
	"only Linux counts",
	"the gateways dial from one address here",
}

// event is a line of go test -json.
type event struct{ Action, Package, Test, Output string }

// report keeps what the running tests have said, until their outcomes are known.
type report struct {
	out       io.Writer
	said      []event
	unexcused int
}

func (r *report) add(e event) {
	switch e.Action {
	case "build-output":
		fmt.Fprint(r.out, e.Output)
	case "output":
		if !strings.HasPrefix(e.Output, "=== ") && e.Output != "PASS\n" {
			r.said = append(r.said, e)
		}
	case "pass", "fail", "skip":
		r.end(e)
	}
}

func (r *report) end(e event) {
	text := r.take(e)
	switch {
	case e.Test == "", e.Action == "fail", strings.Contains(text, "DATA RACE"): // that report goes to whichever test spoke last
		fmt.Fprint(r.out, text)
	case e.Action == "skip":
		verdict := "SKIP"
		if !slices.ContainsFunc(excuses, func(words string) bool { return strings.Contains(text, words) }) {
			verdict = "FAIL: no such skip is listed in test/skips:"
			r.unexcused++
		}
		fmt.Fprintln(r.out, verdict, e.Package, e.Test, lastWords(text))
	}
}

// take returns what a test has said. A package's end also takes what is left of tests that never ended, as after a panic.
func (r *report) take(end event) string {
	var text strings.Builder
	var others []event
	for _, e := range r.said {
		if e.Package == end.Package && (end.Test == "" || e.Test == end.Test) {
			text.WriteString(e.Output)
		} else {
			others = append(others, e)
		}
	}
	r.said = others
	return text.String()
}

// lastWords returns the line before go test's own, which gives a skip's reason.
func lastWords(text string) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	return strings.TrimSpace(lines[max(0, len(lines)-2)])
}

// follow reads go test's events to their end.
func follow(events io.Reader, out io.Writer) error {
	r, lines := report{out: out}, bufio.NewReader(events)
	for {
		line, err := lines.ReadBytes('\n')
		var e event
		if json.Unmarshal(line, &e) == nil {
			r.add(e)
		} else {
			fmt.Fprint(out, string(line))
		}
		if err != nil {
			break
		}
	}
	if r.unexcused > 0 {
		return fmt.Errorf("%d tests were skipped for reasons that are not listed", r.unexcused)
	}
	return nil
}

func run(args []string) error {
	test := exec.Command("go", append([]string{"test", "-json"}, args...)...)
	test.Stderr = os.Stderr
	events, err := test.StdoutPipe()
	if err != nil {
		return err
	}
	if err := test.Start(); err != nil {
		return err
	}
	skips := follow(events, os.Stdout)
	return errors.Join(skips, test.Wait())
}

func main() {
	if err := run(os.Args[1:]); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

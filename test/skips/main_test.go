package main

import (
	"encoding/json"
	"strings"
	"testing"
)

func TestWhatIsShownAndWhatFails(t *testing.T) {
	for name, c := range map[string]struct {
		said, outcome string
		shown, fails  bool
	}{
		"a pass":                  {"all is well", "pass", false, false},
		"a failure":               {"wrong bytes", "fail", true, false}, // go test's own status tells
		"a test that never ended": {"panic: timed out", "", true, false},
		"a listed skip":           {"this processor has no AVX-512", "skip", true, false},
		"another skip":            {"too slow today", "skip", true, true},
	} {
		var events, out strings.Builder
		for _, e := range []event{{"output", "p", "T", c.said + "\n"}, {"output", "p", "T", "--- END\n"}, {c.outcome, "p", "T", ""}, {"pass", "p", "", ""}} {
			_ = json.NewEncoder(&events).Encode(e) // a Builder cannot fail
		}
		err := follow(strings.NewReader(events.String()), &out)
		if strings.Contains(out.String(), c.said) != c.shown || (err != nil) != c.fails {
			t.Errorf("%s gives %q and %v", name, out.String(), err)
		}
	}
}

package main

import (
	"slices"
	"strings"
	"testing"
)

func TestTheUsualWaysToAskForHelpAndTheVersion(t *testing.T) {
	var out strings.Builder
	if err := run(t.Context(), []string{"--version"}, &out, &out); err != nil || !strings.HasPrefix(out.String(), "mayfly ") {
		t.Errorf("--version printed %q: %v", out.String(), err)
	}
	// Help ends the process, so it is not run here.
	if got := respell([]string{"help", "stat"}); !slices.Equal(got, []string{"stat", "--help"}) {
		t.Errorf("help stat became %q", got)
	}
}

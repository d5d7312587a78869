package agent

import "testing"

func TestOnlyAnAgentInAnothersPlaceHasItsName(t *testing.T) {
	for listen, want := range map[string]bool{"127.0.0.1:9600": true, "127.0.0.1:0": false, "127.0.0.1:": false} {
		first := newSigner(Config{Listen: listen})
		second := newSigner(Config{Listen: listen})
		if same := first.agent == second.agent; same != want {
			t.Errorf("two agents at %s have one name: %v", listen, same)
		}
	}
}

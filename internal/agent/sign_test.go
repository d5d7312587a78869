package agent

import (
	"testing"
	"testing/synctest"

	"github.com/aws/aws-sdk-go-v2/aws"
)

func TestOnlyAnAgentInAnothersPlaceHasItsName(t *testing.T) {
	for listen, want := range map[string]bool{"127.0.0.1:9600": true, "127.0.0.1:0": false, "127.0.0.1:": false} {
		first := newSigner(Config{Listen: listen})
		second := newSigner(Config{Listen: listen})
		if same := first.agent == second.agent; same != want {
			t.Errorf("two agents at %s have one name: %v", listen, same)
		}
	}
}

func TestAnAgentSignsWithTheNewSecretOfItsAccessKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		signature := func(s *signer, secret string) string {
			return s.greeting("gateway", "1", aws.Credentials{AccessKeyID: "key", SecretAccessKey: secret}).header.Get("Authorization")
		}
		config := Config{Listen: "127.0.0.1:9600"}
		running := newSigner(config)
		signature(running, "old")
		if got, want := signature(running, "new"), signature(newSigner(config), "new"); got != want {
			t.Errorf("it signs %s, and a new agent %s", got, want)
		}
	})
}

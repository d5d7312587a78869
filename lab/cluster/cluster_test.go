package cluster

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"mayfly/lab/cluster/labapi"
)

func TestTheAnnouncedCommandsWorkFromAnyFolder(t *testing.T) {
	self, err := os.Executable()
	if err != nil {
		t.Fatal(err)
	}
	c := cluster{
		flags: &Command{MaxInstances: new(0), Seed: new(int64)}, home: &home{dir: "/ada's runs"},
		description: labapi.Cluster{S3: []string{"http://127.0.0.1:9000"}},
	}
	var text strings.Builder
	c.announce(&text)
	for _, command := range []string{`. '/ada'\''s runs/env.sh'`, filepath.Join(filepath.Dir(self), "mayfly")} {
		if !strings.Contains(text.String(), command) {
			t.Errorf("%s is missing from:\n%s", command, &text)
		}
	}
}

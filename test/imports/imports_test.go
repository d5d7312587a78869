// Package imports checks which packages may depend on which.
package imports

import (
	"os/exec"
	"strings"
	"testing"
)

// refuse fails the test if one of the packages depends, however indirectly, on a forbidden
// package or on one under it.
func refuse(t *testing.T, packages []string, forbidden ...string) {
	args := append([]string{"list", "-f", `{{.ImportPath}} {{join .Deps " "}}`}, packages...)
	listing, err := exec.Command("go", args...).Output()
	if err != nil || len(listing) == 0 {
		t.Fatalf("go %v: %v", args, err)
	}
	for line := range strings.Lines(string(listing)) {
		name, deps, _ := strings.Cut(strings.TrimSpace(line), " ")
		for _, bad := range forbidden {
			for dep := range strings.FieldsSeq(deps) {
				if dep == bad || strings.HasPrefix(dep, bad+"/") {
					t.Errorf("%s depends on %s", name, dep)
					break
				}
			}
		}
	}
}

func TestDecisionsNeedNoNetworkAndNoSDK(t *testing.T) {
	refuse(t, []string{
		"mayfly/internal/datapath/admission",
		"mayfly/internal/datapath/hedge",
		"mayfly/internal/fleet",
		"mayfly/internal/fleet/ownership",
		"mayfly/internal/fleet/pool",
		"mayfly/internal/metadata/catalog",
		"mayfly/internal/object",
		"mayfly/internal/stripe",
	}, "net", "github.com/aws", "go.etcd.io")
}

func TestTheProductDoesNotImportTheLab(t *testing.T) {
	refuse(t, []string{"mayfly/cmd/...", "mayfly/internal/..."}, "mayfly/lab")
}

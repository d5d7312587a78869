// Package imports checks which packages may depend on which.
package imports

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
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
		"mayfly/internal/admin/health",
		"mayfly/internal/agent/route",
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

// Nearly every package reaches os through fmt, so this reads the packages' own source too.
func TestPackagesThatTheArchitectureCallsPureDoNoIOAndReadNoClock(t *testing.T) {
	architecture, err := os.ReadFile("../../docs/architecture.md")
	rows := regexp.MustCompile(`(?m)\]\(\.\./(internal/[\w/]+)\) \|.*\(pure\) \|$`).FindAllSubmatch(architecture, -1)
	if len(rows) < 7 {
		t.Fatalf("found only %d pure packages (%v)", len(rows), err)
	}
	impure := regexp.MustCompile(`"(os|syscall|log|io/fs|golang.org/x/sys)[/"]|fmt\.Print|\btime\.(Now|Since|Until|Sleep|After|Tick|NewTi)\w*\(`)
	for _, row := range rows {
		folder := string(row[1])
		refuse(t, []string{"mayfly/" + folder}, "net", "github.com/aws", "go.etcd.io")
		files, _ := filepath.Glob(filepath.Join("../..", folder, "*.go"))
		for _, file := range files {
			source, err := os.ReadFile(file)
			found := impure.Find(source)
			if !strings.HasSuffix(file, "_test.go") && (err != nil || found != nil) {
				t.Errorf("%s has %s (%v)", file, found, err)
			}
		}
	}
}

func TestTheClustersPlumbingDoesNotImportWhatRestsOnIt(t *testing.T) {
	refuse(t, []string{"mayfly/internal/cluster/..."}, "mayfly/internal/metadata", "mayfly/internal/backing")
}

func TestTheAgentDoesNotImportAGatewaysPackages(t *testing.T) {
	refuse(t, []string{"mayfly/internal/agent/...", "mayfly/internal/relay"},
		"mayfly/internal/datapath", "mayfly/internal/linked", "mayfly/internal/s3api", "mayfly/internal/metadata")
}

func TestAGatewayDoesNotImportTheAgentsPackages(t *testing.T) {
	refuse(t, []string{"mayfly/internal/gateway"}, "mayfly/internal/agent")
}

// Only the commands that open a bucket, and the export, call it.
func TestNothingThatServesAStoreKnowsItsMigration(t *testing.T) {
	refuse(t, []string{"mayfly/internal/metadata/...", "mayfly/internal/store", "mayfly/internal/gateway", "mayfly/internal/backup"}, "mayfly/internal/migration")
}

func TestTheProductDoesNotImportTheLab(t *testing.T) {
	refuse(t, []string{"mayfly/cmd/...", "mayfly/internal/..."}, "mayfly/lab")
}

// Either would make every instance start several times slower.
func TestTheFunctionHasNoDatabase(t *testing.T) {
	refuse(t, []string{"mayfly/cmd/mayfly-function"}, "go.etcd.io", "github.com/cockroachdb")
}

// S3 may end a page after any key, so code that asks for a single one may miss what it looks for.
func TestOnlyTheBucketsClientAsksForOnePageOfAListing(t *testing.T) {
	onePage := regexp.MustCompile(`(?i)(bucket|server|source|target)}?\.List\(ctx`)
	for _, root := range []string{"../../internal", "../../cmd"} {
		err := filepath.WalkDir(root, func(file string, _ os.DirEntry, err error) error {
			passesOn := strings.HasPrefix(file, "../../internal/backing/") || strings.HasSuffix(file, "history/hedge.go")
			if err != nil || passesOn || !strings.HasSuffix(file, ".go") || strings.HasSuffix(file, "_test.go") {
				return err
			}
			source, err := os.ReadFile(file)
			if found := onePage.Find(source); found != nil {
				t.Errorf("%s has %s: use the functions of backing/listing.go", file, found)
			}
			return err
		})
		if err != nil {
			t.Error(err)
		}
	}
}

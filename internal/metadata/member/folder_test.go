package member

import (
	"crypto/rand"
	"errors"
	"os"
	"path/filepath"
	"testing"

	"mayfly/internal/cluster/network"
)

const theirs = "somebody's only copy"

// folderWith returns a new folder with files of those names.
func folderWith(t *testing.T, names ...string) string {
	dir := t.TempDir()
	for _, name := range names {
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(theirs), 0o600)); err != nil {
			t.Fatal(err)
		}
	}
	return dir
}

// useFolder does to a folder what a member's process does as it starts.
func useFolder(t *testing.T, dir string) error {
	nw, err := network.New(network.Config{InternalTLS: true, ClusterSecret: rand.Text() + rand.Text()}, "127.0.0.1:1")
	if err != nil {
		t.Fatal(err)
	}
	m := &Member{cfg: Config{Dir: dir, Network: nw}}
	unlock, err := m.prepareDir()
	if err != nil {
		return err
	}
	m.touchDisk()
	return unlock()
}

func TestAMemberTouchesNoFileThatItDidNotMake(t *testing.T) {
	for name, isInTheWay := range map[string]bool{
		"etcd/member/snap/db": false, "tls/ca.pem": false, "tls/node-key.pem": false, "tls": false, "probe": false, "link-test": false, "link-test.2": false, "lock": false,
		"history": true, "history.new": true, "history.latest": true,
	} {
		dir := folderWith(t, name)
		for range 2 { // a refusal must not make the folder a member's
			err := useFolder(t, dir)
			if text, _ := os.ReadFile(filepath.Join(dir, name)); (err != nil) != isInTheWay || string(text) != theirs {
				t.Errorf("%s holds %q: %v", name, text, err)
			}
		}
	}
}

func TestAMemberKeepsItsCredentialsWhereTheGuideSays(t *testing.T) {
	dir := t.TempDir()
	var earlier []byte
	for range 2 { // each time with another cluster secret
		err := useFolder(t, dir)
		text, _ := os.ReadFile(filepath.Join(dir, "tls", "ca.pem"))
		if err != nil || len(text) == 0 || string(text) == string(earlier) {
			t.Errorf("tls/ca.pem holds %q: %v", text, err)
		}
		earlier = text
	}
}

func TestAMemberDiscardsWhatAnEarlierReleaseLeftAndPassesOverItsDamagedNote(t *testing.T) {
	tag := rand.Text()
	dir := folderWith(t, "lock", "probe", "history", "etcd/"+tag+"/member/wal/0.wal", "etcd/"+tag+".tables/1.sst", "etcd/"+rand.Text()+"-"+tag+".tables/2.sst")
	if err := errors.Join(useFolder(t, dir), useFolder(t, dir)); err != nil {
		t.Fatal(err)
	}
	if left, err := os.ReadDir(filepath.Join(dir, "etcd")); len(left) != 1 {
		t.Errorf("beside the last process's own folder there are %v: %v", left, err)
	}
}

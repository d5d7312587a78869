package cluster

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestARestartKeepsTheUsersFile(t *testing.T) {
	h := &home{dir: t.TempDir()}
	const edited = `[{"name": "added", "access_key": "added", "secret_key": "secret"}]`
	if err := h.loadSecrets(); err != nil {
		t.Fatal(err)
	}
	if err := h.replace(usersFile, []byte(edited)); err != nil {
		t.Fatal(err)
	}
	if err := h.loadSecrets(); err != nil {
		t.Fatal(err)
	}
	if text, err := os.ReadFile(h.path(usersFile)); string(text) != edited {
		t.Errorf("the file holds %s: %v", text, err)
	}
}

func TestAClusterTakesOverNoFileThatItDidNotMake(t *testing.T) {
	const theirs = `{"theirs": true}`
	for name, isInTheWay := range map[string]bool{
		"notes.txt": false, "logs/app.log": false, "env.sh": true, "cluster.json": true, "secrets.json": true, "tls/ca.pem": true, "catalog-0/books": true,
	} {
		dir := t.TempDir()
		path := filepath.Join(dir, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(theirs), 0o600)); err != nil {
			t.Fatal(err)
		}
		for range 2 { // a refusal must not make the folder a cluster's
			h, err := openHome(dir)
			if err == nil {
				h.close()
			}
			if text, _ := os.ReadFile(path); (err != nil) != isInTheWay || string(text) != theirs {
				t.Errorf("%s holds %q: %v", name, text, err)
			}
		}
	}
}

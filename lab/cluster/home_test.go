package cluster

import (
	"os"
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

package outfile

import (
	"os"
	"path/filepath"
	"testing"
)

func TestNoEarlierFileIsLost(t *testing.T) {
	path := filepath.Join(t.TempDir(), "storm.json")
	suffixes := []string{".~1~", ".~2~", ""}
	for _, suffix := range suffixes {
		file, err := Create(path)
		if err != nil {
			t.Fatal(err)
		}
		file.WriteString("to be found with the suffix " + suffix)
		file.Close()
	}
	for _, suffix := range suffixes {
		if text, err := os.ReadFile(path + suffix); string(text) != "to be found with the suffix "+suffix {
			t.Errorf("%q holds %q: %v", suffix, text, err)
		}
	}
}

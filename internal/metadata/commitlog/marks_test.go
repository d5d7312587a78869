package commitlog

import (
	"testing"

	"mayfly/internal/metadata/catalog"
)

func TestAMarkOfAnEarlierFormatMayEndInATime(t *testing.T) {
	want := mark{number: 7, hash: catalog.Hash{1, 2}}
	for suffix, valid := range map[string]bool{"": true, "-1800000000000": true, "-": false, "-12.bak": false, "00": false} {
		if got, ok := parseMark(want.key() + suffix); ok != valid || ok && got != want {
			t.Errorf("with the suffix %q: %v, %v", suffix, got, ok)
		}
	}
}

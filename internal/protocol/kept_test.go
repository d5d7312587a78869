package protocol

import "testing"

func TestWhichBodiesTheDiskServes(t *testing.T) {
	kept := ParseKept(Kept{From: 100, To: 200, Object: "a"}.String())
	for _, c := range []struct {
		name        string
		body        Place
		length      int64
		skims, want bool
	}{
		{"all that is kept", Place{Object: "a", Offset: 100}, 100, false, true},
		{"another version", Place{Object: "b", Offset: 100}, 100, false, false},
		{"a byte before", Place{Object: "a", Offset: 99}, 50, true, false},
		{"a byte more", Place{Object: "a", Offset: 100}, 101, false, false},
		{"the start of a skim", Place{Object: "a", Offset: 199}, 500, true, true},
		{"the start of a skim whose rest may vanish", Place{Object: "a", Offset: 199, MayVanish: true}, 500, true, false},
	} {
		if got := kept.Serves(c.body, c.length, c.skims); got != c.want {
			t.Errorf("%s: got %v", c.name, got)
		}
	}
	if ParseKept(Kept{}.String()).Serves(Place{}, 1, true) {
		t.Error("an empty disk serves a body")
	}
}

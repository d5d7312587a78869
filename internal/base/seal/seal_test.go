package seal

import "testing"

func TestARecordHasOneSpelling(t *testing.T) {
	key := Key{Secret: "secret", Label: "test"}
	text, err := key.Seal([]byte("plain"), "holder")
	if err != nil {
		t.Fatal(err)
	}
	if plain, err := key.Open(text, "holder"); string(plain) != "plain" {
		t.Errorf("opened %q: %v", plain, err)
	}
	for _, other := range []string{text + "\n", text[:4] + "\r\n" + text[4:], text + "="} {
		if _, err := key.Open(other, "holder"); err == nil {
			t.Errorf("%q opens too", other)
		}
	}
}

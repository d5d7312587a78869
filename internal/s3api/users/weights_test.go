package users

import (
	"fmt"
	"maps"
	"strings"
	"testing"

	"mayfly/internal/base/strictjson"
)

func keyringOf(text []byte) (*Keyring, error) {
	var users []User
	if err := strictjson.Unmarshal(text, &users); err != nil {
		return nil, err
	}
	return newKeyring(users)
}

func TestAnAccountHasOneWeight(t *testing.T) {
	file := func(first, second string) []byte {
		return fmt.Appendf(nil, `[{"name": "a", "access_key": "1", "secret_key": "s" %s}, {"name": "a", "access_key": "2", "secret_key": "s" %s},
			{"name": "b", "access_key": "3", "secret_key": "s"}]`, first, second)
	}
	for _, given := range [][2]string{{`, "weight": 2.5`, ""}, {"", `, "weight": 2.5`}, {`, "weight": 2.5`, `, "weight": 2.5`}} {
		keys, err := keyringOf(file(given[0], given[1]))
		if err != nil || !maps.Equal(keys.weights, map[string]float64{"a": 2.5, "b": 1}) {
			t.Errorf("%q gave %+v, %v", given, keys, err)
		}
	}
	for _, given := range [][2]string{{`, "weight": 0`}, {`, "weight": -1`}, {`, "weight": 1e9`}, {`, "weight": "2"`}, {`, "weight": 1`, `, "weight": 2`}} {
		if _, err := keyringOf(file(given[0], given[1])); err == nil || !strings.Contains(err.Error(), "weight") {
			t.Errorf("%q gave the error %v", given, err)
		}
	}
}

package rightsfile_test

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"mayfly/internal/linked"
	"mayfly/internal/s3api/users"
)

// A file has an entry for each of these. They are also what its lists hold, so that a reader is named like a bucket or a field.
var ids = []string{"results", "users", "bucket", "access_key"}

// kind is one of the two files.
type kind struct {
	idField string
	// entry makes the fields of an entry, with random rights.
	entry func(random *rand.Rand, id string) map[string]any
	// follower returns how a new gateway takes in a text that has settled. That returns the rights, as "id right".
	follower func(t *testing.T) func(text string) (rights []string, fault error)
}

var kinds = map[string]kind{"users": {"access_key", userEntry, usersFollower}, "links": {"bucket", linkEntry, linksFollower}}

func some(random *rand.Rand, from []string) []string {
	from = slices.Clone(from)
	random.Shuffle(len(from), func(i, j int) { from[i], from[j] = from[j], from[i] })
	return from[:1+random.IntN(len(from))]
}

func userEntry(random *rand.Rand, id string) map[string]any {
	var roles []any
	for _, name := range some(random, ids) {
		roles = append(roles, map[string]any{
			"name": id + "-" + name, "issuer": "https://id.example", "audience": "a#{b}", "subject": "system:*",
			"policy": json.RawMessage(`{"Statement": [{"Effect": "Allow", "Action": "s3:*", "Resource": "arn:aws:s3:::work/*"}]}`),
		})
	}
	fields := map[string]any{"name": "results", "access_key": id, "secret_key": "a//b+c", "buckets": some(random, ids), "roles": roles}
	if random.IntN(2) == 0 {
		fields["read_only"] = true
	}
	return fields
}

func usersFollower(t *testing.T) func(string) ([]string, error) {
	file, err := users.NewFile([]users.User{{Name: "a", AccessKey: "a", SecretKey: "a"}}, "", slog.New(slog.DiscardHandler))
	if err != nil {
		t.Fatal(err)
	}
	return func(text string) (rights []string, _ error) {
		file.Update([]byte(text), nil, time.Now())
		file.Update([]byte(text), nil, time.Now().Add(4*time.Second))
		for _, id := range ids {
			u, _ := file.Keyring().User(id)
			for _, bucket := range u.Buckets {
				rights = append(rights, id+" reads "+bucket)
				if !u.ReadOnly {
					rights = append(rights, id+" writes "+bucket)
				}
				for _, role := range u.Roles {
					rights = append(rights, id+" issues "+role.Name+" for "+bucket)
				}
			}
		}
		return rights, file.Err()
	}
}

func linkEntry(random *rand.Rand, id string) map[string]any {
	return map[string]any{
		"bucket": id, "endpoint": "http://127.0.0.1:1", "is_s3": true, "access_key": "results", "secret_key": "a//b+c",
		"users": some(random, ids), "readers": some(random, ids), "immutable_prefixes": []string{""},
	}
}

func linksFollower(t *testing.T) func(string) ([]string, error) {
	set, err := linked.New(t.Context(), linked.Config{Region: "us-east-1"})
	if err != nil {
		t.Fatal(err)
	}
	return func(text string) (rights []string, _ error) {
		set.File().Update(t.Context(), []byte(text), nil, time.Now())
		set.File().Update(t.Context(), []byte(text), nil, time.Now().Add(4*time.Second))
		for _, b := range set.Listed() {
			for _, name := range ids {
				if b.Admits(name, false) {
					rights = append(rights, b.Bucket+" is read by "+name)
				}
				if b.Admits(name, true) {
					rights = append(rights, b.Bucket+" is written by "+name)
				}
			}
		}
		return rights, set.File().Err()
	}
}

// file spells a sound one in a random layout, with most of the ids. It also returns the text of each entry.
func (k kind) file(random *rand.Rand) (text string, entries map[string]string) {
	spaces := []string{",", ", ", ",\n"}
	inEntry, inList := spaces[random.IntN(3)], spaces[random.IntN(3)]
	entries = map[string]string{}
	var list []string
	for _, id := range ids {
		if random.IntN(6) == 0 {
			continue
		}
		entries[id] = spellEntry(random, k.entry(random, id), inEntry)
		list = append(list, entries[id])
	}
	return "[" + strings.Join(list, inList) + "]", entries
}

// spellEntry puts the fields in a random order.
func spellEntry(random *rand.Rand, fields map[string]any, between string) string {
	var members []string
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		value, _ := json.Marshal(fields[name])
		members = slices.Insert(members, random.IntN(len(members)+1), fmt.Sprintf("%q: %s", name, value))
	}
	return "{" + strings.Join(members, between) + "}"
}

// slip cuts a text short, or gives it a comma, a quote or a bracket too many or too few.
func slip(random *rand.Rand, text string) string {
	const marks = `,"{}[]`
	mark, at := string(marks[random.IntN(len(marks))]), random.IntN(len(text))
	nextMark := at + strings.IndexAny(text[at:], marks)
	switch random.IntN(6) {
	case 0:
		return text[:at]
	case 1:
		return text[:at] + mark + text[at:]
	case 2, 3:
		return text[:nextMark] + mark + text[nextMark:]
	}
	return text[:at] + strings.Replace(text[at:], mark, "", 1)
}

func TestASlipKeepsNoRightGrantsNoneAndSparesOtherEntries(t *testing.T) {
	for name, k := range kinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const seeds = 1000
			var broken int
			for seed := range uint64(seeds) {
				if k.trySlip(t, seed) {
					broken++
				}
			}
			if broken < seeds/2 {
				t.Errorf("only %d of %d slips broke the file", broken, seeds)
			}
		})
	}
}

// trySlip reports whether the seed's slip broke the file. One within a string does not.
func (k kind) trySlip(t *testing.T, seed uint64) bool {
	random := rand.New(rand.NewPCG(seed, 0))
	before, _ := k.file(random)
	meant, entries := k.file(random)
	written := slip(random, meant)

	read := k.follower(t)
	wanted, errWanted := read(meant)
	had, errHad := read(before)
	if errWanted != nil || errHad != nil {
		t.Fatal(errWanted, errHad)
	}
	left, fault := read(written)
	if fault == nil {
		if !json.Valid([]byte(written)) {
			t.Fatalf("seed %d: nothing is reported of\n%s", seed, written)
		}
		return false
	}
	for _, right := range slices.Concat(left, had) {
		id, _, _ := strings.Cut(right, " ")
		due, stands := slices.Contains(had, right) && slices.Contains(wanted, right), slices.Contains(left, right)
		if stands && !due || due && !stands && strings.Contains(written, entries[id]) {
			t.Fatalf("seed %d: %q is %v after\n%s\nhas become\n%s", seed, right, stands, before, written)
		}
	}
	return true
}

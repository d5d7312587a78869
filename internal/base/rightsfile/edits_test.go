package rightsfile_test

import (
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

// draft is a file that is being edited.
type draft struct {
	random       *rand.Rand
	above, below string
	listed       []string          // the ids in the list, in order
	texts        map[string]string // of their entries, each with whatever stray text follows it
	idField      string
	newEntry     string
	parked       []string // must end
	atRisk       []string // may end
	doubts       int      // edits that unpair a bracket, or that one such could turn into a rival list. Two may end every entry
}

func pick(random *rand.Rand, from ...string) string { return from[random.IntN(len(from))] }

func (d *draft) String() string {
	var list []string
	for _, id := range d.listed {
		list = append(list, d.texts[id])
	}
	return d.above + "[\n" + strings.Join(list, ",\n") + "\n]\n" + d.below
}

func (d *draft) riskAll() { d.atRisk = ids }

// riskNeighbours is for words that lie between two places of the list.
func (d *draft) riskNeighbours(at int) {
	d.atRisk = slices.Concat(d.atRisk, d.listed[at:min(at+2, len(d.listed))])
}

// breakAnEntry gives it a slip, or deletes it but for its first fields or its last.
func (d *draft) breakAnEntry() {
	at := d.random.IntN(len(d.listed))
	id := d.listed[at]
	text := d.texts[id]
	if slices.Contains(d.atRisk, id) {
		return
	}
	d.atRisk = append(slices.Clone(d.atRisk), id)
	d.doubts++
	tear := 1 + d.random.IntN(len(text)-1)
	tear += max(0, strings.Index(text[tear:], `,"`))
	switch slipped := slip(d.random, text[1:len(text)-1]); {
	case len(slipped) >= len(text)-3:
		d.texts[id] = "{" + slipped + "}"
	case text[tear] != ',':
		d.texts[id] = pick(d.random, text[1:], text[:len(text)-1])
	default:
		d.texts[id] = pick(d.random, text[tear:], text[:tear])
		d.riskNeighbours(max(0, at-1))
		d.riskNeighbours(at)
		if !strings.Contains(d.texts[id], d.idField+`": "`+id+`"`) && d.texts[id][0] == '{' { // nothing shows that its brackets are an entry's
			d.atRisk = slices.Concat(d.atRisk, d.listed[at:])
		}
	}
}

func (d *draft) addStrayText() {
	notes := []string{"see [OPS-12]", "[OPS-12](https://t.example/12)", "- [ ] rotate keys", "[]", "[" + d.newEntry + "]", "todo", "]", "}", `"`}
	note := pick(d.random, notes...) + "\n"
	switch d.random.IntN(3) {
	case 0:
		note = pick(d.random, note, "{\n")
		if d.parked == nil { // or it would put the first of them at the head of the file's first list
			note = pick(d.random, note, note, "see [OPS-12\n")
		}
		d.above = note + d.above
	case 1:
		note = pick(d.random, note, "[\n", d.newEntry, `{"name": "torn",`)
		d.below += note
	default:
		at := d.random.IntN(len(d.listed))
		d.texts[d.listed[at]] += "\n" + note
		d.riskNeighbours(at)
		if note == "]\n" { // it ends the list
			d.atRisk = slices.Concat(d.atRisk, d.listed[at:])
		}
	}
	if strings.Count(note, "[") != strings.Count(note, "]") || strings.Count(note, "{") != strings.Count(note, "}") {
		d.doubts++
	}
}

// park moves one entry or two out of the list. It may lose a bracket of their new place, or add one at the file's end.
func (d *draft) park(lost, extra string) {
	if len(d.listed) < 2 || len(d.atRisk) > 0 {
		return
	}
	head := d.listed[0]
	moved := some(d.random, d.listed)
	moved = moved[:min(len(moved), 2, len(d.listed)-1)]
	d.listed = slices.DeleteFunc(d.listed, func(id string) bool { return slices.Contains(moved, id) })
	d.parked = append(d.parked, moved...)
	var texts []string
	for _, id := range moved {
		texts = append(texts, d.texts[id])
	}
	form := pick(d.random, `@`, `[@]`, `"disabled": [@]`, `{"disabled": [@]}`, "// disabled:\n[@]", `{"disabled": @}`)
	isNamed, isList := strings.Contains(form, ":"), strings.Contains(form, "[")
	form = strings.Replace(form, lost, "", 1)
	spell := func() string { return strings.Replace(form, "@", strings.Join(texts, ",\n"), 1) + "\n" }
	place := d.random.IntN(3)
	if !isList && (place == 0 || slices.Contains(moved, head)) || isList && !isNamed {
		d.doubts++
	}
	isUnclosed := isList && lost == "]"
	switch {
	case place == 0:
		d.above += spell()
		if isList {
			d.riskAll()
		}
	case place == 1 && (isNamed || isList):
		at := d.random.IntN(len(d.listed))
		d.texts[d.listed[at]] += ",\n" + spell()
		d.riskNeighbours(at)
		if isUnclosed || !isList && lost == "}" {
			d.atRisk = slices.Concat(d.atRisk, d.listed[at:])
		}
		if isUnclosed && !isNamed {
			d.riskAll()
		}
	default:
		d.below += spell() + extra
		if isList && !isNamed {
			d.riskAll()
		}
	}
}

func TestTwoEditsKeepNoEntryThatWasPutAsideAndSpareOthers(t *testing.T) {
	for name, k := range kinds {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(2000) {
				k.tryEdits(t, seed)
			}
		})
	}
}

func (k kind) tryEdits(t *testing.T, seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	_, entries := k.file(random)
	d := &draft{random: random, texts: maps.Clone(entries), idField: k.idField, newEntry: spellEntry(random, k.entry(random, "new"), ", ")}
	d.listed = slices.DeleteFunc(slices.Clone(ids), func(id string) bool { return entries[id] == "" })
	if len(d.listed) == 0 {
		return
	}
	read := k.follower(t)
	before := d.String()
	had, err := read(before)
	if err != nil {
		t.Fatal(err)
	}
	switch edits := []func(){func() { d.park("", "") }, d.breakAnEntry, d.addStrayText}; random.IntN(6) {
	case 0:
		d.park(pick(random, "]", "}"), "")
	case 1:
		d.park("", pick(random, "]", "}", "[", "{"))
		d.doubts++
	default:
		first, second := random.IntN(3), random.IntN(3)
		edits[min(first, second)]()
		edits[max(first, second)]()
	}
	if d.doubts > 1 {
		d.riskAll()
	}
	if len(d.parked) > 0 && isOneBracketFrom(before, d.String()) { // the edits come to a slip, which must cost nobody
		d.parked, d.atRisk = nil, nil
	}
	left, fault := read(d.String())
	if fault == nil {
		return
	}
	for _, right := range slices.Concat(left, had) {
		id, _, _ := strings.Cut(right, " ")
		due, stands := slices.Contains(had, right) && !slices.Contains(d.parked, id), slices.Contains(left, right)
		if stands && !due || due && !stands && !slices.Contains(d.atRisk, id) {
			text := d.String()
			for id, entry := range entries {
				text = strings.ReplaceAll(text, entry, "<"+id+">")
			}
			text = strings.ReplaceAll(text, d.newEntry, "<new>")
			t.Fatalf("seed %d: %q is %v after\n%s", seed, right, stands, text)
		}
	}
}

// isOneBracketFrom reports whether a text is the sound one with one more square bracket between two entries.
func isOneBracketFrom(sound, text string) bool {
	bare := strings.NewReplacer(",", "", "\n", "").Replace
	sound, text = bare(sound), bare(text)
	for _, stray := range []string{"}[{", "}]{"} {
		if before, after, found := strings.Cut(text, stray); found && before+"}{"+after == sound {
			return true
		}
	}
	return false
}

package rightsfile

// This file says what a broken file still grants.
//
// It grants nothing new, since an entry that looks whole may have lost a limit to the mistake. But it must still revoke:
// the edit that broke it may well have been a removal. So a right stands only if the last sound version gave it, and an
// entry that can be read beyond doubt gives it still. Nothing is guessed about any other entry: it gives nothing.
//
// An entry is beyond doubt if all of these hold:
//
//  1. It is as strictly right as in a sound file, apart from commas, comments and notes. A comma says nothing in JSON,
//     and what somebody has commented out is meant to be gone.
//  2. No loose words lie next to it, which a misplaced brace may have cut off from it: {…}, "read_only": true}
//  3. No text that cannot be read has its id, and so may be another version of it.
//  4. It is still in the file's list, and has not been put aside (lists.go).
//
// See journal/bugs/slip-keeps-a-right.md.

import (
	"slices"
	"strconv"

	"mayfly/internal/base/strictjson"
)

// stillGranted returns what a broken text leaves of the entries of a sound one.
func stillGranted[E Entry[E]](sound []E, text []byte) (left []E) {
	readable := beyondDoubt(sound, text)
	for _, entry := range sound {
		_, id := entry.ID()
		stands := len(readable[id]) > 0
		for _, later := range readable[id] {
			if stands {
				entry, stands = entry.Within(later)
			}
		}
		if stands {
			left = append(left, entry)
		}
	}
	return left
}

// beyondDoubt returns such entries by their ids. It leaves out an id if any entry that has it is in doubt.
func beyondDoubt[E Entry[E]](sound []E, text []byte) map[string][]E {
	entries, gaps := findEntries[E](split(text))
	field, _ := (*new(E)).ID()
	idField := strconv.Quote(field)
	// Words that have an id of their own are an entry that has lost a brace, and are no part of its neighbour.
	areLoose := func(tokens []string) bool {
		return slices.ContainsFunc(tokens, isWord) && valuesOf(idField, tokens) == nil
	}
	byID := map[string][]E{}
	inDoubt := valuesOf(idField, slices.Concat(gaps...))
	ids := idsOf(entries)
	listed, known := ids, idsOf(sound)
	if !hasOneBracketTooMany(gaps) || !keepOrder(ids, known) {
		listed = inTheList(findLists(idField, ids, gaps), known)
	}
	for i, id := range ids {
		byID[id] = append(byID[id], entries[i])
		before := untilNextEntry(slices.Backward(gaps[i]), "}")
		slices.Reverse(before)
		after := untilNextEntry(slices.All(gaps[i+1]), "{")
		if areLoose(before) || areLoose(after) || !slices.Contains(listed, id) {
			inDoubt = append(inDoubt, id)
		}
	}
	for _, id := range inDoubt {
		delete(byID, id)
	}
	return byID
}

// findEntries returns the pairs of braces that hold an entry, and the tokens before each and after the last.
func findEntries[E Entry[E]](tokens []string) (entries []E, gaps [][]string) {
	var opened []int
	var gapStart int
	for i, token := range tokens {
		if token == "{" {
			opened = append(opened, i)
		}
		if token != "}" || len(opened) == 0 {
			continue
		}
		start := opened[len(opened)-1]
		opened = opened[:len(opened)-1]
		var entry E
		err := strictjson.Unmarshal(join(tokens[start:i+1]), &entry)
		if _, id := entry.ID(); err == nil && id != "" {
			entries = append(entries, entry)
			gaps = append(gaps, tokens[gapStart:start])
			gapStart = i + 1
			opened = nil // no entry holds another
		}
	}
	return entries, append(gaps, tokens[gapStart:])
}

func idsOf[E Entry[E]](entries []E) (ids []string) {
	for _, entry := range entries {
		_, id := entry.ID()
		ids = append(ids, id)
	}
	return ids
}

package rightsfile

// This file says which entries of a broken text are in the file's list, and so have not been put aside.
//
// If no entry has moved, and the only fault between them is one bracket too many, that is a slip and all are in the list.
// In any other text a square bracket is taken at its word, unless it belongs to a broken entry. So there may be several
// lists, and the last sound version says which is the file's: the first that holds a known entry. If another may be meant
// instead, an entry must be in both.
//
// See journal/bugs/parked-entry-keeps-its-rights.md.

import (
	"cmp"
	"slices"
	"strings"
)

// list is what lies between two square brackets, or would if it had not lost one or both.
type list struct {
	outer          *list
	opened, closed bool
	named          bool     // it follows a colon
	ids            []string // of the entries that lie in it and in no inner list, readable or not
	members        []string // of those that are readable, and are neither wrapped in braces nor behind a name

	braces       []int    // for each open brace, how many members came before it
	nameAt       int      // one more than the number of braces that were open at a name, until the last of them closes; or 0
	mayHaveEnded bool     // it has passed a closing bracket that was taken for another's
	late         []string // the members since then
}

// hasOneBracketTooMany reports whether a list's own brackets, and one more, are all that lies around the entries.
func hasOneBracketTooMany(gaps [][]string) bool {
	all := slices.Concat(gaps...)
	return len(all) == 3 && (all[1] == "[" || all[1] == "]") &&
		slices.Index(gaps[0], "[") == 0 && len(gaps[len(gaps)-1]) > 0 && all[2] == "]"
}

// keepOrder reports whether those ids that are known come in their former order.
func keepOrder(ids, known []string) bool {
	var places []int
	for _, id := range ids {
		if at := slices.Index(known, id); at >= 0 {
			places = append(places, at)
		}
	}
	return slices.IsSorted(places)
}

// inTheList returns the ids of the members of the file's list. Known are those of the last sound version, in its order.
func inTheList(lists []*list, known []string) []string {
	isAlone := len(lists) == 1
	lists = slices.DeleteFunc(lists, (*list).isNested)
	if len(lists) == 1 && lists[0].outer == nil && (isAlone || lists[0].opened) {
		return lists[0].sureMembers()
	}
	lists = slices.DeleteFunc(lists, func(l *list) bool {
		return !l.opened && !l.closed || !slices.ContainsFunc(known, l.holds)
	})
	// These are believed only if they are alone. Beside any other list, be that empty, they may hold what was moved out of it.
	if len(lists) == 0 || lists[0].named || !lists[0].opened {
		return nil
	}
	lists = slices.DeleteFunc(lists, func(l *list) bool { return l.named })
	head := known[slices.IndexFunc(known, func(id string) bool {
		return slices.ContainsFunc(lists, func(l *list) bool { return l.holds(id) })
	})]
	members := lists[0].sureMembers()
	for _, other := range lists[1:] {
		// A closing bracket too many cuts off the list's tail, which is no rival unless the entry that came first is in it.
		if other.opened || other.holds(head) {
			members = slices.DeleteFunc(members, func(id string) bool { return !slices.Contains(other.sureMembers(), id) })
		}
	}
	return members
}

func (l *list) holds(id string) bool { return slices.Contains(l.ids, id) }

// isNested reports whether a whole list lies around l. One that is never closed may as well have ended before it.
func (l *list) isNested() bool { return l.outer != nil && (l.outer.closed || l.outer.isNested()) }

// sureMembers ends a list that is never closed at the first bracket that may have been its own.
func (l *list) sureMembers() []string {
	if l.closed {
		return l.members
	}
	return slices.DeleteFunc(slices.Clone(l.members), func(id string) bool { return slices.Contains(l.late, id) })
}

// listFinder walks a text.
type listFinder struct {
	found   []*list
	outside *list // what no bracket has opened
	in      *list
}

// findLists returns those that are empty or hold entries, or remains of one, in the order in which that shows.
// Other brackets are a note's or a field's.
// It is given the ids of the readable entries, and the tokens before each and after the last.
func findLists(idField string, ids []string, gaps [][]string) []*list {
	outside := new(list)
	f := listFinder{outside: outside, in: outside}
	for i, gap := range gaps {
		gap = withoutOpenFields(idField, gap)
		var previous string
		for j, token := range gap {
			if previous == "[" && (token == "]" || token == "{" || token[0] == '"' && !f.in.named) {
				f.note()
			}
			switch token {
			case "[":
				f.open(isName(previous))
			case "]":
				isLast := i == len(ids) && !slices.Contains(gap[j+1:], "]")
				f.close(!isLast && endsAnObject(gap[j+1:]))
			case "{", "}":
				f.in.passBrace(token)
			case idField:
				f.note(valuesOf(idField, gap[j:min(j+3, len(gap))])...)
			}
			previous = token
		}
		if i < len(ids) {
			f.note(ids[i])
			f.in.passEntry(ids[i], isName(previous))
		}
	}
	return f.found
}

func (f *listFinder) note(ids ...string) {
	f.in.ids = append(f.in.ids, ids...)
	if !slices.Contains(f.found, f.in) {
		f.found = append(f.found, f.in)
	}
}

func (f *listFinder) open(named bool) {
	inner := &list{opened: true, named: named}
	if f.in != f.outside {
		inner.outer = f.in
	}
	f.in = inner
}

// close takes in a closing bracket. One in a broken entry does not end the list that the entry is in.
func (f *listFinder) close(inBrokenEntry bool) {
	for l := f.in; l != nil; l = l.outer {
		l.mayHaveEnded = true
	}
	if inBrokenEntry && !f.in.named && f.in.outer == nil {
		return
	}
	f.in.closed = true
	if f.in == f.outside {
		f.outside = new(list)
	}
	f.in = cmp.Or(f.in.outer, f.outside)
}

// passBrace takes out the members that a pair of braces turns out to wrap. One that stays unpaired is a broken entry's.
func (l *list) passBrace(brace string) {
	if brace == "{" {
		l.braces = append(l.braces, len(l.members))
	} else if last := len(l.braces) - 1; last >= 0 {
		l.members, l.braces = l.members[:l.braces[last]], l.braces[:last]
		if len(l.braces)+1 < l.nameAt {
			l.nameAt = 0
		}
	}
}

func (l *list) passEntry(id string, followsName bool) {
	if followsName && l.nameAt == 0 {
		l.nameAt = len(l.braces) + 1
	}
	if l.nameAt == 0 {
		l.members = append(l.members, id)
	}
	if l.mayHaveEnded {
		l.late = append(l.late, id)
	}
}

func isName(token string) bool { return strings.HasSuffix(token, ":") }

// endsAnObject reports whether tokens close a brace that they have not opened.
func endsAnObject(tokens []string) bool {
	var depth int
	return slices.ContainsFunc(tokens, func(token string) bool {
		if token == "{" || token == "}" {
			depth += nesting(token)
		}
		return depth < 0
	})
}

// withoutOpenFields drops the square brackets that a broken entry leaves open, but for one that may open a list of entries.
func withoutOpenFields(idField string, gap []string) []string {
	kept := slices.Clone(gap)
	var squares, braces []int // where the open ones are
	entry := -1               // where the open brace is that has an id
	endEntry := func() {
		for _, at := range squares {
			if entry >= 0 && at > entry && !opensEntries(gap, at) {
				kept[at] = ""
			}
		}
		entry = -1
	}
	for i, token := range gap {
		switch last := len(braces) - 1; {
		case token == "[":
			squares = append(squares, i)
		case token == "]" && len(squares) > 0:
			squares = squares[:len(squares)-1]
		case token == "{":
			braces = append(braces, i)
		case token == "}" && last >= 0:
			if braces[last] == entry {
				endEntry()
			}
			braces = braces[:last]
		case token == idField && last >= 0 && entry < 0:
			entry = braces[last]
		}
	}
	endEntry()
	return slices.DeleteFunc(kept, func(token string) bool { return token == "" })
}

// opensEntries reports whether a bracket is followed by a readable entry, or has a name and is followed by a field.
func opensEntries(gap []string, at int) bool {
	return at == len(gap)-1 || isName(gap[at-1]) && at+2 < len(gap) && gap[at+2] == ":"
}

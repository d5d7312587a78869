// Package intentmodel holds only tests. They check every interleaving of a small model of staged
// writes, whose protocol is told in catalog/intents.go. The simulation checks the real code.
//
// Two clients make one write each, and a reader reads after every step. No step is forced to happen,
// so any node may die anywhere, and any request or answer may come late or never. A fault is a new
// leader, a new catalog that has the members' notes, or one without them beside which the old one runs on.
// The bucket may also lose one segment. Raft and the log are taken as correct. Judges have no names here,
// so two can make the very same entry.
//
// Each run has one goroutine, so the race detector would only slow it, and builds none of it.
package intentmodel

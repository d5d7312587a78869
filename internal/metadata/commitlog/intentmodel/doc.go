// Package intentmodel holds only tests. They check every interleaving of a small model of staged
// writes, whose protocol is told in catalog/intents.go. The simulation checks the real code.
//
// Two clients make one write each, and a reader reads after every step. No step is forced to happen,
// so any node may die anywhere, and any request or answer may come late or never. A fault is a new
// leader, or a new catalog beside which the old one runs on. Raft and the log are taken as correct.
// Each run has one goroutine, so the race detector would only slow it, and builds none of it.
package intentmodel

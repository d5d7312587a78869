// Package planted shows that the checks can fail: it builds the store with one
// bug at a time, and expects each to be caught. The bugs exist only in the
// compiler's overlay, never in the tree. `make planted` runs it.
//
// A plain `go test`, as in CI, only sees that each bug still fits the source and compiles. With -short it compiles none.
package planted

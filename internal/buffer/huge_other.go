//go:build !linux

package buffer

// PreferHugePages does nothing here.
func PreferHugePages([]byte) {}

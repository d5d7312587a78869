//go:build !linux

package blocks

func keepOutOfDumps([]byte) {}

func populate([][]byte) {}

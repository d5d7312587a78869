// Command overlay writes DIR/overlay.json, with which `go test -overlay` makes the simulation replay exactly. Run it in the project's root.
package main

import (
	"log"
	"os"

	"mayfly/internal/base/overlay"
	"mayfly/internal/metadata/commitlog/simulation/replay"
)

func main() {
	log.SetFlags(0)
	if len(os.Args) != 2 {
		log.Fatal("usage: overlay DIR")
	}
	runtime, err := overlay.Runtime()
	if err == nil {
		_, err = overlay.Write(os.Args[1], replay.Edits(runtime, "internal/metadata/commitlog/simulation/replay"))
	}
	if err != nil {
		log.Fatal(err)
	}
}

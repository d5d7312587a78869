// Command fuseceiling mounts copies of some files that it holds in memory. It does nothing else for a read, so no mount that
// fills the kernel's pages on demand can be quicker. lab/bench/mount.sh times it. Usage: fuseceiling FOLDER FILE...
package main

import (
	"context"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
)

func main() {
	root := &fs.Inode{}
	addFiles := func(ctx context.Context) {
		for _, path := range os.Args[2:] {
			data, err := os.ReadFile(path)
			if err != nil {
				log.Fatal(err)
			}
			root.AddChild(filepath.Base(path), root.NewPersistentInode(ctx, &fs.MemRegularFile{Data: data}, fs.StableAttr{}), false)
		}
	}
	server, err := fs.Mount(os.Args[1], root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMount: true, MaxWrite: 1 << 20, DisableSplice: true}, AttrTimeout: new(time.Hour), OnAdd: addFiles,
	})
	if err != nil {
		log.Fatal(err)
	}
	server.Wait()
}

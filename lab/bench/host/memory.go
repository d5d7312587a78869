package host

import (
	"cmp"
	"runtime"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"
)

// TouchMemory uses so many GB of memory at once, or nine tenths of what is free, and frees them again.
//
// A virtual machine gets each page from its hypervisor when it first uses it, which costs several times
// an ordinary page fault. A benchmark whose memory grows by gigabytes a second would measure that.
func TouchMemory(gb float64) error {
	state, err := Look()
	if err != nil {
		return err
	}
	const step = 256 << 20
	mappings := make([][]byte, int(min(gb, 0.9*state.FreeGB)*1e9/step))
	var touching, freeing errgroup.Group
	touching.SetLimit(runtime.NumCPU())
	for i := range mappings {
		touching.Go(func() (err error) {
			mappings[i], err = unix.Mmap(-1, 0, step, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_ANON|unix.MAP_PRIVATE)
			for page := 0; page < len(mappings[i]); page += unix.Getpagesize() {
				mappings[i][page] = 1
			}
			return err
		})
	}
	err = touching.Wait()
	for _, mapping := range mappings {
		freeing.Go(func() error { return unix.Munmap(mapping) })
	}
	return cmp.Or(err, freeing.Wait())
}

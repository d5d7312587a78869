// Command overlay writes DIR/overlay.json, with which `go build -overlay` makes programs whose
// clocks run FACTOR times slower. Run it in the project's root:
//
//	go run ./lab/bench/slowmotion/overlay FACTOR DIR
//
// All programs built with the same factor agree on the wall clock, whenever they were built.
package main

import (
	"log"
	"os"
	"strconv"
	"strings"

	"mayfly/internal/base/overlay"
)

// epoch is the instant at which a slowed wall clock showed the real time: 2026-01-01, in nanoseconds.
const epoch = "1767225600000000000"

// edits have FACTOR in their new text where the factor belongs.
func edits(runtime string) []overlay.Edit {
	return []overlay.Edit{
		// The clocks.
		overlay.Replace(runtime+"/time_nofake.go", "return nanotime1()", "return nanotime1() / FACTOR"),
		overlay.Replace(runtime+"/time.go", "\treturn time_now()\n", "\tsec, nsec, mono = time_now()\n"+
			"\twall := "+epoch+" + (sec*1e9+int64(nsec)-"+epoch+")/FACTOR\n"+
			"\treturn wall / 1e9, int32(wall % 1e9), mono / FACTOR\n"),
		// The two ways in which the runtime sleeps until a timer is due.
		overlay.Replace(runtime+"/netpoll_epoll.go", "\tvar waitms int32\n", "\tvar waitms int32\n\tif delay > 0 && delay < 1e15 {\n\t\tdelay *= FACTOR\n\t}\n"),
		overlay.Replace(runtime+"/os_linux.go", "\tts.setNsec(ns)\n\tfutex(", "\tts.setNsec(min(ns, 1e17) * FACTOR)\n\tfutex("),
		// The product compares this with a round trip that the kernel has timed on the real clock.
		overlay.Replace("internal/cluster/network/limits_linux.go", "nearby = ", "nearby = FACTOR * "),
		// It sets a timer of the kernel's, which refuses over 200 ms. So beyond ten times, lost packets are resent somewhat early.
		overlay.Replace("internal/cluster/network/nonblock/resend_linux.go", "20 * time.Millisecond\n\t// nearbyPeer is the longest round trip that is taken for one within a region.\n\tnearbyPeer = ",
			"min(FACTOR*20, 200) * time.Millisecond\n\tnearbyPeer = FACTOR * "),
		// The kernel counts processor time on the real clock. A gateway would take itself for overloaded, and so never for slow.
		overlay.Replace("internal/base/turns/cores.go", "used.Stime.Nano())", "used.Stime.Nano()) / FACTOR"),
		// A slowed core stands for several.
		overlay.Replace("internal/backing/inturn.go", "getsPerCore = ", "getsPerCore = FACTOR * "),
		overlay.Replace("lab/bench/slowmotion/slowmotion.go", "const Factor = 1\n", "const Factor = FACTOR\n"),
	}
}

func main() {
	log.SetFlags(0)
	if len(os.Args) != 3 {
		log.Fatal("usage: overlay FACTOR DIR")
	}
	factor, err := strconv.Atoi(os.Args[1])
	if err != nil || factor < 1 || factor > 64 {
		log.Fatalf("the factor must be a whole number from 1 to 64, not %q", os.Args[1])
	}
	if err := write(factor, os.Args[2]); err != nil {
		log.Fatal(err)
	}
}

func write(factor int, dir string) error {
	runtime, err := overlay.Runtime()
	if err != nil {
		return err
	}
	slowed := edits(runtime)
	for i, e := range slowed {
		slowed[i].New = strings.ReplaceAll(e.New, "FACTOR", strconv.Itoa(factor))
	}
	_, err = overlay.Write(dir, slowed)
	return err
}

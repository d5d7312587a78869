package replay

import (
	"path/filepath"

	"mayfly/internal/base/overlay"
)

// draws is added to the runtime. A map's order depends on the instant alone, so that it is the same whether or not an
// earlier run has filled a library's caches. Timers and selects have a count of their own for the same reason.
const draws = `
//go:nosplit
func (b *synctestBubble) draw(count uint64) uint64 {
	hi, lo := math.Mul64(uint64(b.now)^0xa0761d6478bd642f, (count+1)*0xe7037ed1a0b428db)
	hi, lo = math.Mul64(hi^0x8ebc6af09c88c6e3, lo^0x589965cc75374cc3)
	return hi ^ lo
}

func breakTie() uint32 {
	if b := getg().bubble; b != nil {
		b.ties++
		return uint32(b.draw(b.ties))
	}
	return cheaprand()
}
`

// Edits returns what makes runs Exact. runtime and own are the folders of Go's runtime and of this package.
func Edits(runtime, own string) []overlay.Edit {
	context := filepath.Join(runtime, "../context/context.go")
	return []overlay.Edit{
		overlay.Replace(runtime+"/synctest.go", "type synctestBubble struct {\n", "type synctestBubble struct {\nties, numbers uint64\n"),
		overlay.Replace(runtime+"/rand.go", "var readRandomFailed bool\n", "var readRandomFailed bool\n"+draws),
		overlay.Replace(runtime+"/rand.go", "func rand() uint64 {\n", "func rand() uint64 {\nif b := getg().bubble; b != nil { b.numbers--; return b.draw(b.numbers - 1) }\n"),
		overlay.Replace(runtime+"/rand.go", "func maps_rand() uint64 {\n", "func maps_rand() uint64 {\nif b := getg().bubble; b != nil { return b.draw(0) }\n"),
		overlay.Replace(runtime+"/select.go", "cheaprandn(uint32(norder + 1))", "breakTie() % uint32(norder + 1)"),
		overlay.Replace(runtime+"/time.go", "t.rand = cheaprand()", "t.rand = breakTie()"),
		overlay.Replace(runtime+"/alg.go", "hashkey[i] = uintptr(bootstrapRand())", "hashkey[i] = uintptr(uint64(i+1) * 0xa0761d6478bd642f)"),
		overlay.Replace(runtime+"/alg.go", "key[i] = bootstrapRand()", "key[i] = uint64(i+1) * 0xa0761d6478bd642f"),
		overlay.Replace(runtime+"/proc.go", "const forcePreemptNS = 10 * 1000 * 1000", "const forcePreemptNS = 60e9"),
		// Goroutines wait in one line. With two, their order would depend on how many of the runtime's own have run.
		overlay.Replace(runtime+"/proc.go", "\t\tgp = oldnext.ptr()\n\t}\n",
			"gp = oldnext.ptr()\n}\nif true { lock(&sched.lock); globrunqput(gp); unlock(&sched.lock); return }\n"),
		overlay.Replace(runtime+"/proc.go", "if pp.schedtick%61 == 0 &&", "if false &&"),
		// A context would cancel its children in the order of their addresses' hashes.
		overlay.Replace(context, "\t\"sync\"\n", "\t\"maps\"\n\t\"slices\"\n\t\"sync\"\n"),
		overlay.Replace(context, "children map[canceler]struct{}", "born int\nchildren map[canceler]int"),
		overlay.Replace(context, "make(map[canceler]struct{})", "make(map[canceler]int)"),
		overlay.Replace(context, "p.children[child] = struct{}{}", "p.born++\np.children[child] = p.born"),
		overlay.Replace(context, "for child := range c.children {",
			"for _, child := range slices.SortedFunc(maps.Keys(c.children), func(a, b canceler) int { return c.children[a] - c.children[b] }) {"),
		overlay.Replace(own+"/replay.go", "const Exact = false", "const Exact = true"),
	}
}

package protocol

import "fmt"

// KeptHeader is in each GET of an agent that has a cache on its disk, and holds a Kept. The answer then has a
// PlaceHeader even without a plan, and leaves out a body that the disk can supply (DeferredHeader).
// So a read that gets no plan takes one trip, whether or not the disk has it.
const KeptHeader = HeaderPrefix + "Kept"

// Kept says that an agent's disk has the bytes [From, To) of an object. It grants nothing.
type Kept struct {
	From, To int64
	Object   string // as in Place
}

const keptForm = "%d %d %s"

func (k Kept) String() string { return fmt.Sprintf(keptForm, k.From, k.To, k.Object) }

// ParseKept is the inverse of Kept.String. Anything else says that nothing is kept.
func ParseKept(text string) (k Kept) {
	if _, err := fmt.Sscanf(text, keptForm, &k.From, &k.To, &k.Object); err != nil {
		return Kept{}
	}
	return k
}

// Serves reports whether a body had better come from the disk. For a client that will probably hang up early, its start
// is enough, unless the rest could vanish before the agent asks for it.
func (k Kept) Serves(body Place, length int64, skims bool) bool {
	if skims && !body.MayVanish {
		length = 1
	}
	return k.Object == body.Object && k.From <= body.Offset && body.Offset+length <= k.To
}

package host

import (
	"crypto/pbkdf2"
	"crypto/sha256"
	"encoding/binary"

	"mayfly/internal/fleet/wire"
)

// Proof is a random secret of one run of a host, from which its id is derived. The host shows it only to gateways. So another
// host, which can learn the id from any boot id, cannot join under it.
type Proof string

// proofRounds makes it dear to search for another proof of an id, which has only 39 bits. It takes a few milliseconds for each join.
const proofRounds = 1 << 14

// ID returns the id that p proves. It is even, and those that hosts of release 62376a93 draw are odd.
func (p Proof) ID() wire.HostID {
	hash, _ := pbkdf2.Key(sha256.New, string(p), []byte("the id of a Mayfly host"), proofRounds, sha256.Size) // it fails only for a bad length
	return max(2, wire.HostIDOf(binary.BigEndian.Uint64(hash))&^1)
}

// MayClaimID reports whether the host has proved its id, or has one of release 62376a93, which cannot be proved.
func (s State) MayClaimID() bool { return s.ID%2 == 1 || s.ID == s.Proof.ID() }

package wire

import (
	"encoding/json"

	"mayfly/internal/stripe"
)

// ReaderName is the name in every agent's own certificate.
const ReaderName = "agent.mayfly.internal"

// Token names one agent's fetch of one stripe. The agent draws it at random, and gateways
// show it only to that stripe's holders and to other readers of that stripe.
type Token [16]byte

// Reader is where an agent awaits a stripe.
type Reader struct {
	Address string
	Token   Token
	// Certificate, if given, is the agent's own, in PEM. Callers must then use TLS.
	Certificate string `json:",omitempty"`
}

// Grant tells an instance to dial a reader, and to let it read one chunk and no other.
type Grant struct {
	Chunk  stripe.ChunkID
	Reader Reader
}

// Encode returns the frame's meta.
func (g Grant) Encode() []byte {
	b, _ := json.Marshal(g) // it holds only numbers and strings
	return b
}

// AllColumns stands for a column in the greeting of another agent, which comes to take the stripe.
const AllColumns = 255

// GreetingSize is the length of a greeting.
const GreetingSize = len(Token{}) + 1

// Greeting opens a connection to a reader. An instance names the column that it brings.
func (t Token) Greeting(column uint8) []byte { return append(t[:], column) }

package wire

import "mayfly/internal/stripe"

// Fill asks an instance to rebuild one chunk from the bucket by itself.
type Fill struct {
	Chunk stripe.Chunk
	// URLs are presigned GETs of the stripe's segments, in order. An instance
	// holds no credentials.
	URLs []string
	// Drop lists chunks to discard first.
	Drop []stripe.ChunkID
}

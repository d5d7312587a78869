package pipeline

// This file describes how real clients cut files into requests. journal/tuned-clients.md says how each was found out.

import (
	"context"
	"fmt"
	"math"

	"mayfly/lab/bench/load"
)

const (
	htslibPart = 5 << 20

	s5cmdPart        = 50 << 20
	s5cmdPartsAtOnce = 5
	// crtConnections is what AWS's Common Runtime opens for a link of 25 Gbit/s: one for each 0.4.
	crtConnections = 63
)

// Upload is the way in which a client writes a file.
type Upload string

// The ways of writing. All but Htslib send a file that fits one part as a single PUT.
const (
	CLI       Upload = "cli"
	Htslib    Upload = "htslib"
	S5cmd     Upload = "s5cmd"
	CRT       Upload = "crt"
	SinglePut Upload = "put"
)

// Parts returns the size of the parts in which a file is sent, and how many are sent at a time.
// Both are 0 for a file that is sent as a single PUT.
func (u Upload) Parts(size int64) (partSize int64, atOnce int) {
	switch {
	case u == Htslib:
		return htslibPart, 1
	case u == CLI && size >= load.CLIPart:
		return load.CLIPart, load.CLIPartsAtOnce
	case u == S5cmd && size > s5cmdPart:
		return s5cmdPart, s5cmdPartsAtOnce
	case u == CRT && size > load.CLIPart:
		return load.CLIPart, crtConnections
	}
	return 0, 0
}

// Write uploads an object in this way.
func (u Upload) Write(ctx context.Context, store Store, endpoint int, object load.Object) (err error) {
	body := object.Content.Section(0, object.Size)
	if partSize, atOnce := u.Parts(object.Size); partSize > 0 {
		err = store.PutParts(ctx, endpoint, object.Key, body, partSize, atOnce)
	} else {
		err = store.Put(ctx, endpoint, object.Key, body, 0)
	}
	if err != nil {
		return fmt.Errorf("%s through endpoint %d: %w", object.Key, endpoint, err)
	}
	return nil
}

// AsS5cmd is how s5cmd reads: a HEAD, the whole first range, and then the other ranges.
func AsS5cmd() load.Shape {
	return load.Shape{Name: "s5cmd", Head: true, FirstAlone: true, Streams: s5cmdPartsAtOnce, RangeSize: s5cmdPart}
}

// AsTheCRT is how AWS's Common Runtime reads: the whole first range, which tells it the size, and then the other ranges.
func AsTheCRT() load.Shape {
	return load.Shape{Name: "crt", FirstAlone: true, Streams: crtConnections, RangeSize: load.CLIPart}
}

// AllRangesAtOnce is how a client reads that knows the file's size beforehand, and has connections to spare.
func AllRangesAtOnce() load.Shape {
	return load.Shape{Name: "ranges", Streams: math.MaxInt, RangeSize: load.CLIPart}
}

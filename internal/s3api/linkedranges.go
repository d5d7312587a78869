package s3api

// The parts of an upload in a linked bucket have no records, so what object.CheckCopiedRanges
// needs is kept in one note in the catalog: the lowest and the highest part of each source.

import (
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"mayfly/internal/object"
	"mayfly/internal/s3api/apierr"
)

const (
	// maxNotedRanges keeps a note, which is rewritten for most parts, within about 20 kB.
	maxNotedRanges = 200
	// maxNoteRaces is how often a part may lose the note to another.
	maxNoteRaces = 32
)

// notedRanges is the note, by part number.
type notedRanges map[int]object.CopiedRange

// dropInner removes the parts of a source that lie between its lowest and its highest.
func (n notedRanges) dropInner(source uint64) {
	numbers := slices.DeleteFunc(slices.Sorted(maps.Keys(n)), func(number int) bool { return n[number].Key != source })
	for i := 1; i < len(numbers)-1; i++ {
		delete(n, numbers[i])
	}
}

func rangesOf(upload string) string { return upload + "/ranges" }

func (c *call) readNotedRanges() (noted notedRanges, text string, err error) {
	noted = notedRanges{}
	text, err = c.store.LinkedSource(c.ctx, rangesOf(c.linkedUpload()))
	if err == nil && text != "" {
		err = json.Unmarshal([]byte(text), &noted)
	}
	return noted, text, err
}

// noteCopiedRange is called before a part is sent to the bucket. It refuses one of a second version of its source.
func (c *call) noteCopiedRange(copied object.CopiedRange) error {
	if copied == (object.CopiedRange{}) {
		return nil
	}
	number, err := c.partNumber()
	if err != nil {
		return err
	}
	for range maxNoteRaces {
		noted, old, err := c.readNotedRanges()
		if err != nil {
			return err
		}
		if err := object.CheckOneVersionEach(append(slices.Collect(maps.Values(noted)), copied)); err != nil {
			return err
		}
		noted[number] = copied
		noted.dropInner(copied.Key)
		if len(noted) > maxNotedRanges {
			return apierr.NotImplemented("ranges of so many sources in one linked upload without x-amz-copy-source-if-match")
		}
		text, _ := json.Marshal(noted) // numbers and flags always encode
		if string(text) == old {
			return nil
		}
		if err := c.store.ReplaceNote(c.ctx, rangesOf(c.linkedUpload()), old, string(text)); !errors.Is(err, object.ErrPreconditionFailed) {
			return err
		}
	}
	return fmt.Errorf("%w: too many parts are being copied at once", object.ErrBusy)
}

// checkCopiedRanges is given the body of a Complete.
func (c *call) checkCopiedRanges(document []byte) error {
	noted, _, err := c.readNotedRanges()
	if err != nil || len(noted) == 0 {
		return err
	}
	chosen, err := parseChosenParts(document)
	if err != nil {
		return err
	}
	ranges := make([]object.CopiedRange, len(chosen))
	for i, part := range chosen {
		ranges[i] = noted[part.Number]
	}
	return object.CheckCopiedRanges(ranges)
}

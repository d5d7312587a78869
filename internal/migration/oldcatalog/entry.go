package oldcatalog

import (
	"crypto/sha256"
	"errors"
)

// CommandLife is how many entries a command stays valid for, and so how long its
// receipt must be kept.
const CommandLife = 2048

// An Op is one change to the catalog.
type Op interface {
	// code returns the op that it reads.
	code(c *coder) Op
	// apply makes the change. It depends on nothing but the op and the state.
	apply(s *state) error
}

// opKinds numbers the ops in the log. A number is never changed or used again. Some are unused, and nil.
func opKinds() []Op {
	return []Op{
		CreateBucket{}, SetBucket{}, deleteIdleBucket{},
		undated[Put]{}, undated[Copy]{}, SetObject{}, undated[Delete]{},
		CreateUpload{}, PutPart{}, undated[Complete]{}, Abort{},
		Collected{}, Condemn{}, scanningHorizon{},
		Put{}, Copy{}, Delete{}, Complete{}, DeleteBucket{}, DropUpload{}, Horizon{},
		AnnouncePart{}, ConfirmPart{},
		Redate{}, ExpireUpload{}, LinkName{}, UnlinkName{},
		50: ChangeLinked{}, SetLinkedSource{},
		55: ReplaceNote{},
	}
}

// CommandID tells one sending of an op from all others.
type CommandID struct {
	// Seen is an entry that had been applied before the command was first sent.
	Seen  uint64
	Nonce [12]byte
}

func (id CommandID) receiptKey() string { return receiptsAt(id.Seen) + string(id.Nonce[:]) }

// Command is an op with an id. However often it appears in the log, it takes effect at most once.
type Command struct {
	ID CommandID
	Op Op
	// Fence is set if the op is a client's, who may give it up.
	Fence *Fence
	// Forecast is found only in older logs.
	Forecast *Forecast
	// NotesACL makes the catalog remember it if the op changes an object's ACL. No command had it before format 4.
	NotesACL bool
	// DatedAfter, unless zero, is an entry that had been applied when the op's version was dated. See Command.Date.
	DatedAfter uint64
}

// Hash identifies an entry's bytes.
type Hash [16]byte

// Entry is one numbered batch of the log. It counts only if Previous is the hash
// of the last entry that counted; otherwise it is void, and only uses up its number.
type Entry struct {
	Number   uint64
	Previous Hash
	Commands []Command
	Hash     Hash // set by DecodeEntry
}

// DecodeEntry reads an entry, whose bytes end in their hash.
func DecodeEntry(data []byte) (Entry, error) {
	n := len(data) - len(Hash{})
	if n < 0 || hashOf(data[:n]) != Hash(data[n:]) {
		return Entry{}, errors.New("log entry fails its checksum")
	}
	e, err := decode(data[:n], codeEntry)
	e.Hash = Hash(data[n:])
	return e, err
}

func hashOf(data []byte) Hash {
	sum := sha256.Sum256(data)
	return Hash(sum[:])
}

func codeEntry(c *coder, e *Entry) {
	for _, other := range []byte{fencedEntryFormat, thirdFormat, fourthFormat, fifthFormat, seventhFormat} {
		c.otherFormat(other, new(bool))
	}
	number(c, &e.Number)
	c.Fixed(e.Previous[:])
	list(c, &e.Commands, codeCommand)
}

func codeCommand(c *coder, command *Command) {
	number(c, &command.ID.Seen)
	c.Fixed(command.ID.Nonce[:])
	c.copiedRange = c.Mark(copiedRangeMark)
	if c.Mark(datedAfterFollows) {
		number(c, &command.DatedAfter)
	}
	set(c, &command.NotesACL, c.Mark(notesACLMark))
	command.Forecast = readOptionalForecast(c)
	command.Fence = readOptionalFence(c)
	c.third = command.hasOrigin()
	kinds := opKinds()
	kind := kinds[c.Count(0, len(kinds)-1)]
	if kind == nil {
		c.Fail()
		return
	}
	command.Op = kind.code(c)
}

// These stand where a command's kind would, and no kind may be given their numbers.
const (
	fenceFollows           = 127
	fenceWithOriginFollows = 126
)

// readOptionalFence takes nothing from a command that has no fence, whose bytes are those of format 1.
func readOptionalFence(c *coder) (fence *Fence) {
	switch {
	case c.Mark(fenceFollows):
		fence = new(Fence)
	case c.Mark(fenceWithOriginFollows):
		fence = &Fence{Origin: new(Origin)}
	default:
		return nil
	}
	codeFence(c, fence)
	return fence
}

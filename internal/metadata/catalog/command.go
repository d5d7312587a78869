package catalog

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"reflect"
	"slices"
	"time"

	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/object"
	"mayfly/internal/stripe"
)

// CommandLife is how many entries a command stays valid for, and so how long its
// receipt must be kept.
const CommandLife = 2048

// An Op is a request to change the catalog. It is sent to the leader, and never stored.
type Op interface {
	// code writes the op, or returns the one that it reads.
	code(c *codec.Coder) Op
	scope() scope
	// apply makes the change, or returns an object.Refusal.
	apply(s *state) error
}

// scope is what is known of an op without the state. Zero fields say nothing.
type scope struct {
	// bucket is the one whose ACL allows a guest's op.
	bucket string
	key    string // that it writes, if it can be staged
	// reads and scans are what apply will read, so that it is fetched for many ops at once.
	reads []string
	scans []Range
	// changes are the records that it may change, and that an intent may have read. See intents.go.
	changes []string
	// regrants is the version whose ACL the op may change. See acls.go.
	regrants regrant
	// These are the op's subjects in the fence (fence.go). undoes is what it could undo if it came late. makes is what
	// a late op could undo of it.
	undoes, makes []string
	// brings are the blobs that nothing will name if the op is not applied.
	brings []stripe.Blob
	// made and upload go into the Result, so that a repeated request can be answered from its receipt.
	made   *Copied
	upload string
	// grows means that the op can make the catalog larger for good.
	grows bool
	// oversize means that it would write more than limits.go allows for.
	oversize bool
}

// opKinds numbers the ops on the wire. Nodes of one format must agree on them, so a new kind needs a new format.
// The last three are an exception. Only a repair or `mayfly expire` calls for them, and a leader that lacks them refuses the request.
var opKinds = [...]Op{
	CreateBucket{}, SetBucket{}, DeleteBucket{},
	Put{}, Copy{}, SetObject{}, Delete{},
	CreateUpload{}, PutPart{}, Complete{}, Abort{}, ExpireUpload{}, DropUpload{},
	Collected{}, Condemn{}, Horizon{},
	LinkName{}, UnlinkName{}, ChangeLinked{}, SetLinkedSource{}, ReplaceNote{},
	Claim{}, Withdraw{}, Recall{},
	SetQuota{}, TryQuota{},
	Rename{}, BorrowParts{}, EndLoan{},
	Recount{}, DropParts{}, SetBucketIf{},
}

// Grows reports whether op can make the catalog larger for good. A full catalog refuses those.
func Grows(op Op) bool { return op.scope().grows }

// BucketOf returns the bucket whose objects or uploads op changes, or "".
func BucketOf(op Op) string { return op.scope().bucket }

// RecordsOf returns how many objects or parts op writes, and 1 if it writes none.
func RecordsOf(op Op) int {
	if borrow, ok := op.(BorrowParts); ok {
		return max(1, len(borrow.Parts))
	}
	return 1
}

// BroughtBytes counts the bytes that op's own request stores. Those that a copy or a Complete only names do not count.
func BroughtBytes(op Op) (size int64) {
	for _, blob := range op.scope().brings {
		size += blob.Size
	}
	return size
}

// CommandID tells one sending of an op from all others.
type CommandID struct {
	// Seen is an entry that had been applied before the command was first sent.
	Seen  uint64
	Nonce [12]byte
}

// NewCommandID returns a random id. seen must be the number of an entry that has been applied.
func NewCommandID(seen uint64) CommandID {
	id := CommandID{Seen: seen}
	rand.Read(id.Nonce[:])
	return id
}

// Plus derives ids for several commands from one.
func (id CommandID) Plus(n int) CommandID {
	binary.BigEndian.PutUint32(id.Nonce[:], binary.BigEndian.Uint32(id.Nonce[:])+uint32(n))
	return id
}

// String is what ParseCommandID reads.
func (id CommandID) String() string { return fmt.Sprintf("%d-%x", id.Seen, id.Nonce) }

// Token tells the id from any other in fewer characters, but cannot be parsed.
func (id CommandID) Token() string { return base64.RawURLEncoding.EncodeToString(id.Nonce[:]) }

// ParseCommandID reports whether text is that of an id.
func ParseCommandID(text string) (id CommandID, ok bool) {
	var nonce []byte
	_, _ = fmt.Sscanf(text, "%d-%x", &id.Seen, &nonce) // the comparison below shows any failure
	copy(id.Nonce[:], nonce)
	return id, id.String() == text && id != CommandID{}
}

func (id CommandID) receiptKey() string { return receiptsAt(id.Seen) + string(id.Nonce[:]) }

// Command is an op with an id. However often it is judged, it takes effect at most once.
type Command struct {
	ID CommandID
	Op Op
	// Fence is set if the op is a client's, who may give it up.
	Fence *Fence
	// DatedAfter, unless zero, is an entry that had been applied when the op's version was dated. See Command.Date.
	DatedAfter uint64
	// First is the id of the first command that was sent for a client's write. Of all commands with the same First, at
	// most one takes effect.
	First CommandID
	// Stage asks for an intent, whose bytes count only with this Encryption. See intents.go.
	Stage      bool
	Encryption object.Encryption
}

// Size is the bytes that the command takes on the wire.
func (c Command) Size() int { return len(codec.Encode(c, codeCommand)) }

// AsSent returns the command as the leader will read it, with its times rounded.
// It refuses one whose outcome might not fit an entry.
func (c Command) AsSent() (Command, error) {
	data := codec.Encode(c, codeCommand)
	if len(data) > MaxCommand || !c.Op.scope().withinLimits() {
		return Command{}, object.ErrTooLarge
	}
	return codec.Decode(data, codeCommand)
}

// EncodeCommands returns the bytes that DecodeCommands reads.
func EncodeCommands(commands []Command) []byte { return seal(codec.Encode(commands, codeCommands)) }

// DecodeCommands is the inverse of EncodeCommands.
func DecodeCommands(data []byte) ([]Command, error) {
	body, _, err := unseal(data)
	if err != nil {
		return nil, err
	}
	return codec.Decode(body, codeCommands)
}

func codeCommands(c *codec.Coder, commands *[]Command) {
	c.Layout(commandsLayout)
	codec.List(c, commands, codeCommand)
}

func codeID(c *codec.Coder, id *CommandID) {
	codec.Number(c, &id.Seen)
	c.Fixed(id.Nonce[:])
}

func codeCommand(c *codec.Coder, command *Command) {
	codeID(c, &command.ID)
	codec.Number(c, &command.DatedAfter)
	codeID(c, &command.First)
	c.Flag(&command.Stage)
	codeEncryption(c, &command.Encryption)
	codec.Optional(c, &command.Fence, codeFence)
	codeOp(c, &command.Op)
}

func codeOp(c *codec.Coder, op *Op) {
	if c.Reading() {
		*op = opKinds[c.Count(0, len(opKinds)-1)].code(c)
		return
	}
	c.Value(uint64(slices.IndexFunc(opKinds[:], func(kind Op) bool { return reflect.TypeOf(kind) == reflect.TypeOf(*op) })))
	(*op).code(c)
}

// Result is how a command was judged.
type Result struct {
	Refusal object.Refusal // zero if it took effect
	// Expired means that the command came more than CommandLife entries late, when its
	// receipt may be gone, or needs records that are lost: it does nothing now, but may have taken effect before.
	Expired bool
	Copied  *Copied
	// Modified is the date of the version that a PUT or a copy made, or the Written time of any other.
	Modified time.Time
	// Entry is the one in which the command was first given this result.
	Entry uint64
	// Made is the id of the upload that it opened, or of the version that it made, if any.
	Made string
	// Stage is set if the command asked for an intent. It has then not taken effect.
	Stage StageResult
}

// StageResult says whether a command has got its intent.
type StageResult uint8

// The results of asking for an intent.
const (
	Staged StageResult = iota + 1
	Declined
	// StagedForOneTrip is Staged, for a version that needs no claim in the log. See Intent.OneTrip.
	StagedForOneTrip
)

// Copied describes the version or the part that a command made. It is left out if no client could need it.
type Copied struct {
	Size int64
	object.Digest
}

// HasIntent reports whether the command has been staged.
func (r Result) HasIntent() bool { return r.Stage == Staged || r.Stage == StagedForOneTrip }

// Err is nil if the command took effect.
func (r Result) Err() error {
	switch {
	case r.Expired:
		return fmt.Errorf("%w: the commit was delayed too long to learn its fate, or the catalog has lost its records", object.ErrUnavailable)
	case r.Refusal != 0:
		return r.Refusal
	}
	return nil
}

package identity

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog/codec"
	"mayfly/internal/stripe"
)

const (
	// epochPrefix holds the record of every epoch.
	epochPrefix = "epochs/"
	// openedSuffix marks a second copy of an epoch record, written once its epoch has had a leader.
	openedSuffix = ".opened"
	// challengePrefix sorts before the epoch records, so that one listing shows the newest of both.
	challengePrefix = epochPrefix + "-challenge-"
	// restorePrefix sorts before them too.
	restorePrefix = epochPrefix + "-restore-"
	// enoughRecords end a listing. Any number of other keys may come before them.
	enoughRecords = backing.MaxKeys / 2

	// BackupPrefix holds the records of the backups that were made into a bucket, until that is opened as a store.
	BackupPrefix = "backups/"

	// StoreFormat covers the whole bucket. Epoch records of format 1 have no such field.
	// docs/design/format.md says what each format added.
	StoreFormat = codec.Format
)

// checksumField ends every record from format 4 on.
var checksumField = regexp.MustCompile(`,"crc":[0-9]+}$`)

// EpochRecord opens an epoch, which is one incarnation of the catalog. It names processes, not members:
// a founder that restarts is no longer one, so no founding identity is ever used twice.
type EpochRecord struct {
	Format int `json:"format"`
	// Store is the store's id. Each epoch record takes it from the one before.
	Store string `json:"store"`
	Epoch uint64 `json:"epoch"`
	// Members are the names of all who may join. Earlier versions wrote none for an outside etcd.
	Members []string `json:"members"`
	// Addresses are the members' peer addresses, in the same order.
	Addresses []string `json:"addresses"`
	// SecretHash tells one cluster secret from another.
	SecretHash string `json:"secret_hash"`
	// Founders maps a member's name to the random id of its process.
	Founders map[string]string `json:"founders"`
}

// Epochs is what a bucket says about its catalogs.
type Epochs struct {
	// Last is the newest epoch record that is not damaged. It is zero in a new bucket.
	Last EpochRecord
	// Opened is the newest epoch that is known to have had a leader, or 0.
	Opened uint64
	// Challenges are the keys that would-be founders have left for a live catalog to delete.
	Challenges []string
	// Restores name the times that the operator has accepted the bucket as it was. See RecordRestore.
	Restores []Restore

	lastKey     string
	records     []string  // the keys of all records and their copies, the newest first
	guardStored time.Time // the bucket's date for guardKey
	newest      uint64    // the highest epoch that has one
}

// LastKey is where the bucket holds Last.
func (e Epochs) LastKey() string { return e.lastKey }

// Exist reports whether members have ever begun to open the bucket as a store.
func (e Epochs) Exist() bool { return len(e.records) > 0 }

// ListEpochs usually takes one request, and leaves Last zero. It may leave out epochs that hundreds of others have followed.
func ListEpochs(ctx context.Context, bucket backing.Bucket) (e Epochs, _ error) {
	for listed, err := range backing.Pages(ctx, bucket, epochPrefix, "") {
		if err != nil {
			return Epochs{}, err
		}
		e.add(listed)
		if len(e.records) >= enoughRecords {
			break
		}
	}
	return e, nil
}

func (e *Epochs) add(listed []backing.Entry) {
	for _, entry := range listed {
		if entry.Key == guardKey {
			e.guardStored = entry.Modified
			continue
		}
		if strings.HasPrefix(entry.Key, challengePrefix) {
			e.Challenges = append(e.Challenges, entry.Key)
			continue
		}
		if name, ok := strings.CutPrefix(entry.Key, restorePrefix); ok {
			e.Restores = append(e.Restores, Restore(name))
			continue
		}
		name, opened := strings.CutSuffix(strings.TrimPrefix(entry.Key, epochPrefix), openedSuffix)
		countdown, malformed := strconv.ParseUint(name, 10, 32)
		if malformed != nil || epochPrefix+name != epochKey(math.MaxUint32-countdown) {
			continue
		}
		e.records = append(e.records, entry.Key)
		e.newest = max(e.newest, math.MaxUint32-countdown)
		if opened {
			e.Opened = max(e.Opened, math.MaxUint32-countdown)
		}
	}
}

// ReadEpochs is ListEpochs, and reads the newest epoch record too. It passes over one that is
// damaged: an epoch that has served has a copy, and the records before have the same id.
func ReadEpochs(ctx context.Context, bucket backing.Bucket) (Epochs, error) {
	e, err := ListEpochs(ctx, bucket)
	if err != nil {
		return e, err
	}
	e, err = e.readLast(ctx, bucket)
	if e.Last.Format == 0 && e.Opened > 0 && e.Opened < e.Last.Epoch {
		return e.beforeFirstRelease(ctx, bucket)
	}
	return e, err
}

func (e Epochs) readLast(ctx context.Context, bucket backing.Bucket) (Epochs, error) {
	for _, key := range e.records {
		body, err := bucket.Get(ctx, key)
		if err != nil && backing.MayBeDamage(ctx, err) && slices.Contains(e.records, key+openedSuffix) {
			continue
		}
		if err != nil {
			return Epochs{}, fmt.Errorf("%s: %w", key, err)
		}
		record, err := parseRecord(body)
		if record.Format > StoreFormat {
			return Epochs{}, fmt.Errorf("%s: the store has format %d, and this version of Mayfly reads up to format %d", key, record.Format, StoreFormat)
		}
		if err == nil {
			e.Last = record
			e.lastKey = key
			break
		}
	}
	return e, nil
}

// Append stores an epoch record as the successor of e.Last, and fails if that has one already.
// A record that cannot be stored, or is never used, only leaves a gap in the numbers.
func (e Epochs) Append(ctx context.Context, bucket backing.Bucket, record EpochRecord) (*EpochRecord, error) {
	record.Format = StoreFormat
	record.Store = e.Last.Store
	record.Epoch = e.newest + 1
	if e.lastKey == "" {
		if err := CheckVacant(ctx, bucket); err != nil {
			return nil, err
		}
	}
	if record.Store == "" {
		record.Store = rand.Text()
	}
	if err := create(ctx, bucket, epochKey(record.Epoch), record); err != nil {
		return nil, fmt.Errorf("record epoch %d: %w", record.Epoch, err)
	}
	return &record, nil
}

// CheckVacant fails if a bucket without epoch records has a store's bytes and nothing of its log. A copy
// is like that while it is being made. A new store there would sweep the bytes, and be overwritten by the rest.
// So is a bucket whose first backup has not finished, since a backup ends with a mark.
func CheckVacant(ctx context.Context, bucket backing.Bucket) error {
	// Segments sort from "0" on, and any number of marks may come before them.
	listed, err := backing.ListAtLeast(ctx, bucket, "", "0", backing.MaxKeys)
	if err != nil {
		return err
	}
	found := slices.IndexFunc(listed, func(e backing.Entry) bool {
		_, isSegment := stripe.ParseSegmentKey(e.Key)
		return isSegment || strings.HasPrefix(e.Key, "checkpoint-parts/") || strings.HasPrefix(e.Key, BackupPrefix)
	})
	if found < 0 {
		return nil
	}
	for _, prefix := range []string{"log/", "marks/"} {
		if _, exists, err := backing.First(ctx, bucket, prefix); err != nil || exists {
			return err
		}
	}
	return fmt.Errorf("the bucket has part of a store, such as %s, but neither its id nor its log: "+
		"finish copying it or backing it up, check the order of --backing-endpoint, or empty it", listed[found].Key)
}

// MarkOpened records that an epoch has had a leader in the bucket of that name, and returns its epoch record.
// If the last epoch was opened in a bucket of which this one is a copy, it first pauses the lifecycle rules.
func MarkOpened(ctx context.Context, bucket backing.Bucket, name string, epoch uint64) (record EpochRecord, err error) {
	body, err := bucket.Get(ctx, epochKey(epoch))
	if err == nil {
		record, err = parseRecord(body)
	}
	if err == nil {
		err = placeGuard(ctx, bucket)
	}
	var here site
	if err == nil {
		here, err = pauseIfCopy(ctx, bucket, name, epoch)
	}
	if err == nil {
		err = create(ctx, bucket, epochKey(epoch)+openedSuffix, openedRecord{record, here})
	}
	if err != nil && !errors.Is(err, backing.ErrExists) {
		return record, fmt.Errorf("open epoch %d: %w", epoch, err)
	}
	return record, nil
}

// Challenge leaves an object in the bucket for a live catalog to delete, and returns its key.
func Challenge(ctx context.Context, bucket backing.Bucket) (key string, err error) {
	key = challengePrefix + rand.Text()
	return key, bucket.Create(ctx, key, []byte("A catalog that is alive deletes this object.\n"))
}

func create(ctx context.Context, bucket backing.Bucket, key string, record any) error {
	body, err := encodeRecord(record)
	if err != nil {
		return err
	}
	return bucket.Create(ctx, key, body)
}

func encodeRecord(record any) ([]byte, error) {
	body, err := json.Marshal(record)
	return sealed(bytes.TrimSuffix(body, []byte("}"))), err
}

// sealed ends an epoch record with a field that holds the checksum of all before it. Later formats must do so too.
func sealed(fields []byte) []byte {
	return fmt.Appendf(slices.Clone(fields), `,"crc":%d}`, crc32.ChecksumIEEE(fields))
}

// parseRecord returns the zero record with its error if the checksum shows damage, for that may lie in the format's number.
func parseRecord(body []byte) (record EpochRecord, err error) {
	if at := checksumField.FindIndex(body); at != nil && !bytes.Equal(body, sealed(body[:at[0]])) {
		return record, errors.New("the epoch record fails its checksum")
	}
	err = json.Unmarshal(body, &record)
	return record, err
}

// epochKey counts down, so that a listing opens with the newest epoch.
func epochKey(epoch uint64) string {
	return fmt.Sprintf("%s%010d", epochPrefix, math.MaxUint32-epoch)
}

package salvage

import (
	"context"
	"errors"
	"fmt"

	"mayfly/internal/backing"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/commitlog/history"
	"mayfly/internal/metadata/gc"
	"mayfly/internal/metadata/identity"
)

// Accept stores the salvaged catalog as the newest checkpoint, from which every rebuild then
// starts. stillStuck is asked first, and at the last moment. A catalog that still
// serves either calls the salvage off with its next entry, or can append no more (history/claims.go).
// The old log stays until the next checkpoint.
func (s *Salvaged) Accept(ctx context.Context, stillStuck func() error) error {
	if len(s.Ownerless) > 0 {
		return fmt.Errorf("nothing was changed: the bucket %q needs an owner", s.Ownerless[0].Bucket)
	}
	snapshot, err := s.catalog.Snapshot(ctx)
	if err != nil {
		return err
	}
	if err := stillStuck(); err != nil {
		return err
	}
	claim, err := s.claim(ctx)
	if err != nil {
		return orOvertaken(err)
	}
	at := snapshot.Head.Position
	at.Number = history.SalvagedAt(claim)
	// Writes that began earlier are refused, since their tombstones may be among the lost.
	at.Horizon = at.Number
	// Stamps must not repeat, so this is the most commands that so many entries can hold.
	at.Stamp = at.Number * history.MaxCommands
	m, err := history.PrepareCheckpoint(ctx, s.bucket, history.SalvagePrefix, at, snapshot.Records)
	if err != nil {
		return err
	}
	if err := gc.ForgetLeftovers(ctx, s.bucket); err != nil {
		return err
	}
	if err := stillStuck(); err != nil {
		return err
	}
	// The manifest commits the salvage, so all that must know of it is told first.
	if err := identity.RecordSalvage(ctx, s.bucket, at.Number); err != nil {
		return err
	}
	if err := history.Create(ctx, s.bucket, history.Numbered(history.ManifestPrefix, at.Number), m.Marshal(), history.MaxHedgeDelay); err != nil {
		return orOvertaken(err)
	}
	if err := errors.Join(m.Publish(ctx, s.bucket), s.closeOldLog(ctx, claim)); err != nil {
		return fmt.Errorf("the loss is accepted, but run salvage again if the rebuild does not go on: %w", err)
	}
	return nil
}

// closeOldLog does at the claim what a rebuild does at the log's end, for that is where an older appender stands.
func (s *Salvaged) closeOldLog(ctx context.Context, claim uint64) error {
	if err := history.WriteLastKeys(ctx, s.bucket); err != nil {
		return err
	}
	// A key that is taken already serves as well.
	if err := history.StopOlderAppenders(ctx, s.bucket, claim); err != nil && !errors.Is(err, history.ErrTaken) {
		return err
	}
	return s.bucket.Put(ctx, history.Numbered(history.StartPrefix, claim), backing.AnyEncryption)
}

// claim stores an entry at the log's end, as rule 1 of history/claims.go requires.
// It returns history.ErrTaken if the log has gone on since it was read.
func (s *Salvaged) claim(ctx context.Context) (uint64, error) {
	if err := history.CallOffSalvage(ctx, s.bucket, s.claims); err != nil {
		return 0, err
	}
	e := catalog.Entry{Number: s.freeAfter(s.number), Previous: catalog.Hash([]byte(history.Claimed))}
	if err := history.Create(ctx, s.bucket, history.Numbered(history.LogPrefix, e.Number), e.Seal(), history.MaxHedgeDelay); err != nil {
		return 0, err
	}
	freed, err := history.Covered(ctx, s.bucket, e.Number)
	if freed {
		return 0, history.ErrTaken
	}
	return e.Number, err
}

func (s *Salvaged) freeAfter(number uint64) uint64 {
	number++
	for s.taken[number] {
		number++
	}
	return number
}

func orOvertaken(err error) error {
	if errors.Is(err, history.ErrTaken) || errors.Is(err, history.ErrSalvaged) {
		return errors.New("nothing was changed: the store has gone on since salvage read it")
	}
	return err
}

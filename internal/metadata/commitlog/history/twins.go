package history

import (
	"context"
	"errors"
	"sync"

	"mayfly/internal/backing"
)

// readTwins reads an object and its copy at once. A server may list an object that it cannot read, as
// from a bad sector. One that fails twice, each time beside an answer for the other, is taken for such,
// and its error is in unreadable. Any other failure may be an outage, and is the last result.
func readTwins[T any](ctx context.Context, keys [2]string, read func(key string) (T, error)) (values [2]T, unreadable [2]error, _ error) {
	for round := 1; ; round++ {
		var failures [2]error
		var requests sync.WaitGroup
		for i, key := range keys {
			requests.Go(func() { values[i], failures[i] = read(key) })
		}
		requests.Wait()
		err := errors.Join(failures[:]...)
		bothHaveFailed := errors.Join(failures[0], unreadable[0]) != nil && errors.Join(failures[1], unreadable[1]) != nil
		if err == nil || bothHaveFailed || !backing.MayBeDamage(ctx, err) {
			return values, [2]error{}, err
		}
		unreadable = failures
		if round == 2 {
			return values, unreadable, nil
		}
	}
}

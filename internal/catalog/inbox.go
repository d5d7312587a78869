package catalog

import (
	"context"
	"crypto/rand"
)

// The inbox carries commands between gateways that cannot reach each other. It is
// no part of the catalog's state: a command in it has no effect until it is logged.

const maxLetters = 256 // taken at once

// unconditional is a guard that always holds, since no letter has that key.
func unconditional() Pair { return Pair{Key: inboxKeys} }

// Post leaves commands in the inbox. Together they must fit a batch.
func (c *Catalog) Post(ctx context.Context, commands []Command) error {
	letter := Pair{inboxKeys + rand.Text(), encode(commands, codeCommands)}
	return c.kv.Write(ctx, Batch{If: unconditional(), Writes: []Pair{letter}})
}

// TakePosted removes commands from the inbox. Two callers may get the same ones,
// and after an error some may be lost.
func (c *Catalog) TakePosted(ctx context.Context) (commands []Command, more bool, err error) {
	letters, more, err := c.kv.Scan(ctx, Query{Range: under(inboxKeys), Limit: maxLetters})
	if err != nil || len(letters) == 0 {
		return nil, false, err
	}
	removal := Batch{If: unconditional()}
	for _, letter := range letters {
		removal.Writes = append(removal.Writes, Pair{Key: letter.Key})
		if some, err := decode(letter.Value, codeCommands); err == nil { // an unreadable one is only removed
			commands = append(commands, some...)
		}
	}
	return commands, more, c.kv.Write(ctx, removal)
}

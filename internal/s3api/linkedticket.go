package s3api

// This file serves an agent's calls with a ticket for an object of a linked bucket. See linked.go.

import (
	"context"
	"errors"
	"io"

	"mayfly/internal/object"
	"mayfly/internal/protocol"
	"mayfly/internal/s3api/apierr"
	"mayfly/internal/s3api/ticket"
	"mayfly/internal/store"
)

func (c agentCall) checkLink(o ticket.Origin, version string) error {
	link := c.links.Find(o.Bucket)
	if link == nil {
		return object.ErrUnavailable // during a rollout, another gateway has it
	}
	if !link.Admits(o.User, false) {
		return apierr.AccessDenied()
	}
	if !link.LeadsTo(version) {
		return object.ErrUnavailable
	}
	return nil
}

// resumeLinked secures a ticket's bytes in the way that the agent asks for. See protocol.SecuredHeader.
func (c agentCall) resumeLinked(reading *store.Reading, t ticket.Ticket) {
	link, how := c.links.Find(t.Origin.Bucket), c.header(protocol.SecuredHeader)
	if how == protocol.ByAgent || how != protocol.AsSpare && link.Immutable(t.Origin.Key) {
		return
	}
	usual, secured := *reading, *reading
	outlastOverwrite(&secured, link, t.Linked)
	reading.Source = func(ctx context.Context, offset, length int64, intent store.Intent) (io.ReadCloser, error) {
		if how == protocol.AsSpare {
			return link.Spare(ctx, t.Linked, offset, length)
		}
		body, err := secured.Source(ctx, offset, length, intent)
		if !errors.Is(err, object.ErrChanged) && !errors.Is(err, object.ErrUnavailable) {
			return body, err
		}
		if how == protocol.ByGateway {
			return nil, object.ErrChanged // so that the agent keeps what it has
		}
		return usual.Open(ctx, offset, length, intent) // memory, or a bucket with versions, may still have it
	}
}

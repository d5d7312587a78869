package etcdclient

import (
	"context"
	"strconv"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/peer"
)

// dateHeader, on a probe, holds the date that its gateway would now give a write, in Unix milliseconds.
const dateHeader = "mayfly-date"

// withDate returns the context of a probe.
func (e endpoint) withDate(ctx context.Context) context.Context {
	if e.date == nil {
		return ctx
	}
	date := e.date()
	if date.IsZero() {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, dateHeader, strconv.FormatInt(date.UnixMilli(), 10))
}

// HearDates makes a member's server call hear with each date that a client tells, and the address that it came from.
func HearDates(hear func(from string, date time.Time)) grpc.ServerOption {
	return grpc.ChainUnaryInterceptor(func(ctx context.Context, request any, _ *grpc.UnaryServerInfo, handler grpc.UnaryHandler) (any, error) {
		for _, text := range metadata.ValueFromIncomingContext(ctx, dateHeader) {
			millis, err := strconv.ParseInt(text, 10, 64)
			if from, known := peer.FromContext(ctx); known && err == nil {
				hear(from.Addr.String(), time.UnixMilli(millis))
			}
		}
		return handler(ctx, request)
	})
}

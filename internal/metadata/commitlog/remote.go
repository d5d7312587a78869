package commitlog

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"

	"mayfly/internal/cluster/rpc"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/metadata/member/memberclient"
)

// This file puts the calls between processes on real connections. An Offer travels as a header
// and its commands. The reply is an encoded catalog.Outcome.

const appendCall rpc.Method[[]byte, []byte] = "AppendCommands"

type appendFunc func(context.Context, Offer) (catalog.Outcome, error)

type offerHeader struct {
	Store    uint64
	Seen     catalog.Sighting
	Looked   catalog.Opening
	Direct   bool
	Resolve  catalog.CommandID
	Searched uint64
	_        bool // a gateway of 62376a93 asks here for an early answer to a Create, and can do without
}

// callAppend encodes an offer for send, and decodes its reply.
func callAppend(offer Offer, send func(request []byte) ([]byte, error)) (catalog.Outcome, error) {
	fields := offerHeader{Store: offer.Store, Seen: offer.Seen, Looked: offer.Looked, Direct: offer.Direct, Resolve: offer.Resolve, Searched: offer.Searched}
	header, _ := binary.Append(nil, binary.BigEndian, fields) // numbers always encode
	reply, err := send(append(header, catalog.EncodeCommands(offer.Commands)...))
	if err != nil {
		return catalog.Outcome{}, err
	}
	outcome, err := catalog.DecodeOutcome(reply)
	if err == nil && !outcome.Busy && !outcome.Rebuilt && (len(outcome.Results) != len(offer.Commands) || len(outcome.Entries) != len(offer.Commands)) {
		err = fmt.Errorf("the appender gave %d results for %d commands", len(outcome.Results), len(offer.Commands))
	}
	return outcome, err
}

// serveAppend is the other end of callAppend.
func serveAppend(ctx context.Context, request []byte, perform appendFunc) ([]byte, error) {
	var header offerHeader
	size, err := binary.Decode(request, binary.BigEndian, &header)
	if err != nil {
		return nil, err
	}
	commands, err := catalog.DecodeCommands(request[size:])
	if err != nil {
		return nil, err
	}
	outcome, err := perform(ctx, Offer{
		Store: header.Store, Seen: header.Seen, Looked: header.Looked,
		Direct: header.Direct, Searched: header.Searched, Resolve: header.Resolve, Commands: commands,
	})
	return outcome.Encode(), err
}

// RemoteMembers implements Members over the connections that lookups use.
type RemoteMembers struct {
	Client *memberclient.Client
	// Vetted reports whether this gateway's own bucket has passed its checks. Until then it changes nothing.
	Vetted func() bool
}

// Submit implements Members.
func (m RemoteMembers) Submit(ctx context.Context, offer Offer) (catalog.Outcome, error) {
	if !m.Vetted() {
		return catalog.Outcome{}, errors.New("waiting for the backing bucket's first answer")
	}
	return callAppend(offer, func(request []byte) ([]byte, error) { return m.Client.Commit(ctx, request) })
}

// Serve answers what RemoteMembers sends.
func (h *Host) Serve(ctx context.Context, request []byte) ([]byte, error) {
	return serveAppend(ctx, request, h.Submit)
}

// RemoteOthers implements OtherMembers over the members' peer ports.
type RemoteOthers struct {
	// LeaderAddress returns the peer address of another member, if that one is known to lead.
	LeaderAddress func() (address string, known bool)
	Client        *rpc.Client
}

// Leader implements OtherMembers.
func (o RemoteOthers) Leader() (string, bool) { return o.LeaderAddress() }

// Append implements OtherMembers.
func (o RemoteOthers) Append(ctx context.Context, address string, offer Offer) (catalog.Outcome, error) {
	return callAppend(offer, func(request []byte) ([]byte, error) {
		reply, err := appendCall.Call(ctx, o.Client, address, &request)
		if err != nil {
			return nil, err
		}
		return *reply, nil
	})
}

// Register makes server answer what RemoteOthers sends.
func (h *Host) Register(server *rpc.Server) {
	appendCall.Handle(server, func(ctx context.Context, request *[]byte) (*[]byte, error) {
		reply, err := serveAppend(ctx, *request, h.Append)
		return &reply, err
	})
}

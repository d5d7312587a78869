package gateway

import (
	"context"
	"net"

	"mayfly/internal/admin/audit"
	"mayfly/internal/admin/worth"
	"mayfly/internal/datapath/trace"
	"mayfly/internal/s3api"
	"mayfly/internal/timing"
)

func (g *gateway) newReports() *worth.Survey {
	return worth.NewSurvey(worth.Config{
		Book: g.book, Roster: g.roster, Server: g.peerServer, Client: g.peerClient, Bucket: g.way.Bare, Members: len(g.config.Links.Etcd),
	})
}

func (g *gateway) handOverBook(ctx context.Context) {
	if err := g.reports.HandOver(ctx); err != nil && ctx.Err() == nil {
		g.logger.Warn("reports will lack this gateway's requests", "error", err)
	}
}

// noteServed counts a request for `mayfly report`.
func (g *gateway) noteServed(s s3api.Served) {
	if s.Timing.Kind == timing.None && (s.Status/100 != 2 || s.Bucket == "") {
		return
	}
	client, _, _ := net.SplitHostPort(s.Remote) // any text will do
	n := worth.Note{Client: client, Timing: s.Timing, Name: timing.Cut(s.Bucket + "/" + s.Key), Sent: sourcesOf(s), Work: audit.EntryOf("", s).Work()}
	if s.Zone != "" && g.config.Zone != "" && s.Zone != g.config.Zone {
		n.CrossingBytes = s.BytesIn + s.BytesOut
	}
	g.book.Note(n)
}

func sourcesOf(s s3api.Served) trace.Sources {
	if !s.IsRead() || s.Status/100 != 2 {
		return trace.Sources{trace.FromBucket: s.BytesSpilled}
	}
	sent := s.Sent
	sent[trace.FromBucket] += s.BytesPassed
	sent[trace.FromGateway] += max(0, s.BytesOut-sent.Total()) // a tiny object is in the catalog, and passes through no stream
	return sent
}

func (g *gateway) noteTimed(agent string, t timing.Request) {
	g.book.Note(worth.Note{Client: agent, Timing: t})
}

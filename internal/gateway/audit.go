package gateway

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"gopkg.in/natefinch/lumberjack.v2"

	"mayfly/internal/admin/audit"
	"mayfly/internal/backing"
	"mayfly/internal/base/sleep"
	"mayfly/internal/metadata/catalog"
	"mayfly/internal/object"
	"mayfly/internal/s3api"
)

// The access log's file is set aside for a new one at largestLogMiB, or sooner if its limit is low.
// A file must have room for all the lines that can wait in memory, because they are written at once.
const (
	largestLogMiB  = 100
	smallestLogMiB = 8
)

// auditTrail is what a gateway keeps for auditors.
type auditTrail struct {
	gateway string
	// metrics name users, so they are kept apart from the open ones.
	metrics *prometheus.Registry
	meter   *audit.Meter
	log     *audit.Log
	file    *lumberjack.Logger // nil unless the log goes to a file
	// copies is the last scan for them, or nil if this gateway has made none.
	copies atomic.Pointer[audit.CopyScan]
}

func (g *gateway) openAuditTrail() (*auditTrail, error) {
	a := &auditTrail{gateway: g.config.Name, metrics: prometheus.NewRegistry()}
	a.meter = audit.NewMeter(a.metrics)
	var out io.Writer
	switch flags := g.config.Operators; flags.AccessLog {
	case "":
		out = io.Discard
	case "-":
		signal.Ignore(syscall.SIGPIPE) // or the death of whatever reads the log would end the gateway
		out = os.Stdout
	default:
		file, err := openLogFile(flags.AccessLog, int(flags.AccessLogLimit>>20))
		if err != nil {
			return nil, fmt.Errorf("--access-log: %w", err)
		}
		a.file = file
		out = inPieces{file}
	}
	a.log = audit.NewLog(out, a.gateway, g.registry, g.logger)
	return a, nil
}

// runAudit keeps the log open until it has the last of the bill.
func (g *gateway) runAudit(ctx context.Context) error {
	logsStored := func() bool { return g.config.Operators.AccessLog != "" && g.roster.First() }
	biller := audit.Biller{Log: g.audit.log, Take: g.takeBill, Leads: logsStored, Stored: g.stored}
	go g.watchCopies(ctx, logsStored)
	billing, billed := context.WithCancel(context.WithoutCancel(ctx))
	go func() {
		defer billed()
		biller.Run(ctx)
	}()
	return g.audit.run(billing)
}

func (g *gateway) takeBill() audit.Spent {
	spent := audit.Spent{Gateway: g.hub.TakeBill().Plus(backing.TakeBill(g.way.Bare)), Members: g.etcd.TakeMembersBill()}
	g.book.Spend(spent)
	return spent
}

// watchCopies keeps audit.copies fresh while that is needed.
func (g *gateway) watchCopies(ctx context.Context, needed func() bool) {
	var looked catalog.Position
	for sleep.For(ctx, time.Second) {
		if !needed() {
			g.audit.copies.Store(nil)
			continue
		}
		last := g.audit.copies.Load()
		snapshot, err := g.catalog.Snapshot(ctx)
		if err != nil || last != nil && (snapshot.Head.Position == looked || !last.Outdated(snapshot.Head.Bytes)) {
			continue
		}
		if scan, err := scanCopies(ctx, snapshot); err == nil {
			g.audit.copies.Store(scan)
			looked = snapshot.Head.Position
		}
	}
}

func scanCopies(ctx context.Context, snapshot *catalog.Snapshot) (*audit.CopyScan, error) {
	began := time.Now()
	accounts, err := snapshot.Accounts(ctx)
	if err != nil {
		return nil, err
	}
	spared, err := snapshot.SparedByCopies(ctx)
	scan := &audit.CopyScan{Ended: time.Now(), Took: time.Since(began), Bytes: snapshot.Head.Bytes, Room: map[string]int64{}}
	for _, a := range accounts {
		scan.Spared += spared[a.Bucket]
		scan.Room[a.Bucket] = max(0, a.Used.Bytes-spared[a.Bucket])
	}
	return scan, err
}

// stored leaves out the buckets that are empty.
func (g *gateway) stored(ctx context.Context) (all []audit.Stored, _ error) {
	snapshot, err := g.catalog.Snapshot(ctx)
	if err != nil {
		return nil, err
	}
	accounts, err := snapshot.Accounts(ctx)
	if err != nil {
		return nil, err
	}
	copies := g.audit.copies.Load()
	if copies == nil {
		return nil, errors.New("the copies have not been looked at yet")
	}
	used := map[string]catalog.Amount{}
	for _, a := range accounts {
		used[a.Bucket] = a.Used
	}
	err = snapshot.Buckets(ctx, func(b object.Bucket) error {
		if u := used[b.Name]; u != (catalog.Amount{}) {
			all = append(all, audit.Stored{Bucket: b.Name, Owner: b.Owner, Objects: u.Objects, Bytes: u.Bytes, Spared: copies.SparedOf(b.Name, u.Bytes)})
		}
		return nil
	})
	return all, err
}

func (a *auditTrail) record(s s3api.Served) {
	entry := audit.EntryOf(a.gateway, s)
	a.meter.Add(entry)
	a.log.Add(entry)
}

// run writes the log until ctx ends. SIGHUP makes it open its file anew, as logrotate expects.
func (a *auditTrail) run(ctx context.Context) error {
	if a.file != nil {
		hangUps := make(chan os.Signal, 1)
		signal.Notify(hangUps, syscall.SIGHUP)
		go func() {
			for range hangUps {
				_ = a.file.Close() // the next write opens it, and reports what is wrong
			}
		}()
	}
	return a.log.Run(ctx)
}

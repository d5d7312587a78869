package gateway

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/prometheus/client_golang/prometheus"
	"gopkg.in/natefinch/lumberjack.v2"

	"mayfly/internal/admin/audit"
	"mayfly/internal/s3api"
)

// accessLogFileMiB is the size at which the access log's file is set aside for a new one.
const accessLogFileMiB = 100

// auditTrail is what a gateway keeps for auditors.
type auditTrail struct {
	gateway string
	// metrics name users, so they are kept apart from the open ones.
	metrics *prometheus.Registry
	meter   *audit.Meter
	log     *audit.Log
	file    *lumberjack.Logger // nil unless the log goes to a file
}

func (g *gateway) openAuditTrail() (*auditTrail, error) {
	a := &auditTrail{gateway: g.config.Name, metrics: prometheus.NewRegistry()}
	a.meter = audit.NewMeter(a.metrics)
	var out io.Writer
	switch flags := g.config.Operators; flags.AccessLog {
	case "":
		out = io.Discard
	case "-":
		out = os.Stdout
	default:
		files := int(flags.AccessLogLimit>>20) / accessLogFileMiB
		a.file = &lumberjack.Logger{Filename: flags.AccessLog, MaxSize: accessLogFileMiB, MaxBackups: max(1, files-1)}
		if _, err := a.file.Write(nil); err != nil {
			return nil, fmt.Errorf("--access-log: %w", err)
		}
		out = a.file
	}
	a.log = audit.NewLog(out, a.gateway, g.registry, g.logger)
	return a, nil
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

package peak

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"mayfly/lab/bench/peak/traffic"
	"mayfly/lab/bench/slowmotion"
	"mayfly/lab/bench/target"
)

// LoadCommand is `mayfly-lab peak-load`: one machine's part of the traffic.
type LoadCommand struct {
	traffic.Settings
	Machine int      `required:"" help:"This machine's number, from 0."`
	Peers   []string `required:"" placeholder:"HOST:PORT" help:"Every machine's address, in order. A writer tells its readers there that a file is ready. There is no login, so use a private network."`
	Start   int64    `required:"" placeholder:"UNIX-SECONDS" help:"When all machines begin, on the real clock."`
	Out     string   `required:"" xor:"job" placeholder:"FILE" help:"Where to write the records, for peak-report."`
	Stock   bool     `required:"" xor:"job" help:"Only write what the readers of old files will read. Restart every gateway and agent before the run itself."`

	Endpoint  []string `required:"" placeholder:"URL" help:"This machine's agent, or every gateway, or the bare bucket. Each task takes one at random."`
	Bucket    string   `default:"peak" help:"The bucket to use; it is created if need be."`
	Region    string   `default:"us-east-1" help:"The region to sign for."`
	CA        string   `placeholder:"FILE" help:"PEM authorities to trust for HTTPS, in place of the system's."`
	AccessKey string   `required:"" env:"AWS_ACCESS_KEY_ID" help:"The user's access key."`
	SecretKey string   `required:"" env:"AWS_SECRET_ACCESS_KEY" help:"Its secret key."`
}

// Run plays the machine's part, and writes its records.
func (c *LoadCommand) Run(ctx context.Context) error {
	if len(c.Peers) != c.Machines || c.Machine < 0 || c.Machine >= c.Machines {
		return fmt.Errorf("--machines is %d, so --peers must list as many, and --machine must be below that", c.Machines)
	}
	player := traffic.Player{Settings: c.Settings, Machine: c.Machine, Peers: c.Peers, Start: slowmotion.FromReal(time.Unix(c.Start, 0))}
	trust, err := trusting(c.CA)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", c.Peers[c.Machine])
	if err != nil {
		return err
	}
	defer listener.Close()
	service := target.Service{Endpoints: c.Endpoint, Region: c.Region, AccessKey: c.AccessKey, SecretKey: c.SecretKey, TLS: trust}
	// A crowd asks more of one key at once than S3 allows, and real clients would ask again.
	service.RetrySlowDown = c.Crowd
	if player.Own, err = target.OpenS3(ctx, service, c.Bucket); err != nil {
		return err
	}
	if c.Crowd {
		if player.Linked, err = target.OpenS3(ctx, service, linkedBucket); err != nil {
			return err
		}
	}
	if c.Stock {
		return player.Stock(ctx)
	}
	if time.Until(player.Start) < 0 {
		return errors.New("--start had passed by the time this machine was ready")
	}
	records, err := player.Play(ctx, listener)
	if err != nil {
		return err
	}
	return result{Traffic: c.Settings, Slow: slowmotion.Factor, Played: []int{c.Machine}, Records: records}.save(c.Out)
}

// trusting returns a client's configuration for the authorities in a PEM file, or nil if none is named.
func trusting(file string) (*tls.Config, error) {
	if file == "" {
		return nil, nil
	}
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(text) {
		return nil, fmt.Errorf("%s holds no certificate", file)
	}
	return &tls.Config{RootCAs: roots}, nil
}

package backing

import (
	"context"
	"errors"
	"io"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mayfly/internal/object"
)

// WithMetrics counts and times every request. Put it innermost, so that
// each attempt counts, as it does on the bill.
func WithMetrics(b Bucket, registry prometheus.Registerer) Bucket {
	metrics := promauto.With(registry)
	bytes := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "mayfly_backing_bytes_total", Help: "Bytes moved to and from the backing bucket.",
	}, []string{"direction"})
	m := &measured{
		Bucket:  b,
		written: bytes.WithLabelValues("written"),
		read:    bytes.WithLabelValues("read"),
		requests: metrics.NewCounterVec(prometheus.CounterOpts{
			Name: "mayfly_backing_requests_total", Help: "Requests to the backing bucket.",
		}, []string{"operation", "outcome"}),
		seconds: metrics.NewHistogramVec(prometheus.HistogramOpts{
			Name: "mayfly_backing_request_seconds", Help: "Wait for the backing bucket's answer.",
			Buckets: prometheus.ExponentialBuckets(0.01, 2, 11),
		}, []string{"operation"}),
	}
	m.requests.WithLabelValues("put", "failed") // so that an alert sees the first failures as an increase
	return m
}

type measured struct {
	Bucket
	requests      *prometheus.CounterVec
	seconds       *prometheus.HistogramVec
	written, read prometheus.Counter
}

func (m *measured) observe(ctx context.Context, operation string, start time.Time, err *error) {
	outcome := "failed"
	switch {
	case *err == nil, errors.Is(*err, ErrNotFound), errors.Is(*err, ErrExists):
		outcome = "answered"
	case errors.Is(*err, ErrThrottled):
		outcome = "throttled"
	case errors.Is(ctx.Err(), context.Canceled):
		outcome = "abandoned"
	}
	m.requests.WithLabelValues(operation, outcome).Inc()
	m.seconds.WithLabelValues(operation).Observe(time.Since(start).Seconds())
}

func (m *measured) countWritten(body [][]byte, err error) error {
	if err == nil {
		m.written.Add(float64(totalSize(body)))
	}
	return err
}

func (m *measured) Put(ctx context.Context, key string, required object.Encryption, body ...[]byte) (err error) {
	defer m.observe(ctx, "put", time.Now(), &err)
	return m.countWritten(body, m.Bucket.Put(ctx, key, required, body...))
}

func (m *measured) Create(ctx context.Context, key string, body ...[]byte) (err error) {
	defer m.observe(ctx, "put", time.Now(), &err)
	return m.countWritten(body, m.Bucket.Create(ctx, key, body...))
}

func (m *measured) Get(ctx context.Context, key string) (data []byte, err error) {
	defer m.observe(ctx, "get", time.Now(), &err)
	data, err = m.Bucket.Get(ctx, key)
	m.read.Add(float64(len(data)))
	return data, err
}

func (m *measured) GetRange(ctx context.Context, key string, offset, length int64) (body io.ReadCloser, err error) {
	defer m.observe(ctx, "get", time.Now(), &err)
	body, err = m.Bucket.GetRange(ctx, key, offset, length)
	if err != nil {
		return nil, err
	}
	return countedBody{body, m.read}, nil
}

func (m *measured) List(ctx context.Context, prefix, after string) (page Page, err error) {
	defer m.observe(ctx, "list", time.Now(), &err)
	return m.Bucket.List(ctx, prefix, after)
}

func (m *measured) Delete(ctx context.Context, keys ...string) (err error) {
	defer m.observe(ctx, "delete", time.Now(), &err)
	return m.Bucket.Delete(ctx, keys...)
}

type countedBody struct {
	io.ReadCloser
	bytes prometheus.Counter
}

func (b countedBody) Read(p []byte) (int, error) {
	n, err := b.ReadCloser.Read(p)
	b.bytes.Add(float64(n))
	return n, err
}

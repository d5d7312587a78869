package target

import (
	"bufio"
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"mayfly/lab/bench/payload"
)

const (
	basesPerRead = 150
	// bamBytesPerRead is the size of one of the made-up reads in a BAM: 36 bytes of fixed fields, a
	// name of 11, and half a byte for each base and one for its quality.
	bamBytesPerRead = 36 + 11 + basesPerRead*3/2
)

// Samtools runs the real samtools from the PATH. It copies one BAM to a store and back. The BAM is
// not compressed, so that the time is the store's and not that of zlib. Over HTTPS, htslib
// trusts only the system's authorities when it writes, so it cannot use a lab cluster's certificate.
type Samtools struct {
	dir string
}

// NewSamtools makes up a BAM of about the given size in dir, which the caller removes afterwards.
func NewSamtools(ctx context.Context, dir string, size int64) (*Samtools, error) {
	s := &Samtools{dir: dir}
	sam, writer := io.Pipe()
	defer sam.Close()
	go func() { writer.CloseWithError(writeReads(writer, size/bamBytesPerRead)) }()
	convert := s.copyCommand(ctx, "-", s.original())
	convert.Stdin = sam
	_, err := timed(convert)
	return s, err
}

// writeReads writes random, unmapped reads as SAM.
func writeReads(w io.Writer, count int64) error {
	sam := bufio.NewWriter(w)
	fmt.Fprintln(sam, "@HD\tVN:1.6\tSO:unsorted")
	var bases, qualities [basesPerRead]byte
	for number := range count {
		for i := range bases {
			luck := rand.Uint32()
			bases[i] = "ACGT"[luck%4]
			qualities[i] = '#' + byte(luck/4%40)
		}
		fmt.Fprintf(sam, "r%09d\t4\t*\t0\t0\t*\t*\t0\t0\t%s\t%s\n", number, bases[:], qualities[:])
	}
	return sam.Flush()
}

func (s *Samtools) original() string { return filepath.Join(s.dir, "original.bam") }

// RoundTrip writes the BAM under the key through the service's first endpoint, reads it back through
// its last, and checks every byte. It returns how long each of the two commands took.
func (s *Samtools) RoundTrip(ctx context.Context, service Service, bucket, key string) (write, read time.Duration, err error) {
	first, err := url.Parse(service.Endpoints[0])
	if err != nil {
		return 0, 0, err
	}
	last, err := url.Parse(service.Endpoints[len(service.Endpoints)-1])
	if err != nil {
		return 0, 0, err
	}
	remote := fmt.Sprintf("s3+%s://%s/%s", first.Scheme, bucket, key)
	returned := filepath.Join(s.dir, "returned.bam")

	write, err = timed(pointAt(s.copyCommand(ctx, s.original(), remote), service, first.Host))
	if err != nil {
		return 0, 0, err
	}
	read, err = timed(pointAt(s.copyCommand(ctx, remote, returned), service, last.Host))
	if err != nil {
		return 0, 0, err
	}
	return write, read, sameFiles(s.original(), returned)
}

func (s *Samtools) copyCommand(ctx context.Context, from, to string) *exec.Cmd {
	command := exec.CommandContext(ctx, "samtools", "view", "--no-PG", "--uncompressed", "-o", to, from)
	command.Env = []string{"HOME=" + s.dir} // and none of the user's own credentials or proxies
	return command
}

func pointAt(command *exec.Cmd, service Service, host string) *exec.Cmd {
	command.Env = append(command.Env, "HTS_S3_HOST="+host, "HTS_S3_ADDRESS_STYLE=path", "AWS_DEFAULT_REGION="+service.Region,
		"AWS_ACCESS_KEY_ID="+service.AccessKey, "AWS_SECRET_ACCESS_KEY="+service.SecretKey)
	return command
}

func timed(command *exec.Cmd) (time.Duration, error) {
	began := time.Now()
	output, err := command.CombinedOutput()
	if err != nil {
		return 0, fmt.Errorf("%s: %w: %s", command, err, output)
	}
	return time.Since(began), nil
}

func sameFiles(original, returned string) error {
	want, err := os.ReadFile(original)
	if err != nil {
		return err
	}
	got, err := os.ReadFile(returned)
	if err != nil {
		return err
	}
	if !bytes.Equal(got, want) {
		return fmt.Errorf("%w: the BAM that came back is not the one that was written", payload.ErrWrongBytes)
	}
	return nil
}

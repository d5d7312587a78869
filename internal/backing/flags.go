package backing

import (
	"context"
	"fmt"
	"net"
	"net/url"
	"regexp"
	"strings"

	"github.com/aws/aws-sdk-go-v2/config"

	"mayfly/internal/base/awsconfig"
)

// Flags is embedded in every command that needs the bucket.
type Flags struct {
	BackingBucket   string   `required:"" help:"Bucket that holds everything durable. Nothing else may write to it." placeholder:"NAME"`
	BackingEndpoint []string `help:"S3 endpoint of that bucket, if not AWS. Segments are dealt over several separate servers, whose list must then never change." placeholder:"URL"`
	BackingOwner    string   `help:"AWS account that must own that bucket. S3 refuses every request if another does." placeholder:"ACCOUNT"`
	// BackingIsS3 has a node treat the lab's object server as S3 itself, where writes need no witnesses and so are quicker. It is for
	// measuring and testing that way, and is refused at any other server (lab.go). See journal/majority-of-witnesses.md.
	BackingIsS3 bool   `name:"backing-is-s3" env:"MAYFLY_BACKING_IS_S3" hidden:"" help:"For the lab alone: its object server stands for S3 itself."`
	Region      string `default:"us-east-1" help:"AWS region."`
}

var accountID = regexp.MustCompile(`^[0-9]{12}$`)

// Open finds credentials as every AWS program does (environment, profile,
// machine role), and returns a client without contacting the bucket.
func (f Flags) Open(ctx context.Context, dial func(ctx context.Context, network, address string) (net.Conn, error)) (Bucket, error) {
	return f.OpenAs(ctx, dial, "")
}

// OpenAs is Open with the credentials of an AWS profile, unless that is empty.
func (f Flags) OpenAs(ctx context.Context, dial dialFunc, profile string) (Bucket, error) {
	if f.BackingOwner != "" && !accountID.MatchString(f.BackingOwner) {
		return nil, fmt.Errorf("--backing-owner %q is not an AWS account id, which has 12 digits", f.BackingOwner)
	}
	if strings.Contains(f.BackingBucket, "/") && !strings.HasPrefix(f.BackingBucket, "arn:") { // an access point's ARN has a slash
		return nil, fmt.Errorf("--backing-bucket %q: give the bucket's name alone, without s3:// or a folder", f.BackingBucket)
	}
	if strings.HasSuffix(f.BackingBucket, "--x-s3") || strings.HasSuffix(f.BackingBucket, "--xa-s3") { // the latter is an access point of one
		return nil, fmt.Errorf("%s is a directory bucket, which cannot list keys in order as the commit log needs: use a general purpose bucket", f.BackingBucket)
	}
	if f.BackingIsS3 && len(f.BackingEndpoint) == 0 {
		return nil, ErrNotTheLab
	}
	found, err := awsconfig.Load(ctx, config.WithRegion(f.Region), config.WithSharedConfigProfile(profile))
	if err != nil {
		return nil, err
	}
	c := Config{Region: f.Region, Bucket: f.BackingBucket, Owner: f.BackingOwner, Credentials: found.Credentials, Dial: dial, LabOnly: f.BackingIsS3}
	if len(f.BackingEndpoint) == 0 {
		return NewS3(c), nil
	}
	var servers []Bucket
	for _, endpoint := range f.BackingEndpoint {
		if u, err := url.Parse(endpoint); err != nil || u.Host == "" {
			return nil, fmt.Errorf("--backing-endpoint %q is not a URL", endpoint)
		}
		c.Endpoint = endpoint
		servers = append(servers, NewS3(c))
	}
	return Spread(servers...), nil
}

package awsendpoint

import "time"

// IdleLifetime is how long a client keeps an idle connection to a bucket. S3 is reported to close one after about 5 s.
// Leaving first avoids sending a request down a connection that is being closed. See journal/aws-mismatches.md.
const IdleLifetime = 4 * time.Second

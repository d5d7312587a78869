package backing

import (
	"errors"
	"fmt"
	"net/http"
)

// LabHeader is in every answer of the lab's object server, which stands for S3. Proxies pass it on.
const LabHeader = "Mayfly-Lab"

// ErrNotTheLab means that Flags.BackingIsS3 was given for another server than the lab's.
var ErrNotTheLab = errors.New("--backing-is-s3 (or MAYFLY_BACKING_IS_S3) is only for the object server of mayfly-lab, and another server answers: " +
	"remove the setting, and on Amazon S3 give --backing-owner")

// checkLab fails if any server but the lab's has carried out a request. A failure shows nothing, since it may be a proxy's own.
//
// It judges the guard's checks, for which every other answer waits. So a node can start while the lab's server is down,
// and yet acknowledges nothing at another server, even if its address is moved there later.
func checkLab(response *http.Response) error {
	carriedOut := response.StatusCode < http.StatusMultipleChoices || response.StatusCode == http.StatusNotModified
	if carriedOut && response.Header.Get(LabHeader) == "" {
		return fmt.Errorf("%w: %w", ErrNotOurs, ErrNotTheLab)
	}
	return nil
}

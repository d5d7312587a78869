package object

import "time"

// LeastOutvoted is the least lead for which one clock is outvoted by two others. Less may be the
// coarseness of an HTTP date. It is a round number that was not measured.
const LeastOutvoted = 3 * time.Second

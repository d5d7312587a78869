//go:build !amd64

package hashlanes

func (Algorithm) lanes() int { return 1 }

func (Algorithm) hashTogether(_ int, jobs []job) { hashApart(jobs) }

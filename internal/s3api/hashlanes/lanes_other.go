//go:build !amd64

package hashlanes

func (Algorithm) lanes() (brisk, widest int) { return 1, 1 }

func (Algorithm) hashTogether(_ int, jobs []job) { hashApart(jobs) }

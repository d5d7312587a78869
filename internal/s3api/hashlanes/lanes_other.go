//go:build !amd64

package hashlanes

func haveLanes() bool { return false }

func (Algorithm) hashTogether(jobs []job) { hashApart(jobs) }

//go:build !amd64

package md5lanes

func haveLanes() bool { return false }

func hashTogether(jobs []job) { hashApart(jobs) }

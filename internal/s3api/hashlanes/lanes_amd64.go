package hashlanes

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"slices"

	"github.com/klauspost/cpuid/v2"
)

// lanes returns how many streams this processor can hash at once. In brisk lanes each moves nearly as fast as it would alone.
// In the widest it may be much slower, but costs least.
func (a Algorithm) lanes() (brisk, widest int) {
	switch has := cpuid.CPU.Supports; {
	case a == MD5 && has(cpuid.AVX512F):
		return 16, 16
	case a == MD5 && has(cpuid.AVX2):
		return 8, 8
	case a == SHA256 && has(cpuid.AVX, cpuid.SHA, cpuid.AVX512BW) && cpuid.CPU.VendorID == cpuid.Intel: // AMD's pairs cost no more
		return 2, 16
	case a == SHA256 && has(cpuid.AVX, cpuid.SHA):
		return 2, 2
	}
	return 1, 1
}

// state holds each word of a hash's state for every lane. MD5 uses the first four.
type state [sha256.Size / 4][width]uint32

// md5Sixteen advances each lane's state over length bytes, a positive multiple of 64.
//
//go:noescape
func md5Sixteen(state *state, data *[width]*byte, length int)

// md5Eight does so for the first eight lanes.
//
//go:noescape
func md5Eight(state *state, data *[width]*byte, length int)

// sha256Sixteen is like md5Sixteen.
//
//go:noescape
func sha256Sixteen(state *state, data *[width]*byte, length int)

// sha256Two advances the first two lanes.
func sha256Two(state *state, data *[width]*byte, length int) {
	order := [...]int{5, 4, 1, 0, 7, 6, 3, 2} // in which the processor wants the words
	var pair [2][len(order)]uint32
	for i, word := range order {
		pair[0][i], pair[1][i] = state[word][0], state[word][1]
	}
	sha256Pair(&pair, data[0], data[1], length)
	for i, word := range order {
		state[word][0], state[word][1] = pair[0][i], pair[1][i]
	}
}

//go:noescape
func sha256Pair(states *[2][8]uint32, first, second *byte, length int)

// The saved state of either hash is a version, its words, an unfinished block and a length.
// Package hash promises to go on reading states that were saved in this form.
const (
	md5Version, sha256Version = "md5\x01", "sha\x03"
	wordsAt                   = len(md5Version)
	afterWords                = md5.BlockSize + 8
)

// hashTogether feeds each job to its stream's hash, in up to so many lanes. The processor must have those, and they must be enough.
func (a Algorithm) hashTogether(lanes int, jobs []job) {
	switch {
	case len(jobs) == 1:
		hashApart(jobs)
	case a == MD5 && lanes > 8:
		advanceAll(jobs, md5Version, md5.Size/4, md5Sixteen)
	case a == MD5:
		advanceAll(jobs, md5Version, md5.Size/4, md5Eight)
	case len(jobs) == 2:
		advanceAll(jobs, sha256Version, sha256.Size/4, sha256Two)
	case len(jobs) >= worthGathering:
		advanceAll(jobs, sha256Version, sha256.Size/4, sha256Sixteen)
	default:
		for pair := range slices.Chunk(jobs, 2) {
			a.hashTogether(2, pair)
		}
	}
}

// advanceAll takes each hash's state out, has advance feed it the job's block, and puts it back.
func advanceAll(jobs []job, version string, words int, advance func(*state, *[width]*byte, int)) {
	var (
		room  [width][wordsAt + sha256.Size + afterWords]byte
		state state
		data  [width]*byte
	)
	size := wordsAt + 4*words + afterWords
	for lane := range data {
		data[lane] = &jobs[lane%len(jobs)].block[0] // a spare lane repeats another's work
	}
	for lane, j := range jobs {
		saved, err := j.stream.hash.(encoding.BinaryAppender).AppendBinary(room[lane][:0])
		if err != nil || len(saved) != size || string(saved[:wordsAt]) != version {
			panic("hashlanes: the standard library saves a hash's state in a new form")
		}
		for word := range words {
			state[word][lane] = binary.BigEndian.Uint32(saved[wordsAt+4*word:])
		}
	}
	advance(&state, &data, BlockSize)
	for lane, j := range jobs {
		saved := room[lane][:size]
		for word := range words {
			binary.BigEndian.PutUint32(saved[wordsAt+4*word:], state[word][lane])
		}
		length := saved[size-8:]
		binary.BigEndian.PutUint64(length, binary.BigEndian.Uint64(length)+BlockSize)
		if err := j.stream.hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(saved); err != nil {
			panic("hashlanes: " + err.Error())
		}
	}
}

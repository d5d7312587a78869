package hashlanes

import (
	"crypto/md5"
	"crypto/sha256"
	"encoding"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

func haveLanes() bool { return cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW }

// state holds each word of a hash's state for every lane. MD5 uses the first four.
type state [sha256.Size / 4][width]uint32

// md5Lanes advances each lane's state over length bytes, a positive multiple of 64.
//
//go:noescape
func md5Lanes(state *state, data *[width]*byte, length int)

// sha256Lanes does the same for SHA-256.
//
//go:noescape
func sha256Lanes(state *state, data *[width]*byte, length int)

// The saved state of either hash is a version, its words, an unfinished block and a length.
// Package hash promises to go on reading states that were saved in this form.
const (
	md5Version, sha256Version = "md5\x01", "sha\x03"
	wordsAt                   = len(md5Version)
	afterWords                = md5.BlockSize + 8
)

// hashTogether feeds each of up to width jobs to its stream's hash.
func (a Algorithm) hashTogether(jobs []job) {
	version, words, advance := md5Version, md5.Size/4, md5Lanes
	if a == SHA256 {
		version, words, advance = sha256Version, sha256.Size/4, sha256Lanes
	}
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

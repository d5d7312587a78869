package md5lanes

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"

	"golang.org/x/sys/cpu"
)

// The saved state of a crypto/md5 hash is a version, four words, an unfinished block and a
// length. Package hash promises to go on reading states that were saved in this form.
const (
	stateVersion = "md5\x01"
	wordsAt      = len(stateVersion)
	lengthAt     = wordsAt + md5.Size + md5.BlockSize
	stateSize    = lengthAt + 8
)

func haveLanes() bool { return cpu.X86.HasAVX512F }

// hashLanes advances each lane's state over length bytes, a positive multiple of 64.
//
//go:noescape
func hashLanes(state *[4][width]uint32, data *[width]*byte, length int)

// hashTogether feeds each of up to width jobs to its stream's hash.
func hashTogether(jobs []job) {
	var (
		saved [width][stateSize]byte
		state [4][width]uint32
		data  [width]*byte
	)
	for lane := range data {
		data[lane] = &jobs[lane%len(jobs)].block[0] // a spare lane repeats another's work
	}
	for lane, j := range jobs {
		b, err := j.stream.hash.(encoding.BinaryAppender).AppendBinary(saved[lane][:0])
		if err != nil || len(b) != stateSize || string(b[:wordsAt]) != stateVersion {
			panic("md5lanes: crypto/md5 saves its state in a new form")
		}
		for word := range state {
			state[word][lane] = binary.BigEndian.Uint32(b[wordsAt+4*word:])
		}
	}
	hashLanes(&state, &data, BlockSize)
	for lane, j := range jobs {
		b := saved[lane][:]
		for word := range state {
			binary.BigEndian.PutUint32(b[wordsAt+4*word:], state[word][lane])
		}
		binary.BigEndian.PutUint64(b[lengthAt:], binary.BigEndian.Uint64(b[lengthAt:])+BlockSize)
		if err := j.stream.hash.(encoding.BinaryUnmarshaler).UnmarshalBinary(b); err != nil {
			panic("md5lanes: " + err.Error())
		}
	}
}

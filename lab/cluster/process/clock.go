package process

import (
	"bytes"
	"debug/elf"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"time"
)

// Linux has no wall clock for a single process, and Go does not ask the C library for the
// time, so tools like faketime have no effect. The program must not help either: it may not
// know that it runs in the lab. So the lab does what a debugger would.
//
// time.Now turns the kernel's seconds since 1970 into Go's seconds since 1885 by adding a
// constant, which on amd64 is the operand of one instruction. Changing that operand in the
// running process moves every wall-clock reading of the program and its libraries. The
// monotonic clock, and so every timer, is untouched, just as when NTP steps a real clock.

// from1885To1970 is that constant, in seconds.
const from1885To1970 = 2_682_288_000

// SetClock puts the wall clock of a Go process ahead of the machine's by so much, in
// whole seconds. The process must be paused.
func (p *Process) SetClock(ahead time.Duration) error {
	address, err := findEpoch(fmt.Sprintf("/proc/%d/exe", p.PID))
	if err != nil {
		return fmt.Errorf("a clock can be set only in an unstripped Go program on linux/amd64: %w", err)
	}
	memory, err := os.OpenFile(fmt.Sprintf("/proc/%d/mem", p.PID), os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer memory.Close()
	_, err = memory.WriteAt(operand(from1885To1970+int64(ahead/time.Second)), address)
	return err
}

func operand(seconds int64) []byte { return binary.LittleEndian.AppendUint32(nil, uint32(seconds)) }

// findEpoch returns the address of the constant in a program's time.Now.
func findEpoch(program string) (address int64, err error) {
	file, err := elf.Open(program)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	symbols, err := file.Symbols()
	if err != nil {
		return 0, err
	}
	for _, symbol := range symbols {
		if symbol.Name != "time.Now" || file.Type != elf.ET_EXEC {
			continue
		}
		text, code := file.Sections[symbol.Section], make([]byte, symbol.Size)
		if _, err := text.ReadAt(code, int64(symbol.Value-text.Addr)); err != nil {
			return 0, err
		}
		if bytes.Count(code, operand(from1885To1970)) == 1 {
			return int64(symbol.Value) + int64(bytes.Index(code, operand(from1885To1970))), nil
		}
	}
	return 0, errors.New("time.Now is not as expected")
}

package provision

import (
	"archive/zip"
	"bytes"
	"debug/elf"
	"fmt"
	"io/fs"

	"github.com/aws/aws-sdk-go-v2/service/lambda/types"
)

// ArchitectureOf reads the architecture from the program in a function's zip.
// A wrong guess would deploy thousands of functions that cannot start.
func ArchitectureOf(archive []byte) (types.Architecture, error) {
	files, err := zip.NewReader(bytes.NewReader(archive), int64(len(archive)))
	if err != nil {
		return "", err
	}
	bootstrap, err := fs.ReadFile(files, "bootstrap")
	if err != nil {
		return "", err
	}
	program, err := elf.NewFile(bytes.NewReader(bootstrap))
	if err != nil {
		return "", fmt.Errorf("bootstrap is not a Linux program: %w", err)
	}
	switch program.Machine {
	case elf.EM_X86_64:
		return types.ArchitectureX8664, nil
	case elf.EM_AARCH64:
		return types.ArchitectureArm64, nil
	}
	return "", fmt.Errorf("bootstrap is built for %v, which Lambda does not run", program.Machine)
}

package agent

// Before its first key an agent shares no secret with the gateways. But on loopback the kernel
// knows whose program is at the other end of a connection.

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
)

// checkOwner fails unless the other end of a connection is a program on this machine, of one of
// these users. That program must have accepted the connection, or the kernel names no owner.
func checkOwner(c *net.TCPConn, users []int) error {
	near := c.LocalAddr().(*net.TCPAddr)
	far := c.RemoteAddr().(*net.TCPAddr)
	owner, found := ownerIn("/proc/net/tcp", inTable(far.IP.To4(), far.Port), inTable(near.IP.To4(), near.Port))
	if !found { // a listener on all addresses has its IPv4 connections here too
		owner, found = ownerIn("/proc/net/tcp6", inTable(far.IP.To16(), far.Port), inTable(near.IP.To16(), near.Port))
	}
	if !found || !slices.Contains(users, owner) {
		return fmt.Errorf("%s is not known to be a program of this user or of root: %w", far, errTokenInTheClear)
	}
	return nil
}

// inTable spells an address as the kernel's tables do.
func inTable(ip net.IP, port int) (text string) {
	for word := range slices.Chunk(ip, 4) {
		text += fmt.Sprintf("%08X", binary.NativeEndian.Uint32(word))
	}
	return fmt.Sprintf("%s:%04X", text, port)
}

func ownerIn(table, local, remote string) (user int, found bool) {
	file, err := os.Open(table)
	if err != nil {
		return 0, false
	}
	defer file.Close()
	const localAt, remoteAt, userAt, inodeAt = 1, 2, 7, 9
	for lines := bufio.NewScanner(file); lines.Scan(); {
		f := strings.Fields(lines.Text())
		// A socket that no program has is listed without an inode, and may be listed as root's.
		if len(f) > inodeAt && f[localAt] == local && f[remoteAt] == remote && f[inodeAt] != "0" {
			user, err := strconv.Atoi(f[userAt])
			return user, err == nil
		}
	}
	return 0, false
}

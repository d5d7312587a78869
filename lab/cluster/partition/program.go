package partition

import (
	"encoding/binary"
	"net/netip"
	"slices"

	"golang.org/x/sys/unix"
)

// Where a filter finds the fields of a packet. It sees a TCP segment from its header on.
const (
	ipHeader            = 1<<32 - 0x100000 // SKF_NET_OFF
	source, destination = ipHeader + 12, ipHeader + 16
	destinationPort     = 2
	tcpFlags            = 13

	finOrReset = 0x01 | 0x04
	syn        = 0x02
)

const (
	loadWord = unix.BPF_LD | unix.BPF_W | unix.BPF_ABS
	loadHalf = unix.BPF_LD | unix.BPF_H | unix.BPF_ABS
	loadByte = unix.BPF_LD | unix.BPF_B | unix.BPF_ABS
	ifEqual  = unix.BPF_JMP | unix.BPF_JEQ
)

type code = []unix.SockFilter

func accept() code { return code{{Code: unix.BPF_RET, K: 1<<32 - 1}} }
func drop() code   { return code{{Code: unix.BPF_RET, K: 0}} }

// program is the cut in classic BPF. One program suits every socket, and accepted sockets inherit their listener's.
func program(cut Cut) (all code) {
	for _, endpoint := range cut.Unreachable {
		all = append(all, ifSentTo(endpoint, drop())...)
	}
	for _, endpoint := range cut.NoHangUps {
		all = append(all, ifSentTo(endpoint, dropIfFlagged(finOrReset))...)
	}
	isToItself := code{
		{Code: loadWord, K: source}, {Code: unix.BPF_MISC | unix.BPF_TAX},
		{Code: loadWord, K: destination}, {Code: ifEqual | unix.BPF_X, Jf: 1},
	}
	all = slices.Concat(all, isToItself, accept(), dropEither(cut.Isolated),
		ifAmong(source, cut.Mute, drop()), ifAmong(destination, cut.Deaf, drop()))
	// A socket that a deaf node opens has no filter until the next sweep, so its listener must stop the handshake.
	all = append(all, ifAmong(source, cut.Deaf, dropIfFlagged(syn))...)
	for _, g := range cut.Groups {
		all = append(all, ifAmong(source, g.Peers, ifAmong(destination, g.Peers, dropEither(g.Estranged)))...)
	}
	return append(all, accept()...)
}

func dropIfFlagged(flags uint32) code {
	return append(code{{Code: loadByte, K: tcpFlags}, {Code: unix.BPF_JMP | unix.BPF_JSET, K: flags, Jf: 1}}, drop()...)
}

func dropEither(nodes []netip.Addr) code {
	return append(ifAmong(source, nodes, drop()), ifAmong(destination, nodes, drop())...)
}

// ifAmong runs then if the field holds one of the nodes, and otherwise jumps past it.
func ifAmong(field uint32, nodes []netip.Addr, then code) code {
	test := code{{Code: loadWord, K: field}}
	for i, node := range nodes {
		test = append(test, unix.SockFilter{Code: ifEqual, K: binary.BigEndian.Uint32(node.AsSlice()), Jt: uint8(len(nodes) - i)})
	}
	return slices.Concat(test, code{{Code: unix.BPF_JMP | unix.BPF_JA, K: uint32(len(then))}}, then)
}

func ifSentTo(endpoint netip.AddrPort, then code) code {
	isPort := code{{Code: loadHalf, K: destinationPort}, {Code: ifEqual, K: uint32(endpoint.Port()), Jf: uint8(len(then))}}
	return ifAmong(destination, []netip.Addr{endpoint.Addr()}, append(isPort, then...))
}

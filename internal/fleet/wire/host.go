package wire

// HostID names one run of one host. It has 40 bits, and is never zero.
type HostID uint64

// serialBits is how much of a boot id is left for telling a host's own instances apart.
const serialBits = 24

// HostIDOf cuts a host's id out of a random number.
func HostIDOf(random uint64) HostID { return HostID(random>>serialBits | 1) }

// Boot returns the boot id of the host's instance with a serial number. It is even, and one that is drawn on Lambda is odd.
func (h HostID) Boot(serial uint32) Boot {
	return Boot(h)<<serialBits | Boot(serial)<<1&(1<<serialBits-1)
}

// Host returns the host that the copy runs on, or zero on Lambda. So whoever knows an instance
// also knows where to call it and which others die with it, and no table of that has to be shared.
func (b Boot) Host() HostID {
	if b&1 == 1 {
		return 0
	}
	return HostID(b >> serialBits)
}

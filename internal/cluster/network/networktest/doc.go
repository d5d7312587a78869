// Package networktest has faults for tests on real sockets. They work on Linux only.
package networktest

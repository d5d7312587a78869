// The SHA-256 of FIPS 180-4 for two streams at once, by the processor's own instructions.
// Each of those must wait for the one before, so a second stream can use the time in between.

#include "textflag.h"

// The first stream's state is in X1 and X2, and the last sixteen words of its schedule in X3 to X6.
// The second's are in X7 and X8, and in X9 to X12. X0 and X13 are scratch.

// ROUNDS does the rounds from 4*i to 4*i+3.
#define ROUNDS(i, abef, cdgh, words) \
	VPADDD      (16*i)(R9), words, X0 \
	SHA256RNDS2 X0, abef, cdgh        \
	VPSHUFD     $0x0e, X0, X0         \
	SHA256RNDS2 X0, cdgh, abef

#define LOAD(i, from, words) VMOVDQU (16*i)(from)(DX*1), words; VPSHUFB X15, words, words

// EXPAND replaces the oldest four words of the schedule, which are w, by the next four.
#define EXPAND(w, x, y, z) \
	SHA256MSG1 x, w          \
	VPALIGNR   $4, y, z, X13 \
	VPADDD     X13, w, w     \
	SHA256MSG2 z, w

#define FIRST(i, w, w2) LOAD(i, AX, w); LOAD(i, BX, w2); ROUNDS(i, X1, X2, w); ROUNDS(i, X7, X8, w2)

#define LATER(i, w, x, y, z, w2, x2, y2, z2) \
	EXPAND(w, x, y, z); EXPAND(w2, x2, y2, z2); ROUNDS(i, X1, X2, w); ROUNDS(i, X7, X8, w2)

#define SIXTEEN(i) \
	LATER(i, X3, X4, X5, X6, X9, X10, X11, X12)     \
	LATER((i+1), X4, X5, X6, X3, X10, X11, X12, X9) \
	LATER((i+2), X5, X6, X3, X4, X11, X12, X9, X10) \
	LATER((i+3), X6, X3, X4, X5, X12, X9, X10, X11)

// FINISH adds a part of the state before this block to x, and stores the sum in its place.
#define FINISH(i, x) VPADDD (16*i)(DI), x, x; VMOVDQU x, (16*i)(DI)

// byteSwap makes big-endian words of sixteen bytes.
DATA ·byteSwap+0(SB)/8, $0x0405060700010203
DATA ·byteSwap+8(SB)/8, $0x0c0d0e0f08090a0b
GLOBL ·byteSwap(SB), RODATA|NOPTR, $16

// func sha256Pair(states *[2][8]uint32, first, second *byte, length int)
TEXT ·sha256Pair(SB), NOSPLIT, $0-32
	MOVQ states+0(FP), DI
	MOVQ first+8(FP), AX
	MOVQ second+16(FP), BX
	MOVQ length+24(FP), CX
	LEAQ ·cubeRoots(SB), R9
	XORQ DX, DX

	VMOVDQU ·byteSwap(SB), X15
	VMOVDQU 0(DI), X1
	VMOVDQU 16(DI), X2
	VMOVDQU 32(DI), X7
	VMOVDQU 48(DI), X8

block:
	FIRST(0, X3, X9)
	FIRST(1, X4, X10)
	FIRST(2, X5, X11)
	FIRST(3, X6, X12)
	SIXTEEN(4)
	SIXTEEN(8)
	SIXTEEN(12)
	FINISH(0, X1)
	FINISH(1, X2)
	FINISH(2, X7)
	FINISH(3, X8)
	ADDQ $64, DX
	CMPQ DX, CX
	JB   block
	RET

// The first 32 bits of the fractions of the cube roots of the first 64 primes, two in each entry and the earlier one last.
DATA ·cubeRoots+0(SB)/8, $0x71374491428a2f98
DATA ·cubeRoots+8(SB)/8, $0xe9b5dba5b5c0fbcf
DATA ·cubeRoots+16(SB)/8, $0x59f111f13956c25b
DATA ·cubeRoots+24(SB)/8, $0xab1c5ed5923f82a4
DATA ·cubeRoots+32(SB)/8, $0x12835b01d807aa98
DATA ·cubeRoots+40(SB)/8, $0x550c7dc3243185be
DATA ·cubeRoots+48(SB)/8, $0x80deb1fe72be5d74
DATA ·cubeRoots+56(SB)/8, $0xc19bf1749bdc06a7
DATA ·cubeRoots+64(SB)/8, $0xefbe4786e49b69c1
DATA ·cubeRoots+72(SB)/8, $0x240ca1cc0fc19dc6
DATA ·cubeRoots+80(SB)/8, $0x4a7484aa2de92c6f
DATA ·cubeRoots+88(SB)/8, $0x76f988da5cb0a9dc
DATA ·cubeRoots+96(SB)/8, $0xa831c66d983e5152
DATA ·cubeRoots+104(SB)/8, $0xbf597fc7b00327c8
DATA ·cubeRoots+112(SB)/8, $0xd5a79147c6e00bf3
DATA ·cubeRoots+120(SB)/8, $0x1429296706ca6351
DATA ·cubeRoots+128(SB)/8, $0x2e1b213827b70a85
DATA ·cubeRoots+136(SB)/8, $0x53380d134d2c6dfc
DATA ·cubeRoots+144(SB)/8, $0x766a0abb650a7354
DATA ·cubeRoots+152(SB)/8, $0x92722c8581c2c92e
DATA ·cubeRoots+160(SB)/8, $0xa81a664ba2bfe8a1
DATA ·cubeRoots+168(SB)/8, $0xc76c51a3c24b8b70
DATA ·cubeRoots+176(SB)/8, $0xd6990624d192e819
DATA ·cubeRoots+184(SB)/8, $0x106aa070f40e3585
DATA ·cubeRoots+192(SB)/8, $0x1e376c0819a4c116
DATA ·cubeRoots+200(SB)/8, $0x34b0bcb52748774c
DATA ·cubeRoots+208(SB)/8, $0x4ed8aa4a391c0cb3
DATA ·cubeRoots+216(SB)/8, $0x682e6ff35b9cca4f
DATA ·cubeRoots+224(SB)/8, $0x78a5636f748f82ee
DATA ·cubeRoots+232(SB)/8, $0x8cc7020884c87814
DATA ·cubeRoots+240(SB)/8, $0xa4506ceb90befffa
DATA ·cubeRoots+248(SB)/8, $0xc67178f2bef9a3f7
GLOBL ·cubeRoots(SB), RODATA|NOPTR, $256

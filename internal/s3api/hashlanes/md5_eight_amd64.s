// The MD5 of RFC 1321 for eight streams at once by AVX2, with one stream in each 32-bit lane.

#include "textflag.h"

// This is the state. Y4 to Y11 are scratch, and Y15 is all ones.
#define VA Y0
#define VB Y1
#define VC Y2
#define VD Y3

// The block's words are on the stack, at BX. The next block's are gathered at R10.
#define W0 0(BX)
#define W1 32(BX)
#define W2 64(BX)
#define W3 96(BX)
#define W4 128(BX)
#define W5 160(BX)
#define W6 192(BX)
#define W7 224(BX)
#define W8 256(BX)
#define W9 288(BX)
#define W10 320(BX)
#define W11 352(BX)
#define W12 384(BX)
#define W13 416(BX)
#define W14 448(BX)
#define W15 480(BX)

// These add the RFC's four functions to a. Each uses b as late as it can, since the step before has only just made that.
#define F(a, b, c, d) VPXOR d, c, Y5; VPAND b, Y5, Y5; VPXOR d, Y5, Y5; VPADDD Y5, a, a
#define G(a, b, c, d) VPANDN c, d, Y5; VPADDD Y5, a, a; VPAND b, d, Y5; VPADDD Y5, a, a
#define H(a, b, c, d) VPXOR d, c, Y5; VPXOR b, Y5, Y5; VPADDD Y5, a, a
#define I(a, b, c, d) VPXOR Y15, d, Y5; VPOR b, Y5, Y5; VPXOR c, Y5, Y5; VPADDD Y5, a, a

#define STEP(f, a, b, c, d, word, i, shift) \
	VPBROADCASTD (4*i)(R9), Y4      \
	VPADDD       word, Y4, Y4       \
	VPADDD       Y4, a, a           \
	f(a, b, c, d)                   \
	VPSLLD       $shift, a, Y4      \
	VPSRLD       $(32-shift), a, a  \
	VPOR         Y4, a, a           \
	VPADDD       b, a, a

// LOAD fetches four words of one stream into the low half of a register, and of the fourth next stream into its high half.
// SI points to the streams' addresses, and R11 is the offset in each.
#define LOAD(lane, at, low, both) \
	MOVQ        (8*lane)(SI), R8    \
	VMOVDQU     at(R8)(R11*1), low   \
	MOVQ        (8*lane+32)(SI), R8 \
	VINSERTI128 $1, at(R8)(R11*1), both, both

#define FETCH(lane) MOVQ (8*lane)(SI), R8; PREFETCHT0 512(R8)(R11*1)

// MEANWHILE turns sixteen bytes of each stream's next block into four words of all streams.
#define MEANWHILE(quarter) \
	FETCH(quarter); FETCH((quarter+4))    \
	LOAD(0, (16*quarter), X4, Y4)         \
	LOAD(1, (16*quarter), X5, Y5)         \
	LOAD(2, (16*quarter), X6, Y6)         \
	LOAD(3, (16*quarter), X7, Y7)         \
	VPUNPCKLDQ  Y5, Y4, Y8                \
	VPUNPCKHDQ  Y5, Y4, Y9                \
	VPUNPCKLDQ  Y7, Y6, Y10               \
	VPUNPCKHDQ  Y7, Y6, Y11               \
	VPUNPCKLQDQ Y10, Y8, Y4               \
	VPUNPCKHQDQ Y10, Y8, Y5               \
	VPUNPCKLQDQ Y11, Y9, Y6               \
	VPUNPCKHQDQ Y11, Y9, Y7               \
	VMOVDQA     Y4, (128*quarter)(R10)    \
	VMOVDQA     Y5, (128*quarter+32)(R10) \
	VMOVDQA     Y6, (128*quarter+64)(R10) \
	VMOVDQA     Y7, (128*quarter+96)(R10)

// FINISH adds one word of the state before this block to x, and stores the sum in its place.
#define FINISH(i, x) VPADDD (64*i)(DI), x, x; VMOVDQU x, (64*i)(DI)

// func md5Eight(state *state, data *[width]*byte, length int)
TEXT ·md5Eight(SB), 0, $1056-24
	MOVQ state+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ length+16(FP), CX
	LEAQ ·sines(SB), R9
	XORQ DX, DX
	LEAQ 31(SP), BX
	ANDQ $-32, BX
	LEAQ 512(BX), R10

	VPCMPEQD Y15, Y15, Y15
	VMOVDQU  0(DI), VA
	VMOVDQU  64(DI), VB
	VMOVDQU  128(DI), VC
	VMOVDQU  192(DI), VD

	XORQ R11, R11
	MEANWHILE(0)
	MEANWHILE(1)
	MEANWHILE(2)
	MEANWHILE(3)

block:
	XCHGQ   BX, R10
	ADDQ    $64, DX
	CMPQ    DX, CX
	CMOVQCS DX, R11 // the last block has no next, and is gathered again

#include "md5_steps_amd64.h"

	FINISH(0, VA)
	FINISH(1, VB)
	FINISH(2, VC)
	FINISH(3, VD)
	CMPQ DX, CX
	JB   block

	VZEROUPPER
	RET

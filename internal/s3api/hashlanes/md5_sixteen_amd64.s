// The MD5 of RFC 1321 for sixteen streams at once by AVX-512, with one stream in each 32-bit lane.

#include "textflag.h"
#include "words_amd64.h"

// This is the state. Z4 to Z7 are what it was before this block, and Z8 is scratch.
#define VA Z0
#define VB Z1
#define VC Z2
#define VD Z3

// The RFC's four functions, as truth tables of (d, b, c).
#define F $0xb8
#define G $0xca
#define H $0x96
#define I $0x65

#define STEP(f, a, b, c, d, word, i, shift) \
	VPADDD.BCST (4*i)(R9), word, Z8 \
	VPADDD      Z8, a, a            \
	VMOVDQA32   d, Z8               \
	VPTERNLOGD  f, c, b, Z8         \
	VPADDD      Z8, a, a            \
	VPROLD      $shift, a, a        \
	VPADDD      b, a, a

#define MEANWHILE(quarter)

// func md5Sixteen(state *state, data *[width]*byte, length int)
TEXT ·md5Sixteen(SB), NOSPLIT, $0-24
	MOVQ state+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ length+16(FP), CX
	LEAQ ·sines(SB), R9
	XORQ DX, DX

	VMOVDQU32 0(DI), Z0
	VMOVDQU32 64(DI), Z1
	VMOVDQU32 128(DI), Z2
	VMOVDQU32 192(DI), Z3

block:
	LOAD_WORDS

	VMOVDQA32 Z0, Z4
	VMOVDQA32 Z1, Z5
	VMOVDQA32 Z2, Z6
	VMOVDQA32 Z3, Z7

#include "md5_steps_amd64.h"

	VPADDD Z4, Z0, Z0
	VPADDD Z5, Z1, Z1
	VPADDD Z6, Z2, Z2
	VPADDD Z7, Z3, Z3

	ADDQ $64, DX
	CMPQ DX, CX
	JB   block

	VMOVDQU32 Z0, 0(DI)
	VMOVDQU32 Z1, 64(DI)
	VMOVDQU32 Z2, 128(DI)
	VMOVDQU32 Z3, 192(DI)
	VZEROUPPER
	RET

// The RFC's sines, two in each entry and the earlier one last.
DATA ·sines+0(SB)/8, $0xe8c7b756d76aa478
DATA ·sines+8(SB)/8, $0xc1bdceee242070db
DATA ·sines+16(SB)/8, $0x4787c62af57c0faf
DATA ·sines+24(SB)/8, $0xfd469501a8304613
DATA ·sines+32(SB)/8, $0x8b44f7af698098d8
DATA ·sines+40(SB)/8, $0x895cd7beffff5bb1
DATA ·sines+48(SB)/8, $0xfd9871936b901122
DATA ·sines+56(SB)/8, $0x49b40821a679438e
DATA ·sines+64(SB)/8, $0xc040b340f61e2562
DATA ·sines+72(SB)/8, $0xe9b6c7aa265e5a51
DATA ·sines+80(SB)/8, $0x02441453d62f105d
DATA ·sines+88(SB)/8, $0xe7d3fbc8d8a1e681
DATA ·sines+96(SB)/8, $0xc33707d621e1cde6
DATA ·sines+104(SB)/8, $0x455a14edf4d50d87
DATA ·sines+112(SB)/8, $0xfcefa3f8a9e3e905
DATA ·sines+120(SB)/8, $0x8d2a4c8a676f02d9
DATA ·sines+128(SB)/8, $0x8771f681fffa3942
DATA ·sines+136(SB)/8, $0xfde5380c6d9d6122
DATA ·sines+144(SB)/8, $0x4bdecfa9a4beea44
DATA ·sines+152(SB)/8, $0xbebfbc70f6bb4b60
DATA ·sines+160(SB)/8, $0xeaa127fa289b7ec6
DATA ·sines+168(SB)/8, $0x04881d05d4ef3085
DATA ·sines+176(SB)/8, $0xe6db99e5d9d4d039
DATA ·sines+184(SB)/8, $0xc4ac56651fa27cf8
DATA ·sines+192(SB)/8, $0x432aff97f4292244
DATA ·sines+200(SB)/8, $0xfc93a039ab9423a7
DATA ·sines+208(SB)/8, $0x8f0ccc92655b59c3
DATA ·sines+216(SB)/8, $0x85845dd1ffeff47d
DATA ·sines+224(SB)/8, $0xfe2ce6e06fa87e4f
DATA ·sines+232(SB)/8, $0x4e0811a1a3014314
DATA ·sines+240(SB)/8, $0xbd3af235f7537e82
DATA ·sines+248(SB)/8, $0xeb86d3912ad7d2bb
GLOBL ·sines(SB), RODATA|NOPTR, $256

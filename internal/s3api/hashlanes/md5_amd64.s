// The MD5 of RFC 1321 for sixteen streams at once, with one stream in each 32-bit lane.

#include "textflag.h"
#include "words_amd64.h"

// Z0 to Z3 are the state A to D, and Z4 to Z7 what they were before this block.
// W0 to W15 are the block's words, and Z8 is scratch.

// The RFC's four functions, as truth tables of (d, b, c).
#define F $0xb8
#define G $0xca
#define H $0x96
#define I $0x65

// STEP is a = b + ((a + f(b, c, d) + word + sine) <<< shift).
#define STEP(f, a, b, c, d, word, sine, shift) \
	MOVL         $sine, R8    \
	VPBROADCASTD R8, Z8       \
	VPADDD       word, Z8, Z8 \
	VPADDD       Z8, a, a     \
	VMOVDQA32    d, Z8        \
	VPTERNLOGD   f, c, b, Z8  \
	VPADDD       Z8, a, a     \
	VPROLD       $shift, a, a \
	VPADDD       b, a, a

// func md5Lanes(state *state, data *[width]*byte, length int)
TEXT ·md5Lanes(SB), NOSPLIT, $0-24
	MOVQ state+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ length+16(FP), CX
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

	STEP(F, Z0, Z1, Z2, Z3, W0, 0xd76aa478, 7)
	STEP(F, Z3, Z0, Z1, Z2, W1, 0xe8c7b756, 12)
	STEP(F, Z2, Z3, Z0, Z1, W2, 0x242070db, 17)
	STEP(F, Z1, Z2, Z3, Z0, W3, 0xc1bdceee, 22)
	STEP(F, Z0, Z1, Z2, Z3, W4, 0xf57c0faf, 7)
	STEP(F, Z3, Z0, Z1, Z2, W5, 0x4787c62a, 12)
	STEP(F, Z2, Z3, Z0, Z1, W6, 0xa8304613, 17)
	STEP(F, Z1, Z2, Z3, Z0, W7, 0xfd469501, 22)
	STEP(F, Z0, Z1, Z2, Z3, W8, 0x698098d8, 7)
	STEP(F, Z3, Z0, Z1, Z2, W9, 0x8b44f7af, 12)
	STEP(F, Z2, Z3, Z0, Z1, W10, 0xffff5bb1, 17)
	STEP(F, Z1, Z2, Z3, Z0, W11, 0x895cd7be, 22)
	STEP(F, Z0, Z1, Z2, Z3, W12, 0x6b901122, 7)
	STEP(F, Z3, Z0, Z1, Z2, W13, 0xfd987193, 12)
	STEP(F, Z2, Z3, Z0, Z1, W14, 0xa679438e, 17)
	STEP(F, Z1, Z2, Z3, Z0, W15, 0x49b40821, 22)

	STEP(G, Z0, Z1, Z2, Z3, W1, 0xf61e2562, 5)
	STEP(G, Z3, Z0, Z1, Z2, W6, 0xc040b340, 9)
	STEP(G, Z2, Z3, Z0, Z1, W11, 0x265e5a51, 14)
	STEP(G, Z1, Z2, Z3, Z0, W0, 0xe9b6c7aa, 20)
	STEP(G, Z0, Z1, Z2, Z3, W5, 0xd62f105d, 5)
	STEP(G, Z3, Z0, Z1, Z2, W10, 0x02441453, 9)
	STEP(G, Z2, Z3, Z0, Z1, W15, 0xd8a1e681, 14)
	STEP(G, Z1, Z2, Z3, Z0, W4, 0xe7d3fbc8, 20)
	STEP(G, Z0, Z1, Z2, Z3, W9, 0x21e1cde6, 5)
	STEP(G, Z3, Z0, Z1, Z2, W14, 0xc33707d6, 9)
	STEP(G, Z2, Z3, Z0, Z1, W3, 0xf4d50d87, 14)
	STEP(G, Z1, Z2, Z3, Z0, W8, 0x455a14ed, 20)
	STEP(G, Z0, Z1, Z2, Z3, W13, 0xa9e3e905, 5)
	STEP(G, Z3, Z0, Z1, Z2, W2, 0xfcefa3f8, 9)
	STEP(G, Z2, Z3, Z0, Z1, W7, 0x676f02d9, 14)
	STEP(G, Z1, Z2, Z3, Z0, W12, 0x8d2a4c8a, 20)

	STEP(H, Z0, Z1, Z2, Z3, W5, 0xfffa3942, 4)
	STEP(H, Z3, Z0, Z1, Z2, W8, 0x8771f681, 11)
	STEP(H, Z2, Z3, Z0, Z1, W11, 0x6d9d6122, 16)
	STEP(H, Z1, Z2, Z3, Z0, W14, 0xfde5380c, 23)
	STEP(H, Z0, Z1, Z2, Z3, W1, 0xa4beea44, 4)
	STEP(H, Z3, Z0, Z1, Z2, W4, 0x4bdecfa9, 11)
	STEP(H, Z2, Z3, Z0, Z1, W7, 0xf6bb4b60, 16)
	STEP(H, Z1, Z2, Z3, Z0, W10, 0xbebfbc70, 23)
	STEP(H, Z0, Z1, Z2, Z3, W13, 0x289b7ec6, 4)
	STEP(H, Z3, Z0, Z1, Z2, W0, 0xeaa127fa, 11)
	STEP(H, Z2, Z3, Z0, Z1, W3, 0xd4ef3085, 16)
	STEP(H, Z1, Z2, Z3, Z0, W6, 0x04881d05, 23)
	STEP(H, Z0, Z1, Z2, Z3, W9, 0xd9d4d039, 4)
	STEP(H, Z3, Z0, Z1, Z2, W12, 0xe6db99e5, 11)
	STEP(H, Z2, Z3, Z0, Z1, W15, 0x1fa27cf8, 16)
	STEP(H, Z1, Z2, Z3, Z0, W2, 0xc4ac5665, 23)

	STEP(I, Z0, Z1, Z2, Z3, W0, 0xf4292244, 6)
	STEP(I, Z3, Z0, Z1, Z2, W7, 0x432aff97, 10)
	STEP(I, Z2, Z3, Z0, Z1, W14, 0xab9423a7, 15)
	STEP(I, Z1, Z2, Z3, Z0, W5, 0xfc93a039, 21)
	STEP(I, Z0, Z1, Z2, Z3, W12, 0x655b59c3, 6)
	STEP(I, Z3, Z0, Z1, Z2, W3, 0x8f0ccc92, 10)
	STEP(I, Z2, Z3, Z0, Z1, W10, 0xffeff47d, 15)
	STEP(I, Z1, Z2, Z3, Z0, W1, 0x85845dd1, 21)
	STEP(I, Z0, Z1, Z2, Z3, W8, 0x6fa87e4f, 6)
	STEP(I, Z3, Z0, Z1, Z2, W15, 0xfe2ce6e0, 10)
	STEP(I, Z2, Z3, Z0, Z1, W6, 0xa3014314, 15)
	STEP(I, Z1, Z2, Z3, Z0, W13, 0x4e0811a1, 21)
	STEP(I, Z0, Z1, Z2, Z3, W4, 0xf7537e82, 6)
	STEP(I, Z3, Z0, Z1, Z2, W11, 0xbd3af235, 10)
	STEP(I, Z2, Z3, Z0, Z1, W2, 0x2ad7d2bb, 15)
	STEP(I, Z1, Z2, Z3, Z0, W9, 0xeb86d391, 21)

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

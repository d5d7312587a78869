// The SHA-256 of FIPS 180-4 for sixteen streams at once by AVX-512, with one stream in each 32-bit lane.

#include "textflag.h"
#include "words_amd64.h"

// Z0 to Z7 are the state a to h, and Z8 to Z10 are scratch. R9 points to the constants of the next sixteen rounds.

// The standard's functions of three words, as truth tables.
#define XOR3 $0x96
#define CH $0xca
#define MAJ $0xe8

// ADD_SIGMA adds to sum the XOR of three copies of x. Two are rotated, and op rotates or shifts the third.
#define ADD_SIGMA(x, first, second, op, third, sum) \
	VPRORD     $first, x, Z8     \
	VPRORD     $second, x, Z9    \
	op         $third, x, Z10    \
	VPTERNLOGD XOR3, Z10, Z9, Z8 \
	VPADDD     Z8, sum, sum

// ADD_LOGIC adds f(x, y, z) to sum.
#define ADD_LOGIC(f, x, y, z, sum) \
	VMOVDQA32  x, Z8       \
	VPTERNLOGD f, z, y, Z8 \
	VPADDD     Z8, sum, sum

// ROUND leaves the new a in h, and the new e in d.
#define ROUND(a, b, c, d, e, f, g, h, word, i) \
	VPADDD.BCST (4*i)(R9), word, Z8     \
	VPADDD      Z8, h, h                \
	ADD_LOGIC(CH, e, f, g, h)           \
	ADD_SIGMA(e, 6, 11, VPRORD, 25, h)  \
	VPADDD      h, d, d                 \
	ADD_LOGIC(MAJ, a, b, c, h)          \
	ADD_SIGMA(a, 2, 13, VPRORD, 22, h)

// EXPAND replaces word t-16 of the schedule by word t. Its other arguments are the words t-15, t-7 and t-2.
#define EXPAND(w16, w15, w7, w2) \
	ADD_SIGMA(w15, 7, 18, VPSRLD, 3, w16) \
	VPADDD w7, w16, w16                   \
	ADD_SIGMA(w2, 17, 19, VPSRLD, 10, w16)

#define SWAP(w, x, y, z) VPSHUFB Z15, w, w; VPSHUFB Z15, x, x; VPSHUFB Z15, y, y; VPSHUFB Z15, z, z

// FINISH adds one word of the state before this block to x, and stores the sum in its place.
#define FINISH(i, x) \
	VPADDD    (64*i)(DI), x, x \
	VMOVDQU32 x, (64*i)(DI)

// func sha256Sixteen(state *state, data *[width]*byte, length int)
TEXT ·sha256Sixteen(SB), NOSPLIT, $0-24
	MOVQ state+0(FP), DI
	MOVQ data+8(FP), SI
	MOVQ length+16(FP), CX
	XORQ DX, DX

	VBROADCASTI32X4 ·byteSwap(SB), Z15
	VMOVDQU32       0(DI), Z0
	VMOVDQU32       64(DI), Z1
	VMOVDQU32       128(DI), Z2
	VMOVDQU32       192(DI), Z3
	VMOVDQU32       256(DI), Z4
	VMOVDQU32       320(DI), Z5
	VMOVDQU32       384(DI), Z6
	VMOVDQU32       448(DI), Z7

block:
	LOAD_WORDS
	SWAP(Z16, Z17, Z18, Z19)
	SWAP(Z20, Z21, Z22, Z23)
	SWAP(Z24, Z25, Z26, Z27)
	SWAP(Z28, Z29, Z30, Z31)
	LEAQ    ·cubeRoots(SB), R9
	MOVQ    $4, R10

sixteen:
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, W0, 0)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, W1, 1)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, W2, 2)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, W3, 3)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, W4, 4)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, W5, 5)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, W6, 6)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, W7, 7)
	ROUND(Z0, Z1, Z2, Z3, Z4, Z5, Z6, Z7, W8, 8)
	ROUND(Z7, Z0, Z1, Z2, Z3, Z4, Z5, Z6, W9, 9)
	ROUND(Z6, Z7, Z0, Z1, Z2, Z3, Z4, Z5, W10, 10)
	ROUND(Z5, Z6, Z7, Z0, Z1, Z2, Z3, Z4, W11, 11)
	ROUND(Z4, Z5, Z6, Z7, Z0, Z1, Z2, Z3, W12, 12)
	ROUND(Z3, Z4, Z5, Z6, Z7, Z0, Z1, Z2, W13, 13)
	ROUND(Z2, Z3, Z4, Z5, Z6, Z7, Z0, Z1, W14, 14)
	ROUND(Z1, Z2, Z3, Z4, Z5, Z6, Z7, Z0, W15, 15)
	DECQ R10
	JZ   finish

	EXPAND(W0, W1, W9, W14)
	EXPAND(W1, W2, W10, W15)
	EXPAND(W2, W3, W11, W0)
	EXPAND(W3, W4, W12, W1)
	EXPAND(W4, W5, W13, W2)
	EXPAND(W5, W6, W14, W3)
	EXPAND(W6, W7, W15, W4)
	EXPAND(W7, W8, W0, W5)
	EXPAND(W8, W9, W1, W6)
	EXPAND(W9, W10, W2, W7)
	EXPAND(W10, W11, W3, W8)
	EXPAND(W11, W12, W4, W9)
	EXPAND(W12, W13, W5, W10)
	EXPAND(W13, W14, W6, W11)
	EXPAND(W14, W15, W7, W12)
	EXPAND(W15, W0, W8, W13)
	ADDQ $64, R9
	JMP  sixteen

finish:
	FINISH(0, Z0)
	FINISH(1, Z1)
	FINISH(2, Z2)
	FINISH(3, Z3)
	FINISH(4, Z4)
	FINISH(5, Z5)
	FINISH(6, Z6)
	FINISH(7, Z7)
	ADDQ $64, DX
	CMPQ DX, CX
	JB   block

	VZEROUPPER
	RET

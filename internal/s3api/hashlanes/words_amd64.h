// LOAD_WORDS reads the next 64 bytes of sixteen streams, with one stream in each 32-bit lane.
// SI points to their addresses, and DX is the offset in each. It sets Z16 to Z31, and uses R8 and Z8 as scratch.

// LOAD fetches the next 64 bytes of one stream.
#define LOAD(lane, row) \
	MOVQ       (8*lane)(SI), R8  \
	VMOVDQU32  (R8)(DX*1), row   \
	PREFETCHT0 512(R8)(DX*1)

// Each register first holds sixteen words of one stream, and must come to hold one word of
// sixteen streams. These three exchange units of 32, 64 and 128 bits between two registers.
#define MIX32(x, y) \
	VPUNPCKHDQ y, x, Z8 \
	VPUNPCKLDQ y, x, x  \
	VMOVDQA32  Z8, y

#define MIX64(x, y) \
	VPUNPCKHQDQ y, x, Z8 \
	VPUNPCKLQDQ y, x, x  \
	VMOVDQA32   Z8, y

#define MIX128(x, y) \
	VSHUFI32X4 $0xdd, y, x, Z8 \
	VSHUFI32X4 $0x88, y, x, x  \
	VMOVDQA32  Z8, y

#define MIX_WORDS(w, x, y, z) MIX32(w, x); MIX32(y, z); MIX64(w, y); MIX64(x, z)
#define MIX_QUARTERS(w, x, y, z) MIX128(w, x); MIX128(y, z); MIX128(w, y); MIX128(x, z)

// After that, word i of the block is in Wi.
#define W0 Z16
#define W1 Z18
#define W2 Z17
#define W3 Z19
#define W4 Z20
#define W5 Z22
#define W6 Z21
#define W7 Z23
#define W8 Z24
#define W9 Z26
#define W10 Z25
#define W11 Z27
#define W12 Z28
#define W13 Z30
#define W14 Z29
#define W15 Z31

#define LOAD_WORDS \
	LOAD(0, Z16) \
	LOAD(1, Z17) \
	LOAD(2, Z18) \
	LOAD(3, Z19) \
	LOAD(4, Z20) \
	LOAD(5, Z21) \
	LOAD(6, Z22) \
	LOAD(7, Z23) \
	LOAD(8, Z24) \
	LOAD(9, Z25) \
	LOAD(10, Z26) \
	LOAD(11, Z27) \
	LOAD(12, Z28) \
	LOAD(13, Z29) \
	LOAD(14, Z30) \
	LOAD(15, Z31) \
	MIX_WORDS(Z16, Z17, Z18, Z19) \
	MIX_WORDS(Z20, Z21, Z22, Z23) \
	MIX_WORDS(Z24, Z25, Z26, Z27) \
	MIX_WORDS(Z28, Z29, Z30, Z31) \
	MIX_QUARTERS(Z16, Z20, Z24, Z28) \
	MIX_QUARTERS(Z17, Z21, Z25, Z29) \
	MIX_QUARTERS(Z18, Z22, Z26, Z30) \
	MIX_QUARTERS(Z19, Z23, Z27, Z31)

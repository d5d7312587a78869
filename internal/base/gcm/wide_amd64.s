// The two halves of AES-128-GCM, with four blocks in each register.

#include "textflag.h"

// reverse is the shuffle that reverses a block's bytes.
DATA reverse<>+0(SB)/8, $0x08090a0b0c0d0e0f
DATA reverse<>+8(SB)/8, $0x0001020304050607
GLOBL reverse<>(SB), RODATA|NOPTR, $16

// steps is the numbers 0 to 4, each as a reversed block.
DATA steps<>+16(SB)/8, $1
DATA steps<>+32(SB)/8, $2
DATA steps<>+48(SB)/8, $3
DATA steps<>+64(SB)/8, $4
GLOBL steps<>(SB), RODATA|NOPTR, $80

// MASK_REST sets K1 to the next 64 of the CX bytes that are left, or to all of them. CX is below 256.
#define MASK_REST \
	MOVQ  $-1, R8    \
	BZHIQ CX, R8, R8 \
	KMOVQ R8, K1

// func substitute(word uint32) uint32
TEXT ·substitute(SB), NOSPLIT, $0-12
	MOVL             word+0(FP), AX
	VPBROADCASTD     AX, X0
	VAESKEYGENASSIST $0, X0, X0
	VMOVD            X0, AX
	MOVL             AX, ret+8(FP)
	RET

// In xorStream, Z16 to Z26 are the round keys. Z4 is the next four counters, reversed, and Z5 what advances them.
#define BEGIN(x) \
	VPSHUFB Z15, Z4, x \
	VPADDD  Z5, Z4, Z4 \
	VPXORD  Z16, x, x

#define ROUNDS(round) round(Z17); round(Z18); round(Z19); round(Z20); round(Z21); round(Z22); round(Z23); round(Z24); round(Z25)
#define ROUND_OF_ONE(key) VAESENC key, Z0, Z0
#define ROUND_OF_FOUR(key) VAESENC key, Z0, Z0; VAESENC key, Z1, Z1; VAESENC key, Z2, Z2; VAESENC key, Z3, Z3

#define FINISH(x, offset) \
	VAESENCLAST Z26, x, x        \
	VPXORD      offset(SI), x, x \
	VMOVDQU32   x, offset(DI)

// func xorStream(keys *roundKeys, counter *block, dst, src []byte)
TEXT ·xorStream(SB), NOSPLIT, $0-64
	MOVQ keys+0(FP), AX
	MOVQ counter+8(FP), BX
	MOVQ dst_base+16(FP), DI
	MOVQ src_base+40(FP), SI
	MOVQ src_len+48(FP), CX

	VBROADCASTI32X4 0(AX), Z16
	VBROADCASTI32X4 16(AX), Z17
	VBROADCASTI32X4 32(AX), Z18
	VBROADCASTI32X4 48(AX), Z19
	VBROADCASTI32X4 64(AX), Z20
	VBROADCASTI32X4 80(AX), Z21
	VBROADCASTI32X4 96(AX), Z22
	VBROADCASTI32X4 112(AX), Z23
	VBROADCASTI32X4 128(AX), Z24
	VBROADCASTI32X4 144(AX), Z25
	VBROADCASTI32X4 160(AX), Z26
	VBROADCASTI32X4 reverse<>(SB), Z15
	VBROADCASTI32X4 steps<>+64(SB), Z5
	VBROADCASTI32X4 (BX), Z4
	VPSHUFB         Z15, Z4, Z4
	VPADDD          steps<>(SB), Z4, Z4

sixteen:
	CMPQ CX, $256
	JLT  four
	BEGIN(Z0)
	BEGIN(Z1)
	BEGIN(Z2)
	BEGIN(Z3)
	ROUNDS(ROUND_OF_FOUR)
	FINISH(Z0, 0)
	FINISH(Z1, 64)
	FINISH(Z2, 128)
	FINISH(Z3, 192)
	ADDQ $256, SI
	ADDQ $256, DI
	SUBQ $256, CX
	JMP  sixteen

four:
	CMPQ CX, $0
	JLE  done
	MASK_REST
	BEGIN(Z0)
	ROUNDS(ROUND_OF_ONE)
	VAESENCLAST Z26, Z0, Z0
	VMOVDQU8.Z  (SI), K1, Z1
	VPXORD      Z1, Z0, Z0
	VMOVDQU8    Z0, K1, (DI)
	ADDQ        $64, SI
	ADDQ        $64, DI
	SUBQ        $64, CX
	JMP         four

done:
	VZEROUPPER
	RET

// In absorb, X0 is the sum, and the rest of Z0 is zero. Z1 to Z3 gather the low, middle and high parts of products.
// Z14 has the field's polynomial, and Z4 to Z8 are scratch.
#define CLEAR VPXORD X1, X1, X1; VPXORD X2, X2, X2; VPXORD X3, X3, X3

// MULTIPLY gathers the products of four blocks and four powers.
#define MULTIPLY(x, power) \
	VPCLMULQDQ $0x00, power, x, Z5 \
	VPCLMULQDQ $0x01, power, x, Z6 \
	VPCLMULQDQ $0x10, power, x, Z7 \
	VPCLMULQDQ $0x11, power, x, Z8 \
	VPXORD     Z5, Z1, Z1          \
	VPTERNLOGD $0x96, Z7, Z6, Z2   \
	VPXORD     Z8, Z3, Z3

#define TAKE(offset, power) \
	VMOVDQU32 offset(SI), Z4 \
	VPSHUFB   Z15, Z4, Z4    \
	MULTIPLY(Z4, power)

// FOLD is one step of Montgomery's reduction: it divides the lower part by x to the 64, and adds that to the higher.
#define FOLD(lower, higher) \
	VPCLMULQDQ $0x00, Z14, lower, Z5 \
	VPSHUFD    $0x4e, lower, lower   \
	VPTERNLOGD $0x96, Z5, lower, higher

// REDUCE makes the sum of what has been gathered.
#define REDUCE \
	FOLD(Z1, Z2)              \
	FOLD(Z2, Z3)              \
	VEXTRACTI64X4 $1, Z3, Y5  \
	VPXOR         Y5, Y3, Y3  \
	VEXTRACTI128  $1, Y3, X5  \
	VPXOR         X5, X3, X0

// func absorb(powers *powers, sum *element, data []byte)
TEXT ·absorb(SB), NOSPLIT, $0-40
	MOVQ powers+0(FP), AX
	MOVQ sum+8(FP), BX
	MOVQ data_base+16(FP), SI
	MOVQ data_len+24(FP), CX

	MOVQ            $0xc200000000000000, R8
	VPBROADCASTQ    R8, Z14
	VBROADCASTI32X4 reverse<>(SB), Z15
	VMOVDQU         (BX), X0
	VMOVDQU32       0(AX), Z16
	VMOVDQU32       64(AX), Z17
	VMOVDQU32       128(AX), Z18
	VMOVDQU32       192(AX), Z19

sixteen:
	CMPQ CX, $256
	JLT  rest
	CLEAR
	TAKE(64, Z17)
	TAKE(128, Z18)
	TAKE(192, Z19)

	// The first block comes last, since only it waits for the sum.
	VMOVDQU32 (SI), Z4
	VPSHUFB   Z15, Z4, Z4
	VPXORD    Z0, Z4, Z4
	MULTIPLY(Z4, Z16)
	REDUCE
	ADDQ      $256, SI
	SUBQ      $256, CX
	JMP       sixteen

rest:
	TESTQ CX, CX
	JZ    done

	// With n blocks left, the first is multiplied by the nth power.
	LEAQ 15(CX), R8
	ANDQ $-16, R8
	ADDQ $256, AX
	SUBQ R8, AX
	CLEAR

four:
	MASK_REST
	VMOVDQU8.Z (SI), K1, Z4
	VPSHUFB    Z15, Z4, Z4
	VPXORD     Z0, Z4, Z4
	VPXOR      X0, X0, X0
	VMOVDQU32  (AX), Z16
	MULTIPLY(Z4, Z16)
	ADDQ       $64, AX
	ADDQ       $64, SI
	SUBQ       $64, CX
	JGT        four
	REDUCE

done:
	VMOVDQU X0, (BX)
	VZEROUPPER
	RET

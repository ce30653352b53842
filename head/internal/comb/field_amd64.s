//go:build !purego

#include "textflag.h"

// Each limb is one register of 8 lanes. The bounds are in field_amd64.go.

#define LOAD(p, r0, r1, r2, r3, r4) \
	VMOVDQU64 (p), r0;    \
	VMOVDQU64 64(p), r1;  \
	VMOVDQU64 128(p), r2; \
	VMOVDQU64 192(p), r3; \
	VMOVDQU64 256(p), r4

// EACH applies op to the limbs at p and those in Z0 to Z4.
#define EACH(op, p) \
	op (p), Z0, Z0;    \
	op 64(p), Z1, Z1;  \
	op 128(p), Z2, Z2; \
	op 192(p), Z3, Z3; \
	op 256(p), Z4, Z4

#define SPLIT(limb, carry) \
	VPSRLQ      $51, limb, carry; \
	VPANDQ.BCST ·limbMask(SB), limb, limb

// FINISH moves the bits from 51 up of Z0 to Z4 to the next limb, and stores them at AX.
#define FINISH \
	SPLIT(Z0, Z5); SPLIT(Z1, Z6); SPLIT(Z2, Z7); SPLIT(Z3, Z8); SPLIT(Z4, Z9); \
	VPMADD52LUQ.BCST ·wrap(SB), Z9, Z0; \
	VPADDQ    Z5, Z1, Z1;  \
	VPADDQ    Z6, Z2, Z2;  \
	VPADDQ    Z7, Z3, Z3;  \
	VPADDQ    Z8, Z4, Z4;  \
	VMOVDQU64 Z0, (AX);    \
	VMOVDQU64 Z1, 64(AX);  \
	VMOVDQU64 Z2, 128(AX); \
	VMOVDQU64 Z3, 192(AX); \
	VMOVDQU64 Z4, 256(AX); \
	VZEROUPPER

// func add(out, a, b *lanes)
TEXT ·add(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), AX
	MOVQ a+8(FP), BX
	MOVQ b+16(FP), CX
	LOAD(BX, Z0, Z1, Z2, Z3, Z4)
	EACH(VPADDQ, CX)
	FINISH
	RET

// func sub(out, a, b *lanes)
TEXT ·sub(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), AX
	MOVQ a+8(FP), BX
	MOVQ b+16(FP), CX
	LEAQ ·twicePrime(SB), DX
	LOAD(DX, Z0, Z1, Z2, Z3, Z4)
	EACH(VPADDQ, BX)
	EACH(VPSUBQ, CX)
	FINISH
	RET

#define ZERO(r0, r1, r2) \
	VPXORQ r0, r0, r0; \
	VPXORQ r1, r1, r1; \
	VPXORQ r2, r2, r2

// ROW adds one half of the products of Z25 and Z26 to Z30 to five columns.
#define ROW(half, c0, c1, c2, c3, c4) \
	half Z25, Z26, c0; \
	half Z25, Z27, c1; \
	half Z25, Z28, c2; \
	half Z25, Z29, c3; \
	half Z25, Z30, c4

// JOIN adds a column's high halves, which were cut off at bit 52 and so count twice.
#define JOIN(high, column) \
	VPADDQ high, high, high; \
	VPADDQ high, column, column

#define FOLD(upper, lower) \
	VPMULLQ.BCST ·wrap(SB), upper, upper; \
	VPADDQ       upper, lower, lower

// func mul(out, a, b *lanes)
// Column n gathers its low halves in Zn, and its high halves in Z(15+n).
TEXT ·mul(SB), NOSPLIT, $0-24
	MOVQ out+0(FP), AX
	MOVQ a+8(FP), BX
	MOVQ b+16(FP), CX
	LOAD(CX, Z26, Z27, Z28, Z29, Z30)
	ZERO(Z0, Z1, Z2); ZERO(Z3, Z4, Z5); ZERO(Z6, Z7, Z8)
	ZERO(Z16, Z17, Z18); ZERO(Z19, Z20, Z21); ZERO(Z22, Z23, Z24)

	VMOVDQU64 (BX), Z25
	ROW(VPMADD52LUQ, Z0, Z1, Z2, Z3, Z4)
	ROW(VPMADD52HUQ, Z16, Z17, Z18, Z19, Z20)
	VMOVDQU64 64(BX), Z25
	ROW(VPMADD52LUQ, Z1, Z2, Z3, Z4, Z5)
	ROW(VPMADD52HUQ, Z17, Z18, Z19, Z20, Z21)
	VMOVDQU64 128(BX), Z25
	ROW(VPMADD52LUQ, Z2, Z3, Z4, Z5, Z6)
	ROW(VPMADD52HUQ, Z18, Z19, Z20, Z21, Z22)
	VMOVDQU64 192(BX), Z25
	ROW(VPMADD52LUQ, Z3, Z4, Z5, Z6, Z7)
	ROW(VPMADD52HUQ, Z19, Z20, Z21, Z22, Z23)
	VMOVDQU64 256(BX), Z25
	ROW(VPMADD52LUQ, Z4, Z5, Z6, Z7, Z8)
	ROW(VPMADD52HUQ, Z20, Z21, Z22, Z23, Z24)

	JOIN(Z16, Z1); JOIN(Z17, Z2); JOIN(Z18, Z3); JOIN(Z19, Z4)
	JOIN(Z20, Z5); JOIN(Z21, Z6); JOIN(Z22, Z7); JOIN(Z23, Z8)
	VPADDQ Z24, Z24, Z9
	FOLD(Z5, Z0); FOLD(Z6, Z1); FOLD(Z7, Z2); FOLD(Z8, Z3); FOLD(Z9, Z4)
	FINISH
	RET

#define PICK(limb) \
	VMOVDQU64 (128*limb)(BX), Z1;        \
	VPERMT2Q  (128*limb+64)(BX), Z0, Z1; \
	VMOVDQU64 Z1, (64*limb)(AX)

// func pick(out *lanes, from *choices, which *[8]uint8)
TEXT ·pick(SB), NOSPLIT, $0-24
	MOVQ      out+0(FP), AX
	MOVQ      from+8(FP), BX
	MOVQ      which+16(FP), CX
	VPMOVZXBQ (CX), Z0
	PICK(0); PICK(1); PICK(2); PICK(3); PICK(4)
	VZEROUPPER
	RET

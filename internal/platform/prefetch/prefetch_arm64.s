#include "textflag.h"

// func prefetchLines(address uintptr, byteCount int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVD address+0(FP), R0
	MOVD byteCount+8(FP), R1
	ADD  R0, R1

loop:
	PRFM (R0), PLDL1KEEP
	ADD  $64, R0
	CMP  R1, R0
	BLO  loop
	SUB  $1, R1
	PRFM (R1), PLDL1KEEP
	RET

#include "textflag.h"

// func prefetchLines(address uintptr, byteCount int)
TEXT ·prefetchLines(SB), NOSPLIT, $0-16
	MOVQ address+0(FP), AX
	MOVQ byteCount+8(FP), BX
	ADDQ AX, BX

loop:
	PREFETCHT0 (AX)
	ADDQ       $64, AX
	CMPQ       AX, BX
	JB         loop
	PREFETCHT0 -1(BX)
	RET

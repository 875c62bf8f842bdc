package table

import "golang.org/x/sys/unix"

const hugePageAdvice = unix.MADV_HUGEPAGE

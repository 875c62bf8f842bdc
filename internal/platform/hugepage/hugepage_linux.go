package hugepage

import "golang.org/x/sys/unix"

const advice = unix.MADV_HUGEPAGE
